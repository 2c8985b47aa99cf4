package transport

import (
	"context"
	"net"
	"net/http"
	"sync"
)

type connectionContextKey struct{}

// GetConnectionContext returns a context that ends when the connection of a Server's
// request closes, even after the request. For any other ctx, it never ends.
func GetConnectionContext(ctx context.Context) context.Context {
	if connectionCtx, found := ctx.Value(connectionContextKey{}).(context.Context); found {
		return connectionCtx
	}
	return context.Background()
}

// trackConnections gives each request of server its connection and the context of that connection.
func trackConnections(server *http.Server) {
	var cancels sync.Map // net.Conn to context.CancelFunc
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		connectionCtx, cancel := context.WithCancel(context.Background())
		cancels.Store(conn, cancel)
		return withConn(context.WithValue(ctx, connectionContextKey{}, connectionCtx), conn)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			if cancel, found := cancels.LoadAndDelete(conn); found {
				cancel.(context.CancelFunc)()
			}
		}
	}
}
