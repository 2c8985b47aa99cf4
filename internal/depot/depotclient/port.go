package depotclient

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/suvela/depotfs/exnode"
)

// IsPortBlocked reports whether a new TCP connection to the depot is rejected, or unanswered until ctx ends. The depot's kernel
// completes one however busy the process is. A local failure, as of name resolution or for lack of descriptors, does not count.
func (c *Client) IsPortBlocked(ctx context.Context, depot exnode.Depot) bool {
	socket, err := c.dialer.DialSocket(ctx, depot.Address, false)
	if err == nil {
		_ = socket.Close() // nothing was sent
		return false
	}
	if errors.As(err, new(*net.DNSError)) {
		return false
	}
	return ctx.Err() != nil || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EACCES)
}
