package gateway

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/budget"
)

// getConnectionLimit returns how many S3 connections are served at once. Further ones wait in the kernel's queue, so
// that they cannot take the descriptors that the connections to depots need. A gateway opens no local files.
func getConnectionLimit() int { return 2 * budget.Get().LocalFiles }

// connectionState is in the context of each request of a connection.
type connectionState struct{ closedAt atomic.Pointer[time.Time] }

type connectionStateKey struct{}

func getConnectionState(ctx context.Context) *connectionState {
	return ctx.Value(connectionStateKey{}).(*connectionState)
}

func (s *connectionState) hasBeenClosedFor(duration time.Duration) bool {
	closedAt := s.closedAt.Load()
	return closedAt != nil && time.Since(*closedAt) > duration
}

// trackConnections keeps the state of each connection. It turns keep-alive off while more than
// half of connectionLimit are open, so that idle clients do not take every connection.
func trackConnections(server *http.Server, connectionLimit int) {
	var mutex sync.Mutex
	states, threshold := map[net.Conn]*connectionState{}, connectionLimit/2
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		mutex.Lock()
		defer mutex.Unlock()
		if states[connection] = (&connectionState{}); len(states) == threshold+1 {
			server.SetKeepAlivesEnabled(false)
		}
		return context.WithValue(ctx, connectionStateKey{}, states[connection])
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if state != http.StateClosed && state != http.StateHijacked {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		states[connection].closedAt.Store(new(time.Now()))
		if delete(states, connection); len(states) == threshold {
			server.SetKeepAlivesEnabled(true)
		}
	}
}
