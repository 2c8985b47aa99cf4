package transport

import (
	"context"
	"time"
)

// GetAcceptTime returns when a [Server] accepted the connection of a request, which is before its client's handshake ended.
// For any other ctx, it returns the zero time.
func GetAcceptTime(ctx context.Context) time.Time {
	if conn := getInboundConn(ctx); conn != nil {
		return conn.acceptedAt
	}
	return time.Time{}
}
