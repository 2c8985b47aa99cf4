package catalog

import (
	"reflect"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// bulkTimeFactor gives bulk commands a third of the time, so that most requests find none ahead of them.
	bulkTimeFactor = 3
	// activityWindow is how long a user counts as active after a request.
	activityWindow = 2 * time.Second
	// maxBulkSpacing keeps one slow command, as during a disk stall, from delaying its successors for long.
	maxBulkSpacing = 500 * time.Millisecond
	// maxBulkDelay lets the catalog work at its full rate when many users have bulk commands waiting.
	maxBulkDelay = 2 * time.Second
)

// isBulkCommand reports whether a command is one batch of a long operation.
func isBulkCommand(command *pb.Command, encodedSize int) bool {
	switch operation := command.GetOperation().(type) {
	case *pb.Command_CollectEntries, *pb.Command_CollectGarbage, *pb.Command_ExpireFiles, *pb.Command_PurgeTrash,
		*pb.Command_EmptyTrash, *pb.Command_ChangePolicy, *pb.Command_ReassessExtents:
		return true
	case *pb.Command_ChangeAccess:
		return operation.ChangeAccess.GetRecursive()
	default:
		return encodedSize >= minBulkCommandBytes
	}
}

type userActivity struct {
	user string
	time time.Time
}

// bulkPacer spaces out one manager's bulk commands while other users are active. Commands are applied one at
// a time and every request waits for the earlier ones, so an unpaced series would delay each of those requests.
// A user who is alone gets the whole catalog. It does no I/O, and is safe for concurrent use.
type bulkPacer struct {
	mutex sync.Mutex
	// recent has the last activity of the two users who were active last, the latest first.
	recent        [2]userActivity
	applyDuration map[reflect.Type]time.Duration // of the last bulk command with each operation
	nextStart     time.Time
}

// recordRequest notes a read at this manager, or a command from any.
func (p *bulkPacer) recordRequest(user string, now time.Time) {
	if user == "" {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.recent[0].user != user {
		p.recent[1] = p.recent[0]
	}
	p.recent[0] = userActivity{user, now}
}

func (p *bulkPacer) recordBulkCommand(command *pb.Command, applyDuration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.applyDuration == nil {
		p.applyDuration = map[reflect.Type]time.Duration{}
	}
	p.applyDuration[reflect.TypeOf(command.GetOperation())] = applyDuration
}

// reserveStart returns how long a bulk command must wait before it is proposed.
func (p *bulkPacer) reserveStart(command *pb.Command, now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	other := p.recent[0]
	if other.user == command.GetCaller().GetName() {
		other = p.recent[1]
	}
	if now.Sub(other.time) > activityWindow {
		return 0
	}
	delay := min(max(0, p.nextStart.Sub(now)), maxBulkDelay)
	p.nextStart = now.Add(delay + min(maxBulkSpacing, bulkTimeFactor*p.applyDuration[reflect.TypeOf(command.GetOperation())]))
	return delay
}
