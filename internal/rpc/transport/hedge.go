package transport

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// dialHedgeDelay exceeds most round trips, and is well below the one second after which TCP repeats a lost SYN.
const dialHedgeDelay = 300 * time.Millisecond

// newHedgeBudget returns the budget of one transport. On a congested link every dial is slow, and hedging all would double them.
func newHedgeBudget() *rate.Limiter { return rate.NewLimiter(2, 8) }

// dialHedged calls dial, and once more if that has not returned within dialHedgeDelay and budget allows. It returns
// the first result. Otherwise one packet lost on a full link would make a healthy node look silent.
func dialHedged(ctx context.Context, budget *rate.Limiter, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type dialResult struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan dialResult), make(chan struct{})
	defer close(returned)
	attempt := func() {
		conn, err := dial(ctx)
		select {
		case results <- dialResult{conn, err}:
		case <-returned:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	go attempt()
	defer time.AfterFunc(dialHedgeDelay, func() {
		if budget.Allow() {
			attempt()
		}
	}).Stop()
	result := <-results
	return result.conn, result.err
}
