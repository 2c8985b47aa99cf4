package reconcile

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"time"
	"unique"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

const (
	// serviceDecayTime is how long a flow's copies count against it. A new flow comes first until it has caught up with that much.
	serviceDecayTime = 10 * time.Second
	// minFlowDeferredTasks is the least share of maxDeferredTasks that a flow gets.
	minFlowDeferredTasks = 16
	// maxExpeditedLists bounds the calls of ExpediteExtents that wait.
	maxExpeditedLists = 64
)

var flowSeed = maphash.MakeSeed()

// flowKey names the copies above k that one user has asked for at one pinned site, or at any. Those of drains have no user.
type flowKey struct {
	user string
	site exnode.Site
}

func getFlowKey(extent *plan.Extent) (key flowKey) {
	missingPins := slices.DeleteFunc(slices.Clone(extent.File.Policy.PinnedSites), func(site exnode.Site) bool {
		return slices.ContainsFunc(extent.Resolved, func(replica exnode.Replica) bool { return replica.Depot.Site == site })
	})
	if len(missingPins) > 0 { // each of them gets a flow, although the task offers the extent to all
		key.site = missingPins[maphash.Comparable(flowSeed, extent.ExtentID)%uint64(len(missingPins))]
	}
	if key.site != "" || len(extent.Replicas) < extent.File.Policy.TargetReplicas {
		key.user = extent.File.GetRequester(key.site)
	}
	return key
}

type flow struct {
	*taskQueue
	recentCost float64 // of the copies that have started; it decays
}

// fairQueue offers repairs and removals, and then the copies above k flow by flow. The flow that has recently had the least
// comes first, and so takes the room that a link has. That shares each link equally in bytes, without knowing which is the limit.
type fairQueue struct {
	shared    *taskQueue
	flows     map[unique.Handle[flowKey]]*flow
	decayedAt time.Time
}

func newFairQueue() *fairQueue {
	return &fairQueue{shared: newTaskQueue(), flows: map[unique.Handle[flowKey]]*flow{}}
}

func (q *fairQueue) countTasks() int {
	count := q.shared.tasks.Len()
	for _, next := range q.flows {
		count += next.tasks.Len()
	}
	return count
}

func (q *fairQueue) addTasks(tasks []task) {
	for index, next := range tasks {
		queue := q.shared
		if next.priority == plan.PriorityPolicy && !next.isHedge {
			if q.flows[next.flow] == nil {
				q.flows[next.flow] = &flow{taskQueue: newTaskQueue()}
				q.divideLimits()
			}
			queue = q.flows[next.flow].taskQueue
		}
		queue.addTasks(tasks[index : index+1])
	}
}

// divideLimits keeps the memory of all flows, and the time of a pass over them, at about that of one queue.
func (q *fairQueue) divideLimits() {
	for _, next := range q.flows {
		next.maxLength, next.maxDeferredCount = maxQueuedTasks/len(q.flows), max(maxDeferredTasks/len(q.flows), minFlowDeferredTasks)
		next.addTasks(nil)
	}
}

// chargeCopy counts a copy that has started against the flow of its task, if that has one.
func (q *fairQueue) chargeCopy(started task, cost float64) {
	if charged := q.flows[started.flow]; charged != nil && started.priority == plan.PriorityPolicy {
		charged.recentCost += cost
	}
}

// offerTasks is as for a taskQueue.
func (q *fairQueue) offerTasks(accept func(task) bool) {
	q.shared.offerTasks(accept)
	decay := math.Exp(-time.Since(q.decayedAt).Seconds() / serviceDecayTime.Seconds())
	q.decayedAt = time.Now()
	maps.DeleteFunc(q.flows, func(_ unique.Handle[flowKey], next *flow) bool {
		next.recentCost *= decay
		return next.tasks.Len() == 0 && next.recentCost < minCopyCost
	})
	q.divideLimits()
	for _, next := range slices.SortedFunc(maps.Values(q.flows), func(a, b *flow) int { return cmp.Compare(a.recentCost, b.recentCost) }) {
		next.offerTasks(accept)
	}
}

// ExpediteExtents queues the work of extents before the next scan, which takes many seconds while millions of others are unsettled.
// It does not block.
func (r *Reconciler) ExpediteExtents(ids []catalog.ExtentID) {
	select {
	case r.expedited <- ids:
	default:
	}
}

func (d *dispatcher) runExpediter(ctx context.Context) {
	for {
		select {
		case ids := <-d.expedited:
			view := d.config.Catalog.OpenLocalView()
			current := d.newSnapshot(view)
			var tasks []task
			for _, id := range ids {
				if extent, _ := current.ReadExtent(id); extent != nil { // a scan reports any error
					tasks = append(tasks, newTask(extent, current.Space.DecideWork(extent).GetPriority()))
				}
			}
			current.Close()
			view.Close()
			d.postEvent(ctx, func() { d.queue.addTasks(tasks) })
		case <-ctx.Done():
			return
		}
	}
}
