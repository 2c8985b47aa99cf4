package transport

import (
	"context"
	"net"
	"sync"
	"time"
)

// evictionInterval is how often a dial that waits for a slot closes the idle connections.
const evictionInterval = 20 * time.Millisecond

// ConnectionLimit bounds the open connections of the Dialers that share it, idle ones included.
// At the limit, a dial closes the idle connections and waits. It is safe for concurrent use.
type ConnectionLimit struct {
	slots chan struct{}

	mutex       sync.Mutex
	idleClosers []func()
}

// NewConnectionLimit returns a limit of maxCount connections.
func NewConnectionLimit(maxCount int) *ConnectionLimit {
	return &ConnectionLimit{slots: make(chan struct{}, maxCount)}
}

// AddPool registers the function that closes a pool's idle connections. It does nothing if l is nil.
func (l *ConnectionLimit) AddPool(closeIdle func()) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.idleClosers = append(l.idleClosers, closeIdle)
	}
}

// dialWithinLimit calls dial once there is a slot, which the connection holds until it is closed.
func (l *ConnectionLimit) dialWithinLimit(ctx context.Context, dial func() (net.Conn, error)) (net.Conn, error) {
	if l == nil {
		return dial()
	}
	for delay := time.Millisecond; ; delay = evictionInterval {
		select {
		case l.slots <- struct{}{}:
			release := sync.OnceFunc(func() { <-l.slots })
			conn, err := dial()
			if err != nil {
				release()
				return nil, err
			}
			return limitedConn{conn, release}, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(delay):
			l.closeIdleConnections()
		}
	}
}

func (l *ConnectionLimit) closeIdleConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, closeIdle := range l.idleClosers {
		closeIdle()
	}
}

type limitedConn struct {
	net.Conn
	release func()
}

func (c limitedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
