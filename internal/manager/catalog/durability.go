package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/consensus"
)

// livenessCheckInterval is how often a wait for durability checks that it can still succeed.
const livenessCheckInterval = 250 * time.Millisecond

var errTooFewManagerSites = errors.New("too few sites have a live manager")

// CountManagerSites returns the number of sites with a live manager. Only a
// manager in contact with a quorum can tell that others are down, so it makes
// sure of that before it returns fewer than requiredSites.
func (c *Catalog) CountManagerSites(ctx context.Context, requiredSites int) (uint32, error) {
	if c.log.LiveSites() < requiredSites {
		if err := c.log.ReadBarrier(ctx); err != nil {
			return 0, core.WrapUnavailable(err)
		}
	}
	return uint32(c.log.LiveSites()), nil
}

// ConfirmManagerSites is CountManagerSites for a commit. A manager counts as
// live for a few seconds after it fails, and if a quorum is smaller than
// requiredSites, a file would then become visible but never be acknowledged.
// In that case it first replicates an empty entry to requiredSites sites.
func (c *Catalog) ConfirmManagerSites(ctx context.Context, requiredSites int) (uint32, error) {
	if requiredSites > c.getQuorumSize() {
		probe, err := proposeWhileValid(ctx, func() (consensus.Result, error) { return c.log.Propose(ctx, nil) })
		if err != nil {
			return 0, core.WrapUnavailable(err)
		}
		if err := c.WaitDurable(ctx, core.Revision(probe.Index), requiredSites); err != nil && !errors.Is(err, errTooFewManagerSites) {
			return 0, err
		}
	}
	return c.CountManagerSites(ctx, requiredSites)
}

func (c *Catalog) getQuorumSize() int {
	voterCount := 0
	for _, member := range c.log.Members() {
		if member.Voter {
			voterCount++
		}
	}
	return voterCount/2 + 1
}

// WaitDurable returns once managers at siteCount sites have synced the log up
// to revision. It waits for slow managers, but not for those known to be down.
func (c *Catalog) WaitDurable(ctx context.Context, revision core.Revision, siteCount int) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, livenessCheckInterval)
		err := c.log.WaitDurable(attemptCtx, uint64(revision), siteCount)
		cancel()
		switch liveSites := c.log.LiveSites(); {
		case err == nil:
			return nil
		case ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded):
			return core.WrapUnavailable(err)
		case liveSites < siteCount:
			return core.WrapUnavailable(fmt.Errorf("the change is committed but not yet stored at %d sites: %w (%d)", siteCount, errTooFewManagerSites, liveSites))
		}
	}
}

// CheckManagerSites refuses a k with which no file could be saved, and so none be replaced.
func (c *Catalog) CheckManagerSites(minReplicas int) error {
	return replication.CheckManagerSites(uint32(c.log.LiveSites()), exnode.Policy{MinReplicas: minReplicas})
}
