package directory

import (
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// heartbeat is a validated HeartbeatRequest.
type heartbeat struct {
	depot       exnode.Depot
	nodeName    string
	status      Status
	incarnation uint64
	uptime      time.Duration
	// direct is the request itself, unless another manager has relayed it.
	direct *pb.HeartbeatRequest
}

// recordHeartbeat returns the heartbeat's number and the time until the next is due. A heartbeat that
// a later one has overtaken, as on a connection from before a partition, is ignored and has number zero.
func (d *Directory) recordHeartbeat(beat heartbeat) (number uint64, interval time.Duration, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record := d.ensureRecord(beat.depot.ID)
	if record.incarnation == beat.incarnation && beat.uptime < record.uptime {
		return 0, d.getHeartbeatInterval(), nil
	}
	// Two processes with one ID would each be renewed, and asked for the other's replicas, in turn.
	if record.Online && record.Address != beat.depot.Address && d.runningTime-record.heartbeatAt <= d.getSilenceTimeout() {
		return 0, 0, fmt.Errorf("depot %s is already online at %s; if this data directory is a copy, empty it", beat.depot.ID, record.Address)
	}
	if (!record.Online && record.getBlocker() == "") || record.Depot != beat.depot || record.MaxLease != beat.status.MaxLease {
		wait.Notify(d.arrivals)
	}
	record.Depot, record.NodeName, record.Status, record.heardAt = beat.depot, beat.nodeName, beat.status, d.runningTime
	record.heartbeatCount++
	if beat.direct != nil {
		record.directBeat, record.directBeatAt = beat.direct, d.runningTime
	}
	record.isHeartbeatLate = record.incarnation == beat.incarnation && d.runningTime-record.heartbeatAt > d.getSilenceTimeout()
	record.heartbeatAt, record.uptime = d.runningTime, beat.uptime
	if record.incarnation != beat.incarnation {
		record.incarnation, record.StartedAt = beat.incarnation, time.Now().Add(-beat.uptime)
	}
	record.LastHealthyAt = time.Time{}
	if record.getBlocker() == "" {
		record.LastHealthyAt = time.Now()
		d.markOnline(beat.depot.ID)
	}
	return record.heartbeatCount, d.getHeartbeatInterval(), nil
}

// recordDisconnect marks a depot offline, unless a later heartbeat has arrived
// on another connection, or this one was so late that a live depot would have closed it too.
func (d *Directory) recordDisconnect(id exnode.DepotID, heartbeatNumber uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record := d.records[id]; record.heartbeatCount == heartbeatNumber && !record.isHeartbeatLate {
		record.directBeat = nil
		d.markOffline(id, "the heartbeat connection closed")
	}
}

// GetHeartbeatInterval returns how often each depot reports its status.
func (d *Directory) GetHeartbeatInterval() time.Duration {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.getHeartbeatInterval()
}

func (d *Directory) getHeartbeatInterval() time.Duration {
	return min(max(time.Duration(len(d.records))*intervalPerDepot, minHeartbeatInterval), maxHeartbeatInterval)
}

func (d *Directory) getSilenceTimeout() time.Duration {
	return d.getHeartbeatInterval()*5/4 + heartbeatGracePeriod
}
