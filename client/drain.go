package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// SetDraining starts or stops moving every replica off a depot, given by its
// name, ID or address, or off all the depots of a site. It needs the admin role. Each replica is
// copied before it is removed, so no extent drops below k.
func (c *Client) SetDraining(ctx context.Context, depotOrSite string, draining bool) error {
	_, err := c.setDraining(ctx, depotOrSite, draining)
	return err
}

// StartDrain is SetDraining with true, and returns the ID of the drain's [Task], which may have been running already.
func (c *Client) StartDrain(ctx context.Context, depotOrSite string) (taskID uint64, _ error) {
	return c.setDraining(ctx, depotOrSite, true)
}

func (c *Client) setDraining(ctx context.Context, depotOrSite string, draining bool) (taskID uint64, _ error) {
	depots, err := c.selectDepots(ctx, depotOrSite)
	if err != nil {
		return 0, err
	}
	request := &pb.SetDrainingRequest{RequestId: managerclient.NewRequestID(), Depots: depots, Draining: draining}
	response, err := c.maintenance.SetDraining(ctx, request)
	return response.GetTaskId(), classifyError(err)
}

// WaitUntilDrained is StartDrain, but returns once no replica is listed on the depot or site.
// onProgress, if set, receives the number that remain whenever it changes.
func (c *Client) WaitUntilDrained(ctx context.Context, depotOrSite string, onProgress func(replicaCount int64)) error {
	taskID, err := c.StartDrain(ctx, depotOrSite)
	if err != nil {
		return err
	}
	var replicaCount int64
	_, err = c.waitWhileAdvancing(ctx, taskID, func(task Task) {
		if task.RemainingReplicas != replicaCount && task.RemainingReplicas > 0 && onProgress != nil {
			onProgress(task.RemainingReplicas)
		}
		replicaCount = task.RemainingReplicas
	})
	return err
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
