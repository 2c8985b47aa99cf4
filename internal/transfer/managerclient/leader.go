package managerclient

import (
	"context"
	"net"
	"slices"
	"time"
)

const (
	// maxNearRoundTrip is the distance up to which a follower serves a client as fast as the leader
	// would: it saves the round trip that it adds. Its clients stay, which spreads the load.
	maxNearRoundTrip = 10 * time.Millisecond
	// firstProbeTimeout covers the handshakes of a new connection as well.
	firstProbeTimeout = 3 * time.Second
	// avoidanceDuration is how long a manager that has failed is not chosen for being the leader or at the client's site.
	avoidanceDuration = 2 * time.Minute
)

// History is what a client has learned about the managers, for the next process.
type History struct {
	// Leader is the address of the leader, if the manager that named it was distant.
	Leader string `json:"leader,omitempty"`
	// FailedAt has the time of each manager's recent failure, by address.
	FailedAt map[string]time.Time `json:"failed_at,omitempty"`
}

// GetHistory returns the argument for a later client's [Client.RestoreHistory].
func (c *Client) GetHistory() History {
	var history History
	if leader := c.distantLeader.Load(); leader != nil {
		history.Leader = leader.address
	}
	for _, endpoint := range c.listEndpoints() {
		if endpoint.isAvoided() {
			if history.FailedAt == nil {
				history.FailedAt = map[string]time.Time{}
			}
			history.FailedAt[endpoint.address] = endpoint.failedAt.Load().UTC()
		}
	}
	return history
}

// RestoreHistory makes calls start at a manager at the client's site, or else at the leader, unless that manager
// has just failed. It must precede the first call. It ignores addresses that are not among the client's managers.
func (c *Client) RestoreHistory(history History) {
	for _, endpoint := range c.listEndpoints() {
		if failedAt, hasFailed := history.FailedAt[endpoint.address]; hasFailed {
			endpoint.failedAt.Store(&failedAt)
		}
		if endpoint.address == history.Leader {
			c.distantLeader.Store(endpoint)
		}
	}
	for _, isSuitable := range []func(*endpoint) bool{
		func(e *endpoint) bool { return e.isAtClientSite },
		func(e *endpoint) bool { return e.address == history.Leader },
		func(*endpoint) bool { return true },
	} {
		if index := slices.IndexFunc(c.listEndpoints(), func(e *endpoint) bool { return isSuitable(e) && !e.isAvoided() }); index >= 0 {
			c.preferred.Store(int64(index))
			return
		}
	}
}

// followLeader handles the reply of the manager at index. A distant follower adds a round trip to each
// request, so later calls start at the leader, once a connection to it is open.
func (c *Client) followLeader(index int, leaderAddress string) {
	leaderIndex := slices.IndexFunc(c.listEndpoints(), func(e *endpoint) bool { return e.address == leaderAddress })
	if leaderIndex < 0 || c.listEndpoints()[index].isNear() {
		return
	}
	leader := c.listEndpoints()[leaderIndex]
	c.distantLeader.Store(leader)
	if leaderIndex == index || leader.isAvoided() || !c.isMoving.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer c.isMoving.Store(false)
		if leader.sendProbe(leader.lifetime, firstProbeTimeout) == ready {
			c.preferred.CompareAndSwap(int64(index), int64(leaderIndex))
		} else if leader.lifetime.Err() == nil {
			leader.recordFailure()
		}
	}()
}

func (e *endpoint) isNear() bool {
	return e.isAtClientSite || time.Duration(e.dialDuration.Load()) <= maxNearRoundTrip
}

// isAvoided takes the absolute age, so that a time from a wrong clock expires too.
func (e *endpoint) isAvoided() bool {
	failedAt := e.failedAt.Load()
	return failedAt != nil && time.Since(*failedAt).Abs() < avoidanceDuration
}

func (e *endpoint) recordFailure() { e.failedAt.Store(new(time.Now())) }

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// timeDials returns dial, changed to set the dialDuration of each endpoint.
func (c *Client) timeDials(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		startedAt := time.Now()
		conn, err := dial(ctx, network, address)
		for _, endpoint := range c.listEndpoints() {
			if err == nil && endpoint.address == address {
				endpoint.dialDuration.Store(int64(time.Since(startedAt)))
			}
		}
		return conn, err
	}
}
