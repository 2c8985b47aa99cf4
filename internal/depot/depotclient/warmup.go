package depotclient

import (
	"context"
	"sync"

	"github.com/suvela/depotfs/exnode"
)

// ConnectForStores opens connectionCount connections to depot, which later stores and writes use, and one for fills. It ignores failures.
func (c *Client) ConnectForStores(ctx context.Context, depot exnode.Depot, connectionCount int) {
	go func() { _, _ = c.GetStatus(ctx, depot) }()
	runConcurrently(connectionCount, func() {
		if conn, err := c.stores.dial(ctx, depot.Address); err == nil {
			c.stores.release(conn)
		}
	})
}

// ConnectForLoads is ConnectForStores for loads. Their pool opens connections only for requests, so it sends empty ones.
func (c *Client) ConnectForLoads(ctx context.Context, depot exnode.Depot, connectionCount int) {
	runConcurrently(connectionCount, func() { _ = c.Ping(ctx, depot) })
}

func runConcurrently(count int, run func()) {
	var group sync.WaitGroup
	for range count {
		group.Go(run)
	}
	group.Wait()
}
