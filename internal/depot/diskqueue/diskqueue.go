// Package diskqueue schedules the bulk I/O of one disk.
//
// Requests read and write only the page cache. Bytes move between that and the disk in turns: a turn prefetches or
// writes back up to 16 MiB, and never waits for the network. The running turns are limited to what the disk completes in
// targetLatency at its measured rate. That is about two on a hard disk, and more than an SSD needs. Syncs and
// metadata take no turn, so they wait for the running turns at most. journal/disk-queue.md has the measurements.
package diskqueue

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/fairqueue"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/disk"
)

const (
	// seekCost is the cost of reaching a range, where a byte costs 1. It is 10 ms of a hard disk.
	seekCost = 2 << 20
	// maxSmallBytes is the size of the largest request of ClassUser that is scheduled as classSmall.
	maxSmallBytes = 256 << 10
	// maxTurnsInSequence is how many turns a request takes before it yields to the other users of its class.
	maxTurnsInSequence = 4
	// maxTurnTime ends the admission of a turn that still runs, so that one unreadable sector does not block the others.
	maxTurnTime = 5 * time.Second
	// ReportInterval is the period of Requester.OnWait.
	ReportInterval = 200 * time.Millisecond
)

// Class selects a share of a busy disk. Each class gets all of an idle one.
type Class int

// These are the classes.
const (
	ClassUser         Class = iota
	ClassUrgent             // repair that is late, or is for a last replica
	ClassBackground         // other repair, rebalancing and compaction
	ClassVerification       // verification that a caller waits for
	ClassIdle               // the periodic audit, and writes of the site cache
	classSmall
	classCount
)

// weights are the shares of the classes while all of them wait.
var weights = [classCount]int64{ClassUser: 32, ClassUrgent: 96, ClassBackground: 8, ClassVerification: 4, ClassIdle: 1, classSmall: 32}

// Requester says for whom the disk works. The zero value is an anonymous user who cannot cancel.
type Requester struct {
	Context context.Context
	Class   Class
	// User shares the class equally with the other users. Its reads and its writes count separately.
	User string
	// OnWait, if set, is called on another goroutine in each ReportInterval of a request, while the disk is advancing.
	OnWait func(elapsed time.Duration)
	// OnTurn, if set, is called at the start of each turn, and its result at the end.
	OnTurn func() (finish func())
}

type flowKey struct {
	user    string
	isWrite bool
}

// Queue is safe for concurrent use. A request has one waiter in it at a time, so the limit on a depot's requests bounds it.
type Queue struct {
	fileSystem disk.FileSystem
	// A request is first admitted among the users of its class, and then each of its turns among the classes.
	users        [classCount]*fairqueue.Queue[flowKey]
	classes      *fairqueue.Queue[Class]
	meter        meter
	backlogBytes atomic.Int64
}

// New returns the queue for the disk of fileSystem.
func New(fileSystem disk.FileSystem) *Queue {
	limits := fairqueue.Limits{Capacity: 1, FlowCapacity: math.MaxInt64, WaiterCount: math.MaxInt}
	q := &Queue{fileSystem: fileSystem, classes: fairqueue.New[Class](limits)}
	for class := range q.users {
		q.users[class] = fairqueue.New[flowKey](limits)
	}
	q.updateCapacity()
	return q
}

// updateCapacity admits twice as many requests as turns, so that a class with a backlog always has a turn waiting.
func (q *Queue) updateCapacity() {
	capacity := q.meter.getCapacity()
	q.classes.SetCapacity(capacity)
	for _, users := range q.users {
		users.SetCapacity(2 * capacity)
	}
}

// Load is a snapshot of a queue.
type Load struct {
	BacklogBytes   int64   // of the turns that wait or run
	BytesPerSecond float64 // while a turn was running; zero before the first has ended
	IsSlow         bool    // see [Queue.IsSlow]
	IsAdvancing    bool    // false while turns run and none has ended for stallTimeout
}

// GetLoad returns the current load.
func (q *Queue) GetLoad() Load {
	return Load{BacklogBytes: q.backlogBytes.Load(), BytesPerSecond: q.meter.getByteRate(), IsSlow: q.IsSlow(), IsAdvancing: q.meter.isAdvancing()}
}

