package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"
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

// IsAcceptingConnections reports whether the Server of a request has been below its connection limit for backlogDrainTime.
// Otherwise its listen backlog may be full, and the kernel then drops connection attempts as a firewall does.
func IsAcceptingConnections(ctx context.Context) bool {
	conn := getInboundConn(ctx)
	if conn == nil {
		return false
	}
	conn.table.mutex.Lock()
	defer conn.table.mutex.Unlock()
	return time.Since(conn.table.lastFullAt) >= backlogDrainTime
}

// GetAcceptTime returns when a [Server] accepted the connection of a request, which is before its client's handshake ended.
// For any other ctx, it returns the zero time.
func GetAcceptTime(ctx context.Context) time.Time {
	if conn := getInboundConn(ctx); conn != nil {
		return conn.acceptedAt
	}
	return time.Time{}
}
