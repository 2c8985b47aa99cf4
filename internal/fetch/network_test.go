package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	packetBytes  = 9000
	queueSeconds = 0.05
	networkStep  = 10 * time.Millisecond
)

// tcpNetwork is a fluid model of loss-based TCP between sites, each with a drop-tail queue in both directions.
type tcpNetwork struct {
	mutex   sync.Mutex
	random  *rand.Rand
	sites   map[exnode.Site]*siteLink
	sending []*tcpConnection
	idle    map[[2]exnode.Depot][]*tcpConnection
}

type siteLink struct {
	delay    time.Duration
	up, down linkQueue
}

type linkQueue struct{ rate, offeredRate, seconds, lossRate float64 }

func (q *linkQueue) advanceTime() {
	q.seconds, q.lossRate = max(0, q.seconds+(q.offeredRate/q.rate-1)*networkStep.Seconds()), 0
	if q.seconds > queueSeconds {
		q.seconds, q.lossRate = queueSeconds, 1-q.rate/q.offeredRate
	}
}

type tcpConnection struct {
	from, to                   *siteLink
	window, rate, missingBytes float64
	lostAt, usedAt             time.Time
	arrived                    chan struct{}
}

func getRoundTrip(a, b *siteLink) time.Duration {
	if a == b {
		return 100 * time.Microsecond
	}
	return a.delay + b.delay + time.Duration((a.up.seconds+a.down.seconds+b.up.seconds+b.down.seconds)*float64(time.Second))
}

func (n *tcpNetwork) advanceTime() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, site := range n.sites {
		site.up.offeredRate, site.down.offeredRate = 0, 0
	}
	for _, c := range n.sending {
		c.rate = c.window / getRoundTrip(c.from, c.to).Seconds()
		c.from.up.offeredRate += c.rate
	}
	for _, c := range n.sending {
		c.rate *= min(1, c.from.up.rate/c.from.up.offeredRate)
		c.to.down.offeredRate += c.rate
	}
	for _, site := range n.sites {
		site.up.advanceTime()
		site.down.advanceTime()
	}
	now := time.Now()
	n.sending = slices.DeleteFunc(n.sending, func(c *tcpConnection) bool {
		byteCount := c.rate * min(1, c.to.down.rate/c.to.down.offeredRate) * networkStep.Seconds()
		switch {
		case n.random.Float64() < (c.from.up.lossRate+c.to.down.lossRate)*byteCount/packetBytes && now.Sub(c.lostAt) > getRoundTrip(c.from, c.to):
			c.window, c.lostAt = max(0.7*c.window, packetBytes), now
		case c.lostAt.IsZero():
			c.window += 0.7 * byteCount
		default:
			c.window += 0.5 * packetBytes * byteCount / c.window
		}
		if c.missingBytes -= byteCount; c.missingBytes <= 0 {
			wait.Notify(c.arrived)
		}
		return c.missingBytes <= 0
	})
}

func (n *tcpNetwork) waitRoundTrips(ctx context.Context, from, to exnode.Site, count time.Duration) (time.Duration, error) {
	n.mutex.Lock()
	duration := count * getRoundTrip(n.sites[from], n.sites[to])
	n.mutex.Unlock()
	return duration, wait.Sleep(ctx, duration)
}

// runRequest calls serve once a request has crossed a new or an idle connection. sendBlock returns when a block has arrived.
func (n *tcpNetwork) runRequest(ctx context.Context, reader, source exnode.Depot, serve func(sendBlock func() error) error) error {
	pair, roundTripCount := [2]exnode.Depot{reader, source}, time.Duration(3)
	c := &tcpConnection{from: n.sites[source.Site], to: n.sites[reader.Site], window: 10 * packetBytes, arrived: make(chan struct{}, 1)}
	n.mutex.Lock()
	if idle := n.idle[pair]; len(idle) > 0 {
		if last := idle[len(idle)-1]; time.Since(last.usedAt) < time.Second/2 { // otherwise TCP starts slowly again
			c = last
		}
		n.idle[pair], roundTripCount = idle[:len(idle)-1], 1
	}
	n.mutex.Unlock()
	_, err := n.waitRoundTrips(ctx, reader.Site, source.Site, roundTripCount)
	if err == nil {
		err = serve(func() error { return n.sendBlock(ctx, c) })
	}
	if err != nil {
		return context.Cause(ctx)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.idle[pair], c.usedAt = append(n.idle[pair], c), time.Now()
	return nil
}

func (n *tcpNetwork) sendBlock(ctx context.Context, c *tcpConnection) error {
	n.mutex.Lock()
	c.missingBytes += exnode.BlockSize
	if c.from == c.to || c.missingBytes <= 0 {
		n.mutex.Unlock()
		return nil
	}
	n.sending = append(n.sending, c)
	n.mutex.Unlock()
	select {
	case <-c.arrived:
	case <-ctx.Done():
	}
	return ctx.Err()
}
