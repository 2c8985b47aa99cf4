package placement

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Each busy depot sends its load to its site's coordinator, and gets those of the others in return. So any depot can tell
// a writer the site's queue, its rate and its idle depots. The coordinator is whichever depot the writers name.

const (
	// ExchangeInterval is the period of a busy depot's reports to its coordinator.
	ExchangeInterval = 200 * time.Millisecond
	// A peer that has not reported for maxReportAge counts as idle. It is forgotten after diskRateRetention.
	maxReportAge = time.Second
	// maxPeerCount bounds the reports that a depot keeps.
	maxPeerCount = 256
)

type peerReport struct {
	load       *pb.DepotLoad
	receivedAt time.Time
	// isDirect means that the peer sent it to this depot, and isReceiving that it counts as a transfer of LoadMeter.received.
	isDirect, isReceiving bool
}

// GetReport returns what the depot sends to its coordinator, and whether it must go on doing so.
func (m *LoadMeter) GetReport(now time.Time) (load *pb.DepotLoad, isBusy bool) {
	load = m.GetLoad(now)
	load.DepotId, load.ReceivedBytes = m.id[:], m.receivedBytes
	return load, load.UnsealedBytes > 0 || load.OutboundBytes+load.UnsentBytes >= MinMeasuredSize || load.HasReader
}

// RecordReport takes the result of a peer's GetReport.
func (m *LoadMeter) RecordReport(now time.Time, load *pb.DepotLoad) {
	m.expirePeers(now)
	peer := m.findPeer(load)
	if peer == nil {
		return
	}
	var receivedBytes int64
	if peer.isDirect && now.Sub(peer.receivedAt) < maxReportAge {
		receivedBytes = max(0, load.GetReceivedBytes()-peer.load.GetReceivedBytes())
	}
	m.setReceiving(now, peer, load.GetQueuedBytes() > 0, receivedBytes)
	load.Peers, peer.load, peer.receivedAt, peer.isDirect = nil, load, now, true
}

// RecordAnswer takes the coordinator's GetReport, with its peers.
func (m *LoadMeter) RecordAnswer(now time.Time, answer *pb.DepotLoad) {
	loads := append(answer.GetPeers(), answer)
	answer.Peers, m.siteRate, m.siteRateAt = nil, answer.GetLinkRate(), now
	for _, load := range loads {
		if peer := m.findPeer(load); peer != nil && !peer.isReceiving {
			peer.load, peer.receivedAt, peer.isDirect = load, now, false
		}
	}
}

// findPeer returns the entry for the depot of load, which it adds if necessary. It returns nil for this depot, or if there is no room.
func (m *LoadMeter) findPeer(load *pb.DepotLoad) *peerReport {
	id, err := exnode.ParseBytes[exnode.DepotID](load.GetDepotId())
	if err == nil && id != m.id && m.peers[id] == nil && len(m.peers) < maxPeerCount {
		m.peers[id] = &peerReport{}
	}
	return m.peers[id]
}

func (m *LoadMeter) setReceiving(now time.Time, peer *peerReport, isReceiving bool, receivedBytes int64) {
	transferCount := 0
	if isReceiving && !peer.isReceiving {
		transferCount = 1
	} else if !isReceiving && peer.isReceiving {
		transferCount = -1
	}
	if peer.isReceiving = isReceiving; receivedBytes > 0 || transferCount != 0 {
		m.received.Record(now, receivedBytes, transferCount)
	}
}

// expirePeers keeps only the rates and the space of the peers that have stopped reporting.
func (m *LoadMeter) expirePeers(now time.Time) {
	for id, peer := range m.peers {
		age, load := now.Sub(peer.receivedAt), peer.load
		if age >= maxReportAge && (load.GetUnsealedBytes()+load.GetOutboundBytes()+load.GetUnsentBytes() > 0 || load.GetHasReader() || load.GetHasWriter()) {
			m.setReceiving(now, peer, false, 0)
			peer.load = &pb.DepotLoad{
				DepotId: load.DepotId, FreeBytes: load.FreeBytes, IntakeRate: load.IntakeRate, DiskRate: load.DiskRate,
			}
		}
		if age >= diskRateRetention {
			m.setReceiving(now, peer, false, 0)
			delete(m.peers, id)
		}
	}
}

// ListPeers returns the loads of the site's other depots, which the caller must not change.
func (m *LoadMeter) ListPeers(now time.Time) (loads []*pb.DepotLoad) {
	m.expirePeers(now)
	for _, peer := range m.peers {
		loads = append(loads, peer.load)
	}
	return loads
}

// Admits reports whether the depot takes a fill.
func (m *LoadMeter) Admits(now time.Time, fill Fill) bool {
	if fill.MaxUnsealedBytes != nil && m.unsealedBytes > *fill.MaxUnsealedBytes {
		return false
	} else if fill.MaxQueuedBytes == nil {
		return true
	}
	var queuedBytes, outboundBytes int64
	for _, load := range append(m.ListPeers(now), m.GetLoad(now)) {
		queuedBytes, outboundBytes = queuedBytes+load.GetQueuedBytes(), outboundBytes+load.GetOutboundBytes()
	}
	return queuedBytes <= *fill.MaxQueuedBytes &&
		(!fill.IsRelay || int64(float64(outboundBytes)/outboundQueueFactor) <= *fill.MaxQueuedBytes)
}
