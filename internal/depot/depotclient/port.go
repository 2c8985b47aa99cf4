package depotclient

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"

	"github.com/suvela/depotfs/exnode"
)

// IsPortBlocked reports whether a new TCP connection to each of the depot's addresses is rejected, or unanswered until ctx ends. The depot's kernel
// completes one however busy the process is. A local failure, as of name resolution or for lack of descriptors, does not count.
func (c *Client) IsPortBlocked(ctx context.Context, depot exnode.Depot) bool {
	host, port, err := net.SplitHostPort(depot.Address)
	if err != nil {
		return false
	}
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return false
	}
	// A dial of the name would spend all of ctx on its first address.
	var dials sync.WaitGroup
	defer dials.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan bool, len(addresses))
	for _, address := range addresses {
		dials.Go(func() { results <- c.isAddressBlocked(ctx, net.JoinHostPort(address, port)) })
	}
	for range addresses {
		if isBlocked := <-results; !isBlocked {
			return false
		}
	}
	return true
}

func (c *Client) isAddressBlocked(ctx context.Context, address string) bool {
	socket, err := c.dialer.DialSocket(ctx, address, false)
	if err == nil {
		_ = socket.Close() // nothing was sent
		return false
	}
	return ctx.Err() != nil || os.IsTimeout(err) || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EACCES)
}
