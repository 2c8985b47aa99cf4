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
// An address that this host cannot dial at all, such as one of another IP version, is ignored if there are others.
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
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		dials.Go(func() { results <- c.dialAddress(ctx, net.JoinHostPort(address, port)) })
	}
	isBlocked := false
	for range addresses {
		switch err := <-results; {
		case err == nil:
			return false
		case ctx.Err() != nil || isRejection(err):
			isBlocked = true
		case !isUndialable(err):
			return false
		}
	}
	return isBlocked
}

func (c *Client) dialAddress(ctx context.Context, address string) error {
	socket, err := c.dialer.DialSocket(ctx, address, false)
	if err == nil {
		_ = socket.Close() // nothing was sent
	}
	return err
}

func isRejection(err error) bool {
	return os.IsTimeout(err) || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.EHOSTUNREACH) ||
		errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EACCES)
}

// isUndialable reports whether this host has no source address of the same IP version. A lack of descriptors may pass, and does not count.
func isUndialable(err error) bool {
	_, isMismatch := errors.AsType[*net.AddrError](err)
	return isMismatch || errors.Is(err, syscall.EAFNOSUPPORT) || errors.Is(err, syscall.EADDRNOTAVAIL)
}
