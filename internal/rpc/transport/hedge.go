package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"
)

// dialHedgeDelay exceeds most round trips, and is well below the one second after which TCP repeats a lost SYN.
const dialHedgeDelay = 300 * time.Millisecond

type (
	dialFunc func(context.Context) (net.Conn, error)
	// fallbackFunc is told whether the primary dial is still in progress. It may decline with errNoFallback.
	fallbackFunc func(ctx context.Context, isPrimaryPending bool) (net.Conn, error)
)

var errNoFallback = errors.New("no fallback")

// newHedgeBudget returns the budget of one transport. On a congested link every dial is slow, and hedging all would double them.
func newHedgeBudget() *rate.Limiter { return rate.NewLimiter(2, 8) }

// dialHedged calls dial, and once more if that has not returned within dialHedgeDelay and budget allows.
// Otherwise one packet lost on a full link would make a healthy node look silent.
func dialHedged(ctx context.Context, budget *rate.Limiter, dial dialFunc) (net.Conn, error) {
	return dialWithFallback(ctx, dialHedgeDelay, dial, func(ctx context.Context, isPrimaryPending bool) (net.Conn, error) {
		if !isPrimaryPending || !budget.Allow() {
			return nil, errNoFallback
		}
		return dial(ctx)
	})
}

// dialWithFallback calls primary, and also fallback once primary has failed or delay has passed.
// It returns the first connection and closes the other, or else returns both errors.
func dialWithFallback(ctx context.Context, delay time.Duration, primary dialFunc, fallback fallbackFunc) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, returned := make(chan net.Conn), make(chan struct{})
	defer close(returned)
	startDial := func(dial dialFunc) <-chan error {
		failure := make(chan error, 1)
		go func() {
			conn, err := dial(ctx)
			if err != nil {
				failure <- err
				return
			}
			select {
			case conns <- conn:
			case <-returned:
				_ = conn.Close()
			}
		}()
		return failure
	}
	var primaryErr, fallbackErr error
	primaryFailure := startDial(primary)
	select {
	case conn := <-conns:
		return conn, nil
	case primaryErr = <-primaryFailure:
		if ctx.Err() != nil {
			return nil, primaryErr
		}
	case <-time.After(delay):
	}
	isPrimaryPending := primaryErr == nil
	fallbackFailure := startDial(func(ctx context.Context) (net.Conn, error) { return fallback(ctx, isPrimaryPending) })
	for primaryErr == nil || fallbackErr == nil {
		select {
		case conn := <-conns:
			return conn, nil
		case primaryErr = <-primaryFailure:
		case fallbackErr = <-fallbackFailure:
			if connect.CodeOf(fallbackErr) == connect.CodeUnauthenticated { // every node would refuse the client too
				return nil, fallbackErr
			}
		}
	}
	if errors.Is(fallbackErr, errNoFallback) {
		return nil, primaryErr
	}
	return nil, fmt.Errorf("%w; %w", primaryErr, fallbackErr)
}
