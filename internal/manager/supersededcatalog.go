package manager

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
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
			if err := m.checkNotSuperseded(); err != nil {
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
	ctx, cancel := context.WithTimeout(ctx, depotRecordTimeout)
	defer cancel()
	var epochs []uint64
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, depot := range depots {
		requests.Go(func() {
			epoch, err := m.depots.GetLiveEpoch(ctx, depot.Depot)
			if isRevocationError(err) {
				epoch = revokedEpoch
			} else if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			epochs = append(epochs, epoch)
		})
	}
	requests.Wait()
	return epochs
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

func (m *manager) checkNotSuperseded() error {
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

// refuseIfSuperseded answers "unavailable" in place of handler, so that clients try the other managers.
// The manager still reports its own status.
func (m *manager) refuseIfSuperseded(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := m.checkNotSuperseded(); err != nil && request.URL.Path != pbconnect.GroupServiceGetGroupStatusProcedure {
			transport.WriteError(writer, request, connect.NewError(connect.CodeUnavailable, err))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
