package fetch

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/suvela/depotfs/internal/base/wait"
)

// jobQueue orders the jobs that wait for a stream by age, so that ranges finish in the order in which they were requested.
type jobQueue struct {
	jobCount atomic.Uint64
	// mutex guards waiting, and is required by all methods. It is held while a job starts attempts, so
	// that jobs which wake together do not all pass the rate and stream limits before one is counted.
	mutex   sync.Mutex
	waiting []*job
}

func (q *jobQueue) setWaiting(j *job, isWaiting bool) {
	index, isListed := slices.BinarySearchFunc(q.waiting, j, func(a, b *job) int { return cmp.Compare(a.number, b.number) })
	if isWaiting && !isListed {
		q.waiting = slices.Insert(q.waiting, index, j)
	} else if isListed && !isWaiting {
		q.waiting = slices.Delete(q.waiting, index, index+1)
	}
}

// isNext reports whether no older job than j is waiting.
func (q *jobQueue) isNext(j *job) bool { return len(q.waiting) == 0 || j.number <= q.waiting[0].number }

func (q *jobQueue) wakeFirstOtherThan(j *job) {
	if len(q.waiting) > 0 && q.waiting[0] != j {
		wait.Notify(q.waiting[0].streamFreed)
	}
}
