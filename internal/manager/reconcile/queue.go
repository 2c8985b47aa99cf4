package reconcile

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

const (
	// maxQueuedTasks bounds memory. The least urgent tasks are dropped, and a later scan finds them again.
	maxQueuedTasks = 1 << 17
	// maxDeferredTasks is how many tasks of one priority a pass defers at the head of the queue, and again at its [taskCursor].
	maxDeferredTasks = 512
	// trashSizeClass exceeds every size class, and so puts the trash and uncommitted uploads after the saved files of its priority.
	trashSizeClass = 64
	// Smaller files stay in the catalog's order, in which they are cheapest to read and to commit.
	minShuffledSize = 1 << 20
	priorityCount   = int(priorityRemoval) + 1
)

// task is an extent that needed work when it was scanned.
type task struct {
	catalog.ExtentID
	priority priority
	// sizeClass puts small files first, so that a huge augment does not delay a small
	// one. It is coarse, so that files of similar size share batches.
	sizeClass int
	// rank shuffles the tasks of a size class, so that the head of the queue has the same mix of sources as all of them.
	rank uint32
	// isHedge means that the extent's copies are slow. It comes before first copies, because they occupy windows meanwhile.
	isHedge bool
}

func (t task) asHedge() task {
	t.isHedge = true
	return t
}

func newTask(extent *extentState, level priority) task {
	sizeClass := bits.Len64(uint64(extent.content.Size) >> 20)
	if extent.isRemoved || extent.content.IsPending() {
		sizeClass += trashSizeClass
	}
	next := task{ExtentID: extent.ExtentID, priority: level, sizeClass: sizeClass}
	if level.isRepair() && extent.content.Size >= minShuffledSize {
		next.rank = uint32(rand.NewPCG(uint64(extent.Content), uint64(extent.Offset/minShuffledSize)).Uint64())
	}
	return next
}

func compareTasks(a, b task) int {
	if a.priority == b.priority && a.isHedge != b.isHedge {
		if a.isHedge {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.sizeClass, b.sizeClass), cmp.Compare(a.rank, b.rank),
		cmp.Compare(a.Content, b.Content), cmp.Compare(a.Offset, b.Offset))
}

// taskQueue holds tasks, most urgent first.
type taskQueue struct {
	tasks   []task
	cursors [priorityCount]taskCursor
}

// addTasks merges tasks, which it sorts in place, into the queue.
func (q *taskQueue) addTasks(tasks []task) {
	slices.SortFunc(tasks, compareTasks)
	oldIndex := len(q.tasks) - 1
	q.tasks = append(q.tasks, tasks...)
	for newIndex := len(tasks) - 1; newIndex >= 0; {
		if destination := &q.tasks[oldIndex+newIndex+1]; oldIndex >= 0 && compareTasks(q.tasks[oldIndex], tasks[newIndex]) > 0 {
			*destination, oldIndex = q.tasks[oldIndex], oldIndex-1
		} else {
			*destination, newIndex = tasks[newIndex], newIndex-1
		}
	}
	q.tasks = slices.Compact(q.tasks)
	q.tasks = q.tasks[:min(len(q.tasks), maxQueuedTasks)]
}

// offerTasks passes tasks to accept in order, and removes those for which it returns true.
func (q *taskQueue) offerTasks(accept func(task) bool) {
	var deferredCounts [priorityCount]int
	now := time.Now()
	for level := range q.cursors {
		q.cursors[level].beginPass(now)
	}
	q.tasks = slices.DeleteFunc(q.tasks, func(next task) bool {
		if deferredCounts[next.priority] >= maxDeferredTasks {
			return q.cursors[next.priority].offerTask(next, accept, now)
		}
		isAccepted := accept(next)
		if !isAccepted {
			deferredCounts[next.priority]++
		}
		return isAccepted
	})
}

// taskCursor selects a second range of one priority's tasks, so that those which wait for one site's link do not
// hide those for other sites. It moves on with each pass, unless its range has recently had work that could start.
type taskCursor struct {
	start         task // zero for a pass that only finds the end of the head
	acceptedAt    time.Time
	deferredCount int  // in this pass
	end           task // the first that this pass did not reach, or zero
}

func (c *taskCursor) beginPass(now time.Time) {
	if now.Sub(c.acceptedAt) > averagingTime {
		c.start = c.end
	}
	c.deferredCount, c.end = 0, task{}
}

func (c *taskCursor) offerTask(next task, accept func(task) bool, now time.Time) (isAccepted bool) {
	switch {
	case c.start == task{} || c.deferredCount == maxDeferredTasks:
		c.end = cmp.Or(c.end, next)
	case compareTasks(next, c.start) < 0:
	case accept(next):
		c.acceptedAt, isAccepted = now, true
	default:
		c.deferredCount++
	}
	return isAccepted
}
