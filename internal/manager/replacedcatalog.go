package manager

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

// Managers that reach no member of a restored or recovered group can learn of it only from the depots.
const (
	epochCheckInterval = 3 * time.Second
	// epochCheckSiteCount is the number of sites that one check asks.
	epochCheckSiteCount = 5
	// revokedEpoch stands for the answer of a depot that refuses this manager's name.
	revokedEpoch = math.MaxUint64
)

// getEpoch returns the epoch that this manager names to the depots.
func (m *manager) getEpoch() uint64 {
	status := m.node.Status()
	return max(status.AppliedIndex/consensus.EpochLength, status.AbandonedEpoch)
}

// runEpochCheck records the epoch of the managers that the depots hear from, until ctx ends.
func (m *manager) runEpochCheck(ctx context.Context) {
	for m.staged == nil && wait.Sleep(ctx, epochCheckInterval) == nil {
		depots := sampleSites(m.prober.ListDepots(), epochCheckSiteCount)
		if epoch, isKnown := findAgreedEpoch(m.queryLiveEpochs(ctx, depots), len(depots)); isKnown && m.depotsEpoch.Swap(epoch) != epoch {
			if err := m.checkNotReplaced(); err != nil {
				slog.Warn("this manager refuses users' requests", "error", err)
			}
		}
	}
}

// sampleSites returns a random depot of each of up to siteCount random sites.
func sampleSites(depots []catalog.Depot, siteCount int) []catalog.Depot {
	bySite := map[exnode.Site]catalog.Depot{}
	for _, index := range rand.Perm(len(depots)) {
		if len(bySite) < siteCount {
			bySite[depots[index].Site] = depots[index]
		}
	}
	return slices.Collect(maps.Values(bySite))
}

// queryLiveEpochs returns the live epoch of each of depots that answers.
func (m *manager) queryLiveEpochs(ctx context.Context, depots []catalog.Depot) []uint64 {
	return slices.Concat(survey.QueryEach(ctx, depots, depotRecordTimeout, func(ctx context.Context, depot catalog.Depot) []uint64 {
		switch epoch, err := m.depots.GetLiveEpoch(ctx, depot.Depot); {
		case err == nil:
			return []uint64{epoch}
		case isRevocationError(err):
			return []uint64{revokedEpoch}
		default:
			return nil
		}
	})...)
}

// findAgreedEpoch returns the highest of epochs that two sites have reached, or one if there is no other.
// So a single lender cannot stop the managers. isKnown is false if fewer have answered.
func findAgreedEpoch(epochs []uint64, siteCount int) (epoch uint64, isKnown bool) {
	requiredCount := min(2, siteCount)
	if requiredCount == 0 || len(epochs) < requiredCount {
		return 0, false
	}
	return slices.Sorted(slices.Values(epochs))[len(epochs)-requiredCount], true
}

func (m *manager) checkNotReplaced() error {
	switch other := m.depotsEpoch.Load(); {
	case m.staged != nil:
		return fmt.Errorf("a restore or recovery is staged at this manager, and waits for %s", m.describeActivationWait())
	case other == revokedEpoch:
		return errors.New("the depots refuse this manager as revoked; stop it")
	case other > 0 && m.getEpoch() < other:
		return fmt.Errorf("this manager's catalog has epoch %d, and the depots know of a restore or recovery with epoch %d; "+
			`it serves again once it has that catalog, or after "depotfs manager recover --force" here`, m.getEpoch(), other)
	default:
		return nil
	}
}
