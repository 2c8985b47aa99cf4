package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const drainPollInterval = 250 * time.Millisecond

// SetDraining starts or stops moving every replica off a depot, given by its
// name, ID or address, or off all the depots of a site. It needs the admin role. Each replica is
// copied before it is removed, so no extent drops below k.
func (c *Client) SetDraining(ctx context.Context, depotOrSite string, draining bool) error {
	depots, err := c.selectDepots(ctx, depotOrSite)
	if err != nil {
		return err
	}
	_, err = c.maintenance.SetDraining(ctx, &pb.SetDrainingRequest{
		RequestId: managerclient.NewRequestID(), Depots: depots, Draining: draining,
	})
	return classifyError(err)
}

// WaitUntilDrained returns once no replica is listed on a depot or site.
// onProgress, if set, receives the number that remain whenever it changes.
func (c *Client) WaitUntilDrained(ctx context.Context, depotOrSite string, onProgress func(replicaCount int64)) error {
	depots, err := c.selectDepots(ctx, depotOrSite)
	if err != nil {
		return err
	}
	var replicaCount int64
	for progressAt := time.Now(); time.Since(progressAt) < c.config.Timeout; {
		response, err := c.maintenance.GetDrainProgress(ctx, &pb.GetDrainProgressRequest{Depots: depots})
		if err != nil || response.GetReplicas() == 0 {
			return classifyError(err)
		}
		if response.GetReplicas() != replicaCount {
			replicaCount, progressAt = response.GetReplicas(), time.Now()
			if onProgress != nil {
				onProgress(replicaCount)
			}
		}
		if wait.Sleep(ctx, drainPollInterval) != nil {
			return ctx.Err()
		}
	}
	return fmt.Errorf("%d replicas on %s did not move for %v; draining continues, and needs other sites with free space. "+
		`A lost file cannot move until "depotfs rm" has removed it`, replicaCount, depotOrSite, c.config.Timeout)
}

func (c *Client) selectDepots(ctx context.Context, depotOrSite string) (*pb.DepotSelection, error) {
	depots, err := c.ListDepots(ctx)
	if err != nil {
		return nil, err
	}
	// An emptied depot rejoins at the same address with a new ID, so the one that is online is meant, or else the latest.
	online := slices.DeleteFunc(slices.Clone(depots), func(depot DepotStatus) bool { return !depot.Online })
	for _, depot := range slices.Backward(slices.Concat(depots, online)) {
		switch depotOrSite {
		case string(depot.Site):
			return &pb.DepotSelection{Site: depotOrSite}, nil
		case depot.Name:
			return &pb.DepotSelection{NodeName: depotOrSite}, nil
		case depot.ID.String(), depot.Address:
			return &pb.DepotSelection{DepotId: depot.ID[:]}, nil
		}
	}
	return nil, fmt.Errorf("%w: %q is not a site, or the name, ID or address of a listed depot", ErrNotFound, depotOrSite)
}
