// Package diskqueue schedules the bulk I/O of one disk.
//
// Requests read and write only the page cache. Bytes move between that and the disk in turns, which never wait for the
// network. A turn prefetches or writes back up to 16 MiB. A slow disk is given one turn at a time, in steps, and has
// only a few milliseconds of steps outstanding. So it streams, and small reads and syncs, which take no turn, get in
// between two steps. journal/disk-queue.md has the measurements.
package diskqueue

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/internal/base/fairqueue"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/disk"
)

const (
	// A small request of ClassUser has at most maxSmallBytes. Such requests take no turn, up to
	// expressShare of the disk's time, or expressBurst of them at once.
	maxSmallBytes              = 256 << 10
	expressShare, expressBurst = 0.25, 20
	// A user's write of up to maxShortWriteBytes passes the long ones. No other depot can pull a batch of small files before it is synced.
	maxShortWriteBytes = 1<<20 + maxTailBytes
	// maxTurnsInSequence is how many turns a request takes before it yields to the other users of its class.
	maxTurnsInSequence = 4
	// A slow disk serves the turns of slowRequestCount requests of a class, so that one is waiting when another's turn ends.
	slowRequestCount = 2
	// fastRequestCount saturates any disk.
	fastRequestCount = 256
	// maxStepTime ends the admission of I/O that still runs, so that one unreadable sector does not block the others.
	maxStepTime = 5 * time.Second
	// ReportInterval is the period of Requester.OnWait.
	ReportInterval = 200 * time.Millisecond
)

// Class selects a share of a busy disk. Each class gets all of an idle one.
type Class int

// These are the classes.
const (
	ClassUser       Class = iota
	ClassUrgent           // repair that is late, or is for a last replica
	ClassBackground       // other repair, rebalancing and compaction
	ClassIdle             // the periodic audit, and writes of the site cache
	classSmall
	classCount
)

// weights are the shares of the classes while all of them wait.
var weights = [classCount]int64{ClassUser: 32, ClassUrgent: 96, ClassBackground: 8, ClassIdle: 1, classSmall: 32}

// Requester says for whom the disk works. The zero value is an anonymous user who cannot cancel.
type Requester struct {
	Context context.Context
	Class   Class
	// User shares the class equally with the other users. Its reads and its writes count separately.
	User string
	// OnWait, if set, is called on another goroutine in each ReportInterval of a request, unless the disk or one of its steps is blocked.
	OnWait func(elapsed time.Duration)
	// OnStep, if set, is called at the start of each step, and its result at the end.
	OnStep func() (finish func())
}

type flowKey struct {
	user    string
	isWrite bool
}

// Queue is safe for concurrent use. The limit on a depot's requests bounds its waiters.
type Queue struct {
	fileSystem disk.FileSystem
	// A request is admitted among the users of its class, each of its turns among the classes, and each step to the window.
	users   [classCount]*fairqueue.Queue[flowKey]
	classes *fairqueue.Queue[Class]
	window  *fairqueue.Queue[struct{}]

	expressLimit, sampleLimit *rate.Limiter
	isSlow                    atomic.Bool
	prefetches                sync.Map // of *sharedPrefetch, by prefetchKey
	express                   expressSet
	meter                     meter
	device                    deviceMeter
	utilization               utilization
	backlogBytes              atomic.Int64
}

// New returns the queue for the disk of fileSystem.
func New(fileSystem disk.FileSystem) *Queue {
	limits := fairqueue.Limits{Capacity: 1, FlowCapacity: math.MaxInt64, WaiterCount: math.MaxInt}
	q := &Queue{
		fileSystem: fileSystem, classes: fairqueue.New[Class](limits), window: fairqueue.New[struct{}](limits),
		expressLimit: rate.NewLimiter(1, expressBurst), sampleLimit: rate.NewLimiter(sampleRate, sampleTokens),
	}
	for class := range q.users {
		q.users[class] = fairqueue.New[flowKey](limits)
	}
	q.updateLimits()
	return q
}

func (q *Queue) updateLimits() {
	turnCount, requestCount := int64(fastRequestCount), int64(fastRequestCount)
	if q.isSlow.Store(!q.device.isFast() && q.meter.getCostRate() < minFastRate); q.IsSlow() {
		turnCount, requestCount = 1, slowRequestCount
	}
	q.expressLimit.SetLimit(rate.Limit(expressShare * q.meter.getCostRate() / seekCost))
	q.window.SetCapacity(q.meter.getWindow())
	q.classes.SetCapacity(turnCount)
	for _, users := range q.users {
		users.SetCapacity(requestCount)
	}
}

// Load is a snapshot of a queue.
type Load struct {
	BacklogBytes   int64   // of the requests that wait or run
	BytesPerSecond float64 // while the disk was busy; zero before the first step has ended
	Utilization    float64 // the recent share of the time with requests other than those of ClassIdle
	IsSlow         bool    // see [Queue.IsSlow]
	IsAdvancing    bool    // false while steps run and none has ended for stallTimeout
}

// GetLoad returns the current load.
func (q *Queue) GetLoad() Load {
	return Load{
		BacklogBytes: q.backlogBytes.Load(), BytesPerSecond: q.meter.getByteRate(), Utilization: q.utilization.addRequests(0),
		IsSlow: q.IsSlow(), IsAdvancing: q.meter.isAdvancing(),
	}
}

// IsSlow reports whether the disk has the measured rate of a hard disk, so that each seek and sync matters.
func (q *Queue) IsSlow() bool { return q.isSlow.Load() }

// IsIdle reports whether no request waits or runs.
func (q *Queue) IsIdle() bool { return q.backlogBytes.Load() == 0 }

// WriteBack waits until the disk has a range of file. The caller must keep an error of the disk, which a sync does not repeat.
func (q *Queue) WriteBack(requester Requester, file disk.File, offset, length int64) error {
	w := newWaiter(requester)
	defer q.reportWait(w)()
	return q.runRequest(w, true, []Range{{Offset: offset, Length: length}}, func(step Range) func() error {
		file.StartWriteback(step.Offset, step.Length)
		return func() error { return file.WriteBack(step.Offset, step.Length) }
	})
}

// waiter is one call of Prefetch or WriteBack.
type waiter struct {
	Requester
	// awaitedSteps measures the steps of the request that the call waits for. One of them can block while the disk serves others.
	awaitedSteps atomic.Pointer[meter]
}

func newWaiter(requester Requester) *waiter {
	w := &waiter{Requester: requester}
	w.Context = cmp.Or(w.Context, context.Background())
	w.awaitedSteps.Store(&meter{})
	return w
}

func (q *Queue) reportWait(w *waiter) (stop func()) {
	if w.OnWait == nil {
		return func() {}
	}
	startedAt := time.Now()
	return wait.RunPeriodically(ReportInterval, func() {
		if q.meter.isAdvancing() && !w.awaitedSteps.Load().isOvertaken(q.meter.getNewestEndedStart()) {
			w.OnWait(time.Since(startedAt))
		}
	})
}

// EstimateReadTime returns how long the disk needs for byteCount consecutive bytes at present, without the wait for a turn.
func (q *Queue) EstimateReadTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / q.meter.getCostRate() * float64(time.Second))
}
