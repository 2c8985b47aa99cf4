// Package pacing protects the latency of users' requests from bulk work. It prices commands, queues them fairly
// among users, and spaces out and shrinks the batches of long operations. It is no part of the state machine.
package pacing

import (
	"cmp"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A request also waits for the commands that are already in the log, which no queue can prevent. So while a user is active, the
// managers' background commands are spaced out as one series, which protects the median latency, and their batches shrink to a
// part of the time of a read, which protects the tail. A user's series of bulk commands is only spaced out.
const (
	// bulkTimeFactor gives a series a third of the time, so that most requests find none of its commands ahead of them.
	bulkTimeFactor = 3
	// fullBatchTime is about how long a background command of full size takes to apply.
	fullBatchTime = 16 * time.Millisecond
	// maxBatchDivisor keeps the fixed cost of a command below that of its batch.
	maxBatchDivisor = 12
	// loneUserDivisor lets a user who is alone have a longer backlog, which keeps a distant log busy.
	loneUserDivisor = 3
	// activityWindow is how long a user counts as active after a request.
	activityWindow = 2 * time.Second
	ReportInterval = activityWindow / 4
	// MinSteadyCommands is the number of small batches in a ReportInterval from which their garbage delays requests.
	MinSteadyCommands = 20
)

type userActivity struct {
	user string
	time time.Time
}

// applyRate has sums over the recent bulk commands with one operation, in which older ones count less.
type applyRate struct{ nanoseconds, byteCount float64 }

// Pacer estimates the cost of bulk commands, and paces them while other users are active. A user who is alone
// gets the whole catalog, and so do several with bulk commands. It does no I/O, and is safe for concurrent use.
type Pacer struct {
	mutex sync.Mutex
	// recent has the last activity of the two users who were active last, the latest first.
	recent    [2]userActivity
	readTimes [2]time.Duration           // the last two, so that one stall does not count
	rates     map[reflect.Type]applyRate // by operation
	bulkUser  string                     // of the last command of a user that was scheduled
	// The earliest starts of that user's next command, and of the next background command.
	nextUserStart, nextBackgroundStart time.Time
	lastBackgroundTime                 time.Time
	// Since EndInterval: up to two users who have read at this manager, and the background commands that were shrunk.
	readers         []string
	smallBatchCount int
}

// recordActivity requires the mutex.
func (p *Pacer) recordActivity(user string, now time.Time) {
	if user == "" {
		return
	} else if p.recent[0].user != user {
		p.recent[1] = p.recent[0]
	}
	p.recent[0] = userActivity{user, now}
}

// isOtherUserActive requires the mutex.
func (p *Pacer) isOtherUserActive(user string, now time.Time) bool {
	return slices.ContainsFunc(p.recent[:], func(last userActivity) bool { return last.user != user && now.Sub(last.time) <= activityWindow })
}

// RecordRead notes that user has read at this manager.
func (p *Pacer) RecordRead(user string, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.recordActivity(user, now); user != "" && len(p.readers) < len(p.recent) && !slices.Contains(p.readers, user) {
		p.readers = append(p.readers, user)
	}
}

// EndInterval returns what has happened since its previous call.
func (p *Pacer) EndInterval(now time.Time) (readers []string, smallBatchCount int, hasBackgroundWork bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	readers, smallBatchCount, p.readers, p.smallBatchCount = p.readers, p.smallBatchCount, nil, 0
	return readers, smallBatchCount, now.Sub(p.lastBackgroundTime) <= activityWindow
}

// RecordReadTime notes the duration of a read barrier.
func (p *Pacer) RecordReadTime(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readTimes = [2]time.Duration{max(1, duration), cmp.Or(p.readTimes[0], max(1, duration))}
}

// RecordCommand notes a command from any manager, which was applied from start to end.
func (p *Pacer) RecordCommand(command *pb.Command, encodedSize int, start, end time.Time) {
	const decay = 0.75
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, user := range command.GetActiveUsers() {
		p.recordActivity(user, end)
	}
	if p.recordActivity(command.GetCaller().GetName(), end); IsBackgroundCommand(command) {
		if p.lastBackgroundTime = end; command.GetBatchDivisor() > 1 {
			p.smallBatchCount++
		}
	} else if !IsBulkCommand(command, encodedSize) {
		return
	}
	if p.rates == nil {
		p.rates = map[reflect.Type]applyRate{}
	}
	operation := reflect.TypeOf(command.GetOperation())
	rate := p.rates[operation]
	p.rates[operation] = applyRate{decay*rate.nanoseconds + float64(end.Sub(start)), decay*rate.byteCount + float64(encodedSize)}
}

// GetBatchDivisor returns the divisor with which a background command of owner, who may be "", takes about half the time of a read.
// So batches stay whole between distant managers, where a series of small ones would take hours.
func (p *Pacer) GetBatchDivisor(owner string, now time.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	readTime := min(p.readTimes[0], p.readTimes[1])
	if readTime == 0 || !p.isOtherUserActive(owner, now) {
		return 1
	}
	return int(min(maxBatchDivisor, 1+2*fullBatchTime/readTime))
}

// ScheduleCommand returns how long a bulk or background command must wait before it queues, and its cost.
func (p *Pacer) ScheduleCommand(command *pb.Command, encodedSize int, isBackground bool, now time.Time) (delay, cost time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	user, rate := GetQueueUser(command), p.rates[reflect.TypeOf(command.GetOperation())]
	applyTime := time.Duration(rate.nanoseconds * float64(encodedSize) / max(1, rate.byteCount))
	cost, nextStart := max(ComputeMinCost(encodedSize), applyTime), &p.nextBackgroundStart
	if !p.isOtherUserActive(user, now) {
		if cost < maxFlowBacklog { // a longer command outlasts a round of consensus by itself
			cost /= loneUserDivisor
		}
		return 0, cost
	} else if !isBackground {
		if applyTime, nextStart = cost, &p.nextUserStart; user != p.bulkUser {
			p.bulkUser, p.nextUserStart = user, now
		}
	}
	delay = min(max(0, nextStart.Sub(now)), activityWindow)
	// The limit keeps one slow command, as during a disk stall, from delaying its successors for long.
	*nextStart = now.Add(delay + min(maxBacklog, bulkTimeFactor*applyTime))
	return delay, cost
}
