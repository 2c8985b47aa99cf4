package reconcile

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
	"unique"

	"github.com/tidwall/btree"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

const (
	// maxQueuedTasks bounds memory. The least urgent tasks are dropped, and a later scan finds them again.
	maxQueuedTasks = 1 << 19
	// maxDeferredTasks is how many tasks of one priority a pass defers at the head of the queue, and again at its [taskCursor].
	maxDeferredTasks = 512
	// trashSizeClass exceeds every size class, and so puts the trash and uncommitted uploads after the saved files of its priority.
	trashSizeClass = 64
	// Smaller files stay in the catalog's order, in which they are cheapest to read and to commit.
	minShuffledSize = 1 << 20
	priorityCount   = int(plan.PriorityRemoval) + 1
)

// task is an extent that needed work when it was scanned.
type task struct {
	catalog.ExtentID
	priority plan.Priority
	// isHedge means that the extent's copies are slow. It comes before first copies, because they occupy windows meanwhile.
	isHedge bool
	// sizeClass puts small files first, so that a huge augment does not delay a small
	// one. It is coarse, so that files of similar size share batches.
	sizeClass uint8
	// rank shuffles the tasks of a size class, so that the head of the queue has the same mix of sources as all of them.
	rank uint32
	flow unique.Handle[flowKey] // only with priorityPolicy
}

func (t task) asHedge() task {
	t.isHedge = true
	return t
}

func newTask(extent *plan.Extent, level plan.Priority) task {
	sizeClass := uint8(bits.Len64(uint64(extent.File.Size) >> 20))
	if extent.IsRemoved || extent.File.IsPending() {
		sizeClass += trashSizeClass
	}
	next := task{ExtentID: extent.ExtentID, priority: level, sizeClass: sizeClass}
	if level == plan.PriorityPolicy {
		next.flow = unique.Make(getFlowKey(extent))
	} else if level.IsRepair() && extent.File.Size >= minShuffledSize {
		next.rank = uint32(rand.NewPCG(uint64(extent.Content), uint64(extent.Offset/minShuffledSize)).Uint64())
	}
	return next
}

func compareTasks(a, b task) int {
	if first, second := a.getClassKey(), b.getClassKey(); first != second {
		return cmp.Compare(first, second)
	}
	return plan.CompareExtentIDs(a.ExtentID, b.ExtentID)
}

// getClassKey orders tasks by all fields but the extent.
func (t task) getClassKey() uint64 {
	key := uint64(t.priority)<<48 | uint64(t.sizeClass)<<32 | uint64(t.rank)
	if !t.isHedge {
		key |= 1 << 40
	}
	return key
}

// taskQueue holds distinct tasks, most urgent first.
type taskQueue struct {
	tasks   *btree.BTreeG[task]
	cursors [priorityCount]taskCursor

	maxLength, maxDeferredCount int
}

func newTaskQueue() *taskQueue {
	tasks := btree.NewBTreeGOptions(func(a, b task) bool { return compareTasks(a, b) < 0 }, btree.Options{NoLocks: true})
	return &taskQueue{tasks: tasks, maxLength: maxQueuedTasks, maxDeferredCount: maxDeferredTasks}
}

func (q *taskQueue) addTasks(tasks []task) {
	last, _ := q.tasks.Max()
	for _, next := range tasks {
		if q.tasks.Len() < q.maxLength || compareTasks(next, last) < 0 {
			q.tasks.Set(next)
		}
	}
	for q.tasks.Len() > q.maxLength {
		q.tasks.PopMax()
	}
}

// offerTasks passes tasks to accept in order, and removes those for which it returns true.
func (q *taskQueue) offerTasks(accept func(task) bool) {
	for head, exists := q.tasks.Min(); exists; {
		cursor := &q.cursors[head.priority]
		end, _ := q.offerRange(head, accept)
		if time.Since(cursor.acceptedAt) > averagingTime {
			cursor.start = cursor.end
		}
		if cursor.end = end; end != (task{}) && cursor.start != (task{}) {
			var hasAccepted bool
			if cursor.end, hasAccepted = q.offerRange(slices.MaxFunc([]task{end, cursor.start}, compareTasks), accept); hasAccepted {
				cursor.acceptedAt = time.Now()
			}
		}
		level := head.priority
		exists = false
		q.tasks.Ascend(task{priority: level + 1, isHedge: true}, func(next task) bool {
			head, exists = next, level < plan.PriorityRemoval
			return false
		})
	}
}

// offerRange offers the tasks of one priority from start on, until maxDeferredCount have been deferred. It returns the next, or zero.
func (q *taskQueue) offerRange(start task, accept func(task) bool) (end task, hasAccepted bool) {
	var accepted []task
	deferredCount := 0
	q.tasks.Ascend(start, func(next task) bool {
		switch {
		case next.priority != start.priority:
			return false
		case deferredCount == q.maxDeferredCount:
			end = next
			return false
		case accept(next):
			accepted = append(accepted, next)
		default:
			deferredCount++
		}
		return true
	})
	for _, next := range accepted {
		q.tasks.Delete(next)
	}
	return end, len(accepted) > 0
}

// taskCursor selects a second range of one priority's tasks, so that those which wait for one site's link do not
// hide those for other sites. It moves on with each pass, unless its range has recently had work that could start.
type taskCursor struct {
	start      task // zero for a pass that only finds the end of the head
	end        task // the first that the last pass did not reach, or zero
	acceptedAt time.Time
}
