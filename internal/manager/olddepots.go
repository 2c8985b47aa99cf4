package manager

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// runOldDepotSearch finds the depots that cannot be the target of a copy, until ctx ends. No field of their heartbeats says so.
func (m *manager) runOldDepotSearch(ctx context.Context) {
	for checked := map[exnode.DepotID]time.Time{}; wait.Sleep(ctx, time.Second) == nil; {
		m.resolver.Directory.FindOldDepots(checked, func(depot exnode.Depot) (bool, error) {
			options := depotclient.CallOptions{StallTimeout: depotclient.DefaultStallTimeout}
			_, err := m.depots.Fill(ctx, depotclient.FillRequest{Target: depot, Lease: time.Second, CallOptions: options})
			if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodeInvalidArgument {
				return code == connect.CodeUnimplemented, nil
			}
			return false, err
		})
	}
}