// IsSlow reports whether the disk has the measured rate of a hard disk, so that each seek and sync matters.
func (q *Queue) IsSlow() bool { return q.meter.getCostRate() < minFastRate }

// turn is the ranges that are submitted to the disk together.
type turn []Range

func (t turn) countBytes() (byteCount int64) {
	for _, part := range t {
		byteCount += part.Length
	}
	return byteCount
}

func (t turn) computeCost() int64 { return t.countBytes() + int64(len(t))*seekCost }

// planTurns divides ranges into turns that cost about as much as one range of turnBytes.
func planTurns(ranges []Range, turnBytes int64) (turns []turn) {
	for _, rest := range ranges {
		for rest.Length > 0 {
			part := rest
			if part.Length > turnBytes+maxSmallBytes { // an extent's block hashes are not worth another turn
				part.Length = turnBytes
			}
			if last := len(turns) - 1; last >= 0 && turns[last].computeCost()+part.Length <= turnBytes {
				turns[last] = append(turns[last], part)
			} else {
				turns = append(turns, turn{part})
			}
			rest.Offset, rest.Length = rest.Offset+part.Length, rest.Length-part.Length
		}
	}
	return turns
}

// turnFunc does the I/O of a turn, and returns the part of it that needed the disk.
type turnFunc func(turn) (turn, error)

// runRequest returns the first error of run, or that of the requester's context.
func (q *Queue) runRequest(requester Requester, isWrite bool, ranges []Range, run turnFunc) error {
	remainingBytes := turn(ranges).countBytes()
	q.backlogBytes.Add(remainingBytes)
	defer func() { q.backlogBytes.Add(-remainingBytes) }()
	if requester.Class == ClassUser && remainingBytes <= maxSmallBytes && len(ranges) <= 2 { // blocks and their hashes
		requester.Class = classSmall
	}
	requester.Context = cmp.Or(requester.Context, context.Background())
	users, key := q.users[requester.Class], flowKey{requester.User, isWrite}
	for turns := range slices.Chunk(planTurns(ranges, q.meter.getTurnBytes()), maxTurnsInSequence) {
		release, err := users.AcquireWithCharge(requester.Context, key, turns[0].computeCost(), slices.Concat(turns...).computeCost())
		if err != nil {
			return err
		}
		release = sync.OnceFunc(release)
		for index := 0; index < len(turns) && err == nil; index++ {
			err = q.runTurn(requester, turns[index], run, release)
			remainingBytes -= turns[index].countBytes()
			q.backlogBytes.Add(-turns[index].countBytes())
		}
		if release(); err != nil {
			return err
		}
	}
	return nil
}

// runTurn calls onTimeout if the turn runs for maxTurnTime.
func (q *Queue) runTurn(requester Requester, planned turn, run turnFunc, onTimeout func()) error {
	cost := planned.computeCost()
	release, err := q.classes.AcquireWithCharge(requester.Context, requester.Class, cost, cost/weights[requester.Class])
	if err != nil {
		return err
	}
	release = sync.OnceFunc(release)
	defer release()
	defer time.AfterFunc(maxTurnTime, func() {
		release()
		onTimeout()
	}).Stop()
	if requester.OnTurn != nil {
		defer requester.OnTurn()()
	}
	q.meter.recordStart()
	completed, err := run(planned)
	q.meter.recordEnd(completed)
	q.updateCapacity()
	return err
}

func (q *Queue) reportWait(requester Requester) (stop func()) {
	if requester.OnWait == nil {
		return func() {}
	}
	startedAt := time.Now()
	return wait.RunPeriodically(ReportInterval, func() {
		if q.meter.isAdvancing() {
			requester.OnWait(time.Since(startedAt))
		}
	})
}

// WriteBack waits until the disk has a range of file. The caller must keep an error of the disk, which a sync does not repeat.
func (q *Queue) WriteBack(requester Requester, file disk.File, offset, length int64) error {
	defer q.reportWait(requester)()
	return q.runRequest(requester, true, []Range{{Offset: offset, Length: length}}, func(planned turn) (turn, error) {
		return planned, file.WriteBack(planned[0].Offset, planned.countBytes())
	})
}
