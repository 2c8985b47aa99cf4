package transport

import (
	"context"
	"crypto/tls"
	"net"
)

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// getInboundConn returns the connection of a Server's request, or nil for any other ctx.
func getInboundConn(ctx context.Context) *inboundConn {
	if conn, found := ctx.Value(connKey{}).(*tls.Conn); found {
		return conn.NetConn().(*bulkConn).Conn.(*inboundConn)
	}
	return nil
}

// GetConnectionContext returns a context that ends when the connection of a Server's
// request closes, even after the request. For any other ctx, it never ends.
func GetConnectionContext(ctx context.Context) context.Context {
	if conn := getInboundConn(ctx); conn != nil {
		return conn.ctx
	}
	return context.Background()
}
