package directory

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A depot may be able to connect to only some managers. They pass its heartbeats
// on to the others, which would otherwise take its replicas for unreachable.

// IsHeard reports whether the depot's own heartbeats arrive at this manager on time.
func (d *Directory) IsHeard(id exnode.DepotID) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.isHeard(d.records[id])
}

func (d *Directory) isHeard(record *record) bool {
	return record != nil && record.directBeat != nil && !d.isLate(record.directBeatAt)
}

func (d *Directory) isLate(heartbeatAt time.Duration) bool {
	return d.listeningTime-heartbeatAt > d.getLateAge()
}

// getLateAge leaves time for a relayed heartbeat to arrive before the silence timeout.
func (d *Directory) getLateAge() time.Duration {
	return d.getSilenceTimeout() - heartbeatGracePeriod*3/4
}

// NeedsRelay reports whether the depot's last heartbeat is late, or was relayed and has a successor by now. It uses real time:
// listeningTime nearly stops at a manager that no depot connects to, and repair would plan with outdated free space.
func (d *Directory) NeedsRelay(id exnode.DepotID) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	switch record := d.records[id]; {
	case record == nil || record.HeartbeatCount == 0:
		return d.isLate(0)
	case record.isRelayed:
		return time.Since(record.receivedAt) >= d.heartbeatInterval
	default:
		return time.Since(record.receivedAt) > d.getLateAge()
	}
}

// EncodeRelay returns the depot's last direct heartbeat, or nil if that is late.
func (d *Directory) EncodeRelay(id exnode.DepotID) *pb.RelayedHeartbeat {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	record := d.records[id]
	if !d.isHeard(record) {
		return nil
	}
	return &pb.RelayedHeartbeat{Request: record.directBeat, NodeName: record.NodeName, Site: string(record.Site)}
}

// DecodeRelay returns the depot that sent a relayed heartbeat.
func DecodeRelay(relayed *pb.RelayedHeartbeat) (exnode.Depot, error) {
	beat, err := decodeRelay(relayed)
	return beat.depot, err
}

func decodeRelay(relayed *pb.RelayedHeartbeat) (heartbeat, error) {
	return decodeHeartbeat(relayed.GetRequest(), identity.Identity{Name: relayed.GetNodeName(), Site: exnode.Site(relayed.GetSite())})
}

// RecordRelay records a relayed heartbeat. The depot must have just answered this manager, which can therefore use it.
func (d *Directory) RecordRelay(relayed *pb.RelayedHeartbeat) error {
	beat, err := decodeRelay(relayed)
	if err != nil || d.IsRevoked(beat.nodeName) {
		return err
	}
	_, err = d.recordHeartbeat(beat)
	return err
}
