package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader applies an entry only after its own sync. If that is slow, so is every change, and repair in
// a full pool needs many in turn. The followers commit entries without it, which shows that their disks are not as slow.
const (
	// A sync or a commit is slow if it takes slowSyncTicks.
	slowSyncTicks = 10
	// A leader resigns once its log alone has been that far behind for maxSlowLogTicks. slowTickWeight other ticks cancel one of those.
	maxSlowLogTicks, slowTickWeight = 70, 2
)

// slowLogDetector compares the leader's syncs with those of a quorum.
type slowLogDetector struct {
	// history has the indexes of each of the last slowSyncTicks ticks.
	history       [slowSyncTicks]logIndexes
	slowTickCount int
}

// logIndexes are the last entries that the leader has sent to any member, has committed and has synced.
type logIndexes struct{ sent, committed, synced uint64 }

// recordTick must be called once for each tick. It reports whether the local log alone has been slow for maxSlowLogTicks.
func (d *slowLogDetector) recordTick(tick int, current logIndexes) bool {
	earlier := &d.history[tick%slowSyncTicks]
	switch {
	case current.committed < earlier.sent:
		d.slowTickCount = 0
	case current.synced < earlier.committed:
		d.slowTickCount += slowTickWeight
	default:
		d.slowTickCount = max(0, d.slowTickCount-1)
	}
	*earlier = current
	return d.slowTickCount >= maxSlowLogTicks*slowTickWeight
}

func (l *eventLoop) readLogIndexes() logIndexes {
	indexes := logIndexes{committed: l.raft.BasicStatus().GetCommit()}
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == l.selfID {
			indexes.synced = progress.Match
		} else {
			indexes.sent = max(indexes.sent, progress.Next-1)
		}
	})
	return indexes
}

// resignIfLogIsSlow resigns for that reason in one term for each repair window.
// A manager that leads again so soon was chosen for another reason, such as the depots that it connects to.
func (l *eventLoop) resignIfLogIsSlow() {
	isSlow := l.leader.slowLog.recordTick(l.tick, l.readLogIndexes())
	if !isSlow || l.tick < l.leader.transferExpiryTick || l.tick < l.nextSlowLogTick && !l.leader.hasResignedForSlowLog {
		return
	}
	if l.transferToUnimpaired("local syncs are slower than those of a quorum") {
		l.nextSlowLogTick = l.tick + int(l.config.GetPolicy().RepairWindow/tickInterval)
		l.leader.slowLog, l.leader.hasResignedForSlowLog = slowLogDetector{}, true
	}
}
