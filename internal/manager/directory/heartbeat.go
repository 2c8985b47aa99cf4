package directory

import (
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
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
	direct         *pb.HeartbeatRequest
	isReplyDelayed bool // the reply waits until the next heartbeat is due
}

// receipt says what to do with the request of a heartbeat.
type receipt struct {
	number     uint64
	replyDelay time.Duration
	// A connection that closes before exitDeadline shows that the depot has exited. Later, a live one may have timed out.
	exitDeadline time.Time
}

// recordHeartbeat ignores a heartbeat that a later one has overtaken, as on a connection from before a partition.
func (d *Directory) recordHeartbeat(beat heartbeat) (receipt, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record := d.ensureRecord(beat.depot.ID)
	var result receipt
	if beat.isReplyDelayed {
		result.replyDelay = computeReplyDelay(beat.depot.ID, d.heartbeatInterval, clock.Wall())
	}
	if record.incarnation == beat.incarnation && beat.uptime < record.uptime {
		if record.isRelayed && beat.direct != nil { // its status is outdated, but the connection works
			record.isRelayed = false
			d.recordDirectHeartbeat(record, beat, result.replyDelay)
		}
		return result, nil
	}
	// Two processes with one ID would each be renewed, and asked for the other's replicas, in turn.
	if (record.Online || d.isHeard(record) && !record.blockers[BlockerPortClosed]) && record.Address != beat.depot.Address && d.listeningTime-record.heartbeatAt <= d.getSilenceTimeout() {
		return result, fmt.Errorf("depot %s is already online at %s; if this data directory is a copy, empty it", beat.depot.ID, record.Address)
	}
	if (!record.Online && record.describeBlocker() == "") || record.Depot != beat.depot || record.MaxLease != beat.status.MaxLease {
		wait.Notify(d.arrivals)
	}
	if seconds := (beat.uptime - record.uptime).Seconds(); record.incarnation == beat.incarnation && seconds > 0 {
		record.InboundRate = int64(float64(beat.status.InboundBytes-record.InboundBytes) / seconds)
		record.OutboundRate = int64(float64(beat.status.OutboundBytes-record.OutboundBytes) / seconds)
		record.MeanOutboundRate += (record.OutboundRate - record.MeanOutboundRate) / meanRateHeartbeats
		record.PeakOutboundRate = max(record.PeakOutboundRate, record.OutboundRate)
	}
	if record.Epoch == beat.status.Epoch && record.EpochHeardAt.Before(beat.status.EpochHeardAt) {
		beat.status.EpochHeardAt = record.EpochHeardAt // a restart of the depot must not prolong repair's wait for adoption
	}
	record.Depot, record.NodeName, record.Status, record.heardAt = beat.depot, beat.nodeName, beat.status, d.listeningTime
	record.HeartbeatCount++
	result.number, record.isRelayed = record.HeartbeatCount, beat.direct == nil
	if !record.isRelayed {
		result.exitDeadline = d.recordDirectHeartbeat(record, beat, result.replyDelay).Add(d.heartbeatInterval + heartbeatGracePeriod/2)
	}
	record.heartbeatAt, record.receivedAt, record.uptime = d.listeningTime, time.Now(), beat.uptime
	if record.incarnation != beat.incarnation {
		record.incarnation, record.StartedAt = beat.incarnation, time.Now().Add(-beat.uptime)
		record.MeanOutboundRate, record.PeakOutboundRate, record.LacksFill = 0, 0, false
	}
	if record.LacksFill {
		record.FreeBytes, record.DeficitBytes = 0, record.UsedBytes
	}
	record.LastHealthyAt = time.Time{}
	if record.describeBlocker() == "" {
		record.LastHealthyAt = time.Now()
		d.markOnline(beat.depot.ID)
	} else if record.HasStalledRead || record.IsMostlyStopped {
		d.markOffline(beat.depot.ID, record.describeBlocker())
	}
	d.shareDiskSpace(record)
	return result, nil
}

// recordDirectHeartbeat measures the heartbeat's delay, and returns the earliest time at which it was sent.
func (d *Directory) recordDirectHeartbeat(record *record, beat heartbeat, replyDelay time.Duration) (sentAt time.Time) {
	now := time.Now()
	var delay time.Duration
	if record.incarnation == beat.incarnation && record.directBeat != nil {
		delay = max(0, now.Sub(record.repliedAt))
	}
	if d.listeningTime-record.directBeatAt <= d.getSilenceTimeout() && !beat.status.IsMostlyStopped { // a longer silence was an outage
		d.recordDelay(delay)
	}
	record.directBeat, record.directBeatAt, record.repliedAt = beat.direct, d.listeningTime, now.Add(replyDelay)
	return now.Add(-delay)
}

// recordDisconnect marks a depot offline if the close shows an exit and no later heartbeat has arrived on another connection.
func (d *Directory) recordDisconnect(id exnode.DepotID, last receipt) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record := d.records[id]; record != nil && record.HeartbeatCount == last.number && time.Now().Before(last.exitDeadline) {
		record.directBeat = nil
		d.markOffline(id, "the heartbeat connection closed")
	}
}

// GetHeartbeatInterval returns how often each depot reports its status.
func (d *Directory) GetHeartbeatInterval() time.Duration {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.heartbeatInterval
}

func (d *Directory) getSilenceTimeout() time.Duration {
	return d.heartbeatInterval*5/4 + heartbeatGracePeriod + d.delayAllowance
}
