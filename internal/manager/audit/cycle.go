package audit

import (
	"context"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// In each period of W/2, every depot re-reads one shard of its replicas. The
// shard follows from the catalog time, so a new leader needs no stored cursor.
const (
	depotBytesPerSecond      = 8 << 20 // averaged over a period
	clusterReplicasPerSecond = 500     // likewise

	maxBatchReplicas = 256
	cycleTick        = time.Second
)

// shard is the replicas whose manage key is congruent to index modulo count.
type shard struct{ index, count uint64 }

func (s shard) contains(key exnode.ManageKey) bool {
	return binary.BigEndian.Uint64(key[:])%s.count == s.index
}

// getPeriodNumber counts the periods of a depot, whose ID gives them a phase of their own.
func getPeriodNumber(now catalog.Time, period time.Duration, depot exnode.DepotID) uint64 {
	return (uint64(now) + binary.BigEndian.Uint64(depot[:])%uint64(period)) / uint64(period)
}

// selectShard returns the largest shard that the rate limits allow in one
// period. The count is a power of two, so it seldom changes as a depot fills.
func selectShard(periodNumber uint64, period time.Duration, depotBytes, clusterReplicas int64) shard {
	cycleSeconds := max(float64(depotBytes)/depotBytesPerSecond, float64(clusterReplicas)/clusterReplicasPerSecond)
	count := uint64(1) << bits.Len64(uint64(cycleSeconds/period.Seconds()))
	return shard{index: periodNumber % count, count: count}
}

func (a *Auditor) runCycle(ctx context.Context, workers *sync.WaitGroup) {
	periodNumbers := map[catalog.DepotNumber]uint64{}
	var inProgress sync.Map // of catalog.DepotNumber
	for ticks := rate.NewLimiter(rate.Every(cycleTick), 1); ticks.Wait(ctx) == nil; {
		for depot, due := range a.listDueShards(periodNumbers) {
			if _, isRunning := inProgress.LoadOrStore(depot.Number, nil); isRunning {
				continue
			}
			workers.Go(func() {
				defer inProgress.Delete(depot.Number)
				if err := a.auditShard(ctx, depot, due); err != nil && ctx.Err() == nil {
					a.config.Logger.Error("audit failed", "depot", depot.ID, "error", err)
				}
			})
		}
	}
}

// listDueShards updates periodNumbers, and on the leader returns the shard of each depot whose period has just begun.
func (a *Auditor) listDueShards(periodNumbers map[catalog.DepotNumber]uint64) map[catalog.Depot]shard {
	view := a.config.Catalog.OpenLocalView()
	defer view.Close()
	period, isLeader := max(view.Settings().RepairWindow/2, cycleTick), a.config.Catalog.IsLeader()
	due := map[catalog.Depot]shard{}
	for _, depot := range view.Depots().List() {
		current := getPeriodNumber(view.Time(), period, depot.ID)
		if previous, isKnown := periodNumbers[depot.Number]; isKnown && current != previous && isLeader {
			due[depot] = selectShard(current, period, view.GetDepotUsage(depot.Number).Bytes, view.Counters().Allocations)
		}
		periodNumbers[depot.Number] = current
	}
	return due
}

// auditShard has a depot re-read one shard, and samples one block of each batch itself.
func (a *Auditor) auditShard(ctx context.Context, depot catalog.Depot, due shard) error {
	// Twice the average rate finishes the shard within half of its period.
	pace := rate.NewLimiter(2*depotBytesPerSecond, 2*exnode.MaxExtentSize)
	var cursor catalog.IndexRow
	for !a.config.Resolver.Directory.Get(depot.ID).IsOffline() {
		view := a.config.Catalog.OpenLocalView()
		depots := view.Depots()
		extents, byteCount, err := readBatch(view, depot.Number, due, &cursor)
		view.Close()
		if err != nil || len(extents) == 0 {
			return err
		}
		if err := pace.WaitN(ctx, int(byteCount)); err != nil {
			return err
		}
		a.VerifyExtents(ctx, depots, extents, true)
		a.checkExtents(ctx, depots, []catalog.Extent{extents[rand.IntN(len(extents))]}, a.newLoadQuery(selectRandomBlock))
	}
	return nil
}

// readBatch advances cursor over the next extents of a shard, and returns each with only its replica on depot.
func readBatch(view *catalog.View, depot catalog.DepotNumber, due shard, cursor *catalog.IndexRow) (extents []catalog.Extent, byteCount int64, err error) {
	for row, err := range view.ScanDepotIndex(depot, *cursor) {
		if err != nil || len(extents) == maxBatchReplicas || byteCount >= exnode.MaxExtentSize {
			return extents, byteCount, err
		}
		if *cursor = row; !due.contains(row.Key) {
			continue
		}
		_, extent, found, err := view.GetLiveExtent(row.ExtentID)
		if err != nil {
			return nil, 0, err
		}
		if found {
			extent.Replicas = slices.DeleteFunc(extent.Replicas, func(replica catalog.Replica) bool { return replica.Key != row.Key })
			extents, byteCount = append(extents, extent), byteCount+extent.Length
		}
	}
	return extents, byteCount, nil
}
