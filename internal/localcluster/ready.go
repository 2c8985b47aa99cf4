package localcluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/access"
	"github.com/suvela/depotfs/internal/managerclient"
	"github.com/suvela/depotfs/internal/pb"
	"github.com/suvela/depotfs/internal/pb/pbconnect"
)

// WaitUntilReady returns when the catalog has all its voters, and every manager
// serves requests and sees every depot online. Every node must be running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return runForEach(ctx, c.Managers(), func(ctx context.Context, manager Node) error {
		config, err := c.LoadClientConfig(manager.Site)
		if err != nil {
			return err
		}
		config.Managers = []client.Manager{{Address: manager.Address, Site: manager.Site}}
		connection, err := access.Connect(config)
		if err != nil {
			return err
		}
		defer connection.Close()

		var reason error
		if pollUntil(ctx, c.options.Timeout, func(ctx context.Context) (bool, error) {
			if err := c.checkManager(ctx, connection); reason == nil || ctx.Err() == nil {
				reason = err
			}
			return reason == nil, nil
		}) != nil {
			return fmt.Errorf("%s is not ready (log: %s): %w", manager.Name, manager.LogPath(), reason)
		}
		return nil
	})
}

// checkManager returns the reason why the manager is not ready, if any.
func (c *Cluster) checkManager(ctx context.Context, connection *access.Connection) error {
	group, err := connection.Service.ListManagerEndpoints(ctx, &pb.ListManagerEndpointsRequest{})
	if err != nil {
		return err
	}
	sites := map[string]bool{}
	for _, manager := range group.GetManagers() {
		sites[manager.GetSite()] = true
	}
	if expected := min(voterCount, len(sites)); int(group.GetVoterCount()) < expected {
		return fmt.Errorf("the catalog has %d of %d voters", group.GetVoterCount(), expected)
	}

	directory, err := managerclient.NewService(connection.Managers, pbconnect.NewMaintenanceServiceClient).ListDepots(ctx, &pb.ListDepotsRequest{})
	if err != nil {
		return err
	}
	online := map[string]bool{}
	for _, info := range directory.GetDepots() {
		if info.GetOnline() {
			online[info.GetDepot().GetAddress()] = true
		}
	}
	if offline := slices.DeleteFunc(c.Depots(), func(depot Node) bool { return online[depot.Address] }); len(offline) > 0 {
		return fmt.Errorf("%d depots are offline, among them %s", len(offline), offline[0].Name)
	}
	return nil
}
