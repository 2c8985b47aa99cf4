package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// In each period of W/2, every depot re-reads one shard of its replicas. The
// shard follows from the catalog time, so only a depot that is behind has a stored cursor.
const (
	// The shards are as large as these average rates allow, or larger if a cycle would exceed maxCycleTime.
	depotBytesPerSecond      = 8 << 20
	clusterReplicasPerSecond = 500

	// maxCycleTime and one period more are the week in which every replica is re-read.
	maxCycleTime = 6 * 24 * time.Hour
	maxPeriod    = 24 * time.Hour
)

// shard is the replicas whose manage key is congruent to index modulo count.
type shard struct{ index, count uint64 }

var allReplicas = shard{count: 1}

func (s shard) contains(key exnode.ManageKey) bool {
	return binary.BigEndian.Uint64(key[:])%s.count == s.index
}

// cycle is the audit schedule of one depot at one instant.
type cycle struct {
	period       time.Duration
	periodNumber uint64
	shardCount   uint64
	// The rates at which to read: of this depot, and of all depots together.
	bytesPerSecond, replicasPerSecond float64
}

// planCycle does no I/O. The shard count is a power of two, so it seldom changes as a
// depot fills, and a change delays no replica beyond the longer of the two cycles.
func planCycle(now catalog.Time, repairWindow time.Duration, depot exnode.DepotID, depotBytes, clusterReplicas int64) cycle {
	period := min(max(repairWindow/2, scheduleTick), maxPeriod)
	cycleSeconds := max(float64(depotBytes)/depotBytesPerSecond, float64(clusterReplicas)/clusterReplicasPerSecond)
	exponent := min(bits.Len64(uint64(cycleSeconds/period.Seconds())), bits.Len64(uint64(maxCycleTime/period))-1)
	shardCount := uint64(1) << exponent
	return cycle{
		period: period,
		// The depot's ID gives its periods a phase of their own.
		periodNumber: (uint64(now) + binary.BigEndian.Uint64(depot[:])%uint64(period)) / uint64(period),
		shardCount:   shardCount,
		// Twice the average rate finishes a shard within half of its period, and lets a late depot catch up.
		bytesPerSecond:    2 * max(depotBytesPerSecond, float64(depotBytes)/float64(shardCount)/period.Seconds()),
		replicasPerSecond: 2 * max(clusterReplicasPerSecond, float64(clusterReplicas)/float64(shardCount)/period.Seconds()),
	}
}

// findDueShard returns the shard of the earliest period from firstPeriod on that has begun, and that
// period's number. So a shard that an outage or a slow disk delayed is audited late, and not skipped.
func (c cycle) findDueShard(firstPeriod uint64) (due shard, periodNumber uint64, isDue bool) {
	// A period more than one ahead was counted with another W, and one over a cycle ago has recurred since.
	if firstPeriod > c.periodNumber+1 {
		firstPeriod = c.periodNumber
	} else if c.periodNumber >= firstPeriod+c.shardCount {
		firstPeriod = c.periodNumber + 1 - c.shardCount
	}
	return shard{index: firstPeriod % c.shardCount, count: c.shardCount}, firstPeriod, firstPeriod <= c.periodNumber
}

// getBacklog returns firstPeriod if a leader that began with the current period would skip a shard, and otherwise zero.
func (c cycle) getBacklog(firstPeriod uint64) uint64 {
	if c.shardCount == 1 || firstPeriod >= c.periodNumber {
		return 0
	}
	return firstPeriod
}

// getPauseLimit returns how long the shard of periodNumber may wait for a repair. The depot falls behind by at most W,
// and by no more than the week leaves, so that repairs without end do not stop the audit.
func (c cycle) getPauseLimit(periodNumber uint64) time.Duration {
	return min(2*c.period, maxPeriod-c.period) - time.Duration(c.periodNumber-periodNumber)*c.period
}

// auditShard has a depot re-read one shard, and samples one block of each batch itself. Until pauseEnd it waits for a repair.
func (a *Auditor) auditShard(ctx context.Context, depot catalog.Depot, due shard, plan cycle, pauseEnd time.Time) error {
	pace := rate.NewLimiter(rate.Limit(plan.bytesPerSecond), 2*exnode.MaxExtentSize)
	return a.scanReplicas(ctx, depot, due, readBatchLimits, func(batch replicaBatch) error {
		for a.config.IsRepairing != nil && a.config.IsRepairing() && time.Now().Before(pauseEnd) && ctx.Err() == nil {
			_ = wait.Sleep(ctx, scheduleTick) // the loop checks ctx
		}
		clusterMicroseconds := int(1e6 * float64(len(batch.extents)) / plan.replicasPerSecond)
		if err := cmp.Or(pace.WaitN(ctx, int(batch.byteCount)), a.clusterPace.WaitN(ctx, clusterMicroseconds)); err != nil {
			return err
		}
		if err := a.checkBatch(ctx, batch, a.newIdleVerifyQuery()); err != nil {
			return err
		}
		sample := batch.extents[rand.IntN(len(batch.extents))]
		a.checkExtents(ctx, batch.depots, []catalog.Extent{sample}, a.newLoadQuery(selectRandomBlock))
		return nil
	})
}
