package catalog

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/wait"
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
	reportInterval = activityWindow / 4
	// minSteadyCommands is the number of small batches in a reportInterval from which their garbage delays requests.
	minSteadyCommands = 20
)

type unpacedKey struct{}

// WithoutPacing returns a context whose commands are not background work, and whose reads slow none down.
// It is for repair, and for a user who only waits for background work.
func WithoutPacing(ctx context.Context) context.Context {
	return context.WithValue(ctx, unpacedKey{}, true)
}

func isPaced(ctx context.Context) bool { return ctx.Value(unpacedKey{}) == nil }

// isBackgroundCommand reports whether a command is one batch of the managers' own work.
func isBackgroundCommand(command *pb.Command) bool {
	return command.GetCaller() == nil && (isBulkCommand(command, 0) || command.GetAddReplicas() != nil || command.GetRemoveReplicas() != nil)
}

// shrinkBatch returns the part of fullSize that the current command may process.
func (r *reader) shrinkBatch(fullSize int) int { return max(1, fullSize/max(1, r.batchDivisor)) }

// ShrinkBatch returns how many items the next background command should list, instead of fullSize.
func (c *Catalog) ShrinkBatch(ctx context.Context, fullSize int) int {
	if !isPaced(ctx) {
		return fullSize
	}
	return max(1, fullSize/c.store.pacer.getBatchDivisor("", time.Now()))
}

// ProposeInBatches commits items in order, in background commands of at most fullSize. After an error it returns those of the
// failed command and the later ones.
func ProposeInBatches[T any](ctx context.Context, c *Catalog, items []T, fullSize int, newCommand func([]T) *pb.Command) ([]T, error) {
	for len(items) > 0 {
		count := min(len(items), c.ShrinkBatch(ctx, fullSize))
		if _, err := c.Propose(ctx, newCommand(items[:count])); err != nil {
			return items, err
		}
		items = items[count:]
	}
	return nil, nil
}

// RunPacer measures the time of a read, until ctx ends. While there is background work, it also tells
// the leader of the users who read at this manager, since their requests reach no other.
func (c *Catalog) RunPacer(ctx context.Context) {
	for wait.Sleep(ctx, reportInterval) == nil {
		start := time.Now()
		readers, smallBatchCount, hasWork := c.store.pacer.endInterval(start)
		budget.AllowFullGarbage(smallBatchCount >= minSteadyCommands)
		if (hasWork || c.IsLeader()) && c.log.ReadBarrier(ctx) == nil { // a follower may lead next
			c.store.pacer.recordReadTime(time.Since(start))
		}
		if hasWork && len(readers) > 0 && !c.IsLeader() {
			command := &pb.Command{ActiveUsers: readers, Operation: &pb.Command_RecordReads{RecordReads: &pb.RecordReadsCommand{}}}
			_, _ = c.Propose(ctx, command) // a user who is still active is in the next one
		}
	}
}

type userActivity struct {
	user string
	time time.Time
}

// applyRate has sums over the recent bulk commands with one operation, in which older ones count less.
type applyRate struct{ nanoseconds, byteCount float64 }

// bulkPacer estimates the cost of bulk commands, and paces them while other users are active. A user who is alone
// gets the whole catalog, and so do several with bulk commands. It does no I/O, and is safe for concurrent use.
type bulkPacer struct {
	mutex sync.Mutex
	// recent has the last activity of the two users who were active last, the latest first.
	recent    [2]userActivity
	readTimes [2]time.Duration           // the last two, so that one stall does not count
	rates     map[reflect.Type]applyRate // by operation
	bulkUser  string                     // of the last command of a user that was scheduled
	// The earliest starts of that user's next command, and of the next background command.
	nextUserStart, nextBackgroundStart time.Time
	lastBackgroundTime                 time.Time
	// Since endInterval: up to two users who have read at this manager, and the background commands that were shrunk.
	readers         []string
	smallBatchCount int
}

// recordActivity requires the mutex.
func (p *bulkPacer) recordActivity(user string, now time.Time) {
	if user == "" {
		return
	} else if p.recent[0].user != user {
		p.recent[1] = p.recent[0]
	}
	p.recent[0] = userActivity{user, now}
}

// isOtherUserActive requires the mutex.
func (p *bulkPacer) isOtherUserActive(user string, now time.Time) bool {
	return slices.ContainsFunc(p.recent[:], func(last userActivity) bool { return last.user != user && now.Sub(last.time) <= activityWindow })
}

func (p *bulkPacer) recordRead(user string, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.recordActivity(user, now); user != "" && len(p.readers) < len(p.recent) && !slices.Contains(p.readers, user) {
		p.readers = append(p.readers, user)
	}
}

func (p *bulkPacer) endInterval(now time.Time) (readers []string, smallBatchCount int, hasBackgroundWork bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	readers, smallBatchCount, p.readers, p.smallBatchCount = p.readers, p.smallBatchCount, nil, 0
	return readers, smallBatchCount, now.Sub(p.lastBackgroundTime) <= activityWindow
}

func (p *bulkPacer) recordReadTime(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readTimes = [2]time.Duration{max(1, duration), cmp.Or(p.readTimes[0], max(1, duration))}
}

// recordCommand notes a command from any manager, which was applied from start to end.
func (p *bulkPacer) recordCommand(command *pb.Command, encodedSize int, start, end time.Time) {
	const decay = 0.75
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, user := range command.GetActiveUsers() {
		p.recordActivity(user, end)
	}
	if p.recordActivity(command.GetCaller().GetName(), end); isBackgroundCommand(command) {
		if p.lastBackgroundTime = end; command.GetBatchDivisor() > 1 {
			p.smallBatchCount++
		}
	} else if !isBulkCommand(command, encodedSize) {
		return
	}
	if p.rates == nil {
		p.rates = map[reflect.Type]applyRate{}
	}
	operation := reflect.TypeOf(command.GetOperation())
	rate := p.rates[operation]
	p.rates[operation] = applyRate{decay*rate.nanoseconds + float64(end.Sub(start)), decay*rate.byteCount + float64(encodedSize)}
}

// getBatchDivisor returns the divisor with which a background command of owner, who may be "", takes about half the time of a read.
// So batches stay whole between distant managers, where a series of small ones would take hours.
func (p *bulkPacer) getBatchDivisor(owner string, now time.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	readTime := min(p.readTimes[0], p.readTimes[1])
	if readTime == 0 || !p.isOtherUserActive(owner, now) {
		return 1
	}
	return int(min(maxBatchDivisor, 1+2*fullBatchTime/readTime))
}

// scheduleCommand returns how long a bulk or background command must wait before it queues, and its cost.
func (p *bulkPacer) scheduleCommand(command *pb.Command, encodedSize int, isBackground bool, now time.Time) (delay, cost time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	user, rate := getQueueUser(command), p.rates[reflect.TypeOf(command.GetOperation())]
	applyTime := time.Duration(rate.nanoseconds * float64(encodedSize) / max(1, rate.byteCount))
	cost, nextStart := max(computeMinCost(encodedSize), applyTime), &p.nextBackgroundStart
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
