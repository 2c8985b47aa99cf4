// Package directory tracks which depots are online and how much space they have.
//
// Each depot sends heartbeats to every manager ([Sender]), and each manager
// keeps its own [Directory] in memory. The directory is a hint: no safety rule
// depends on it, and renewal tries a depot whatever the directory says.
package directory

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// The heartbeat interval grows with the number of depots that were heard within activePeriod, so that
	// a manager receives at most 100 heartbeats a second from up to 1,000 depots.
	activePeriod         = 2 * maxHeartbeatInterval
	intervalPerDepot     = 10 * time.Millisecond
	minHeartbeatInterval = time.Second
	maxHeartbeatInterval = 10 * time.Second
	// heartbeatGracePeriod is added to 1.25 intervals and the delay allowance to give the silence timeout.
	heartbeatGracePeriod = 3 * time.Second
	silenceTick          = 250 * time.Millisecond
	// The interval falls by at most this much in one tick, so that no reply that is already delayed outlasts the silence timeout.
	maxIntervalDecrease = silenceTick / 5
	// forgetTimeout is the least silence after which a depot's record is deleted.
	forgetTimeout = 24 * time.Hour

	reasonRenewalFailing = "no manager can renew its leases"
	reasonStalledRead    = "a read of its data files does not return; check its disk, and restart it"
	reasonMostlyStopped  = "its process is stopped most of the time; check its host for suspension, swapping or throttling"
)

type record struct {
	Entry
	incarnation       uint64
	uptime            time.Duration // in the last heartbeat
	heardAt           time.Duration // in Directory.listeningTime
	blockers          [blockerCount]bool
	reportedFreeBytes int64 // before shareDiskSpace
	outages           outageHistory
	heartbeatAt       time.Duration // in Directory.listeningTime
	firstLateGrantAt  time.Duration // in Directory.listeningTime; the first grant while a heartbeat was overdue
	// receivedAt is heartbeatAt in real time.
	receivedAt time.Time
	// repliedAt is when the last direct heartbeat was or will be answered. The depot then sends the next.
	repliedAt time.Time
	isRelayed bool // the last heartbeat came through another manager
	// directBeat is the last heartbeat that was not relayed, or nil once its connection has closed.
	directBeat   *pb.HeartbeatRequest
	directBeatAt time.Duration // in Directory.listeningTime
}

// Directory is one manager's list of depots. It is safe for concurrent use.
type Directory struct {
	logger      *slog.Logger
	revocations *identity.Revocations
	incarnation uint64
	startedAt   time.Time
	arrivals    chan struct{}
	// transitionCount rises whenever a depot goes online or offline.
	transitionCount atomic.Uint64

	mutex   sync.RWMutex
	records map[exnode.DepotID]*record
	// The time since the start is split into these two, as of tickedAt; see listening.go.
	listeningTime, excusedTime time.Duration
	tickedAt                   time.Time
	delayAllowance             time.Duration
	heartbeatInterval          time.Duration
}

// New returns an empty directory, in which a depot is offline once revocations has its node name.
func New(logger *slog.Logger, revocations *identity.Revocations) *Directory {
	return &Directory{
		logger: logger, revocations: revocations, startedAt: time.Now(), tickedAt: time.Now(), heartbeatInterval: minHeartbeatInterval,
		incarnation: rand.Uint64(), arrivals: make(chan struct{}, 1), records: make(map[exnode.DepotID]*record),
	}
}

// IsRevoked reports whether the certificates of the depot with this node name are revoked.
// Such a depot still answers, and is renewed until its replicas are replaced. So a caller that
// asks depots whatever their entries say must check this before it counts an answer.
func (d *Directory) IsRevoked(nodeName string) bool { return d.revocations.Contains(nodeName) }

// Get returns the entry of a depot.
func (d *Directory) Get(id exnode.DepotID) Entry {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.getEntry(id)
}

func (d *Directory) getEntry(id exnode.DepotID) Entry {
	if record, found := d.records[id]; found {
		entry := record.Entry
		if entry.IsOffline() && d.isHeard(record) {
			entry.blocker = record.describeBlocker()
		}
		return entry
	}
	if d.listeningTime > d.getSilenceTimeout() {
		return Entry{OfflineSince: d.startedAt}
	}
	return Entry{}
}

// ListOnline returns the entries of the online depots, in no particular order.
func (d *Directory) ListOnline() []Entry {
	return slices.DeleteFunc(d.ListReported(), func(entry Entry) bool { return !entry.Online })
}

// ListReported returns the entries of all depots that have sent a heartbeat, in no particular order.
func (d *Directory) ListReported() []Entry {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	entries := make([]Entry, 0, len(d.records))
	for _, record := range d.records {
		if record.HeartbeatCount > 0 {
			entries = append(entries, record.Entry)
		}
	}
	return entries
}

// Arrivals returns a channel for one receiver. It has a value after a depot has
// come online, or has changed its site, address or maximum lease.
func (d *Directory) Arrivals() <-chan struct{} { return d.arrivals }

// GetTransitionCount returns how often a depot has gone online or offline.
func (d *Directory) GetTransitionCount() uint64 { return d.transitionCount.Load() }

// ReportUnreachable marks a depot offline until its next heartbeat or grant. Call it
// when a request to the depot has failed for a reason other than slowness.
func (d *Directory) ReportUnreachable(id exnode.DepotID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.markOffline(id, "a request failed")
}

// ReportGrant takes a lease that the depot granted at or after grantedAt, to any
// manager, as proof that it was reachable. After a partition, uploads succeed seconds before
// the heartbeat gets through its stalled connection. It ignores a time in the future, which
// results from a lease that was granted before the depot's maximum was lowered.
func (d *Directory) ReportGrant(id exnode.DepotID, grantedAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	age := time.Since(grantedAt)
	if age < 0 || age > d.getSilenceTimeout() {
		return
	}
	record := d.ensureRecord(id)
	isBlocked := record.HasStalledRead || record.IsMostlyStopped ||
		record.blockers[BlockerUnreadable] || record.blockers[BlockerReportedUnreadable] || record.blockers[BlockerPortFiltered]
	if grantedAt.After(record.LastGrantAt) && !isBlocked {
		record.LastGrantAt = grantedAt
		if !d.acceptGrantAsHeartbeat(record) {
			return
		}
		record.heardAt = max(record.heardAt, d.listeningTime-age)
		if grantedAt.After(record.OfflineSince) {
			record.blockers[BlockerPortClosed] = false
			d.markOnline(id)
		}
	}
}

// acceptGrantAsHeartbeat lets grants stand in for overdue heartbeats for one silence timeout, until
// the next heartbeat. A depot that cannot connect outward is renewed all the time, but cannot
// be the source of a repair, so its outage must not start anew with each grant.
func (d *Directory) acceptGrantAsHeartbeat(record *record) bool {
	if d.listeningTime-record.heartbeatAt <= d.getSilenceTimeout() {
		return true
	}
	if record.firstLateGrantAt <= record.heartbeatAt {
		record.firstLateGrantAt = d.listeningTime
	}
	return d.listeningTime-record.firstLateGrantAt <= d.getSilenceTimeout()
}

// Run marks silent depots offline until ctx ends.
func (d *Directory) Run(ctx context.Context) {
	ticks := time.Tick(silenceTick)
	for {
		select {
		case <-ticks:
			d.advanceTick()
		case <-ctx.Done():
			return
		}
	}
}

func (d *Directory) advanceTick() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.advanceClock()
	activeCount := 0
	for id, record := range d.records {
		silence := d.listeningTime - max(record.heardAt, record.heartbeatAt)
		if silence <= activePeriod {
			activeCount++
		}
		switch {
		case record.IsOffline() && (record.HeartbeatCount > 0 || record.describeBlocker() == "") && silence > max(record.MaxLease, forgetTimeout):
			delete(d.records, id) // its leases have ended, and getEntry reports an unknown depot as offline
		case record.IsOffline():
		case d.IsRevoked(record.NodeName):
			d.markOffline(id, "it is revoked")
		case d.listeningTime-record.heardAt > d.getSilenceTimeout():
			d.markOffline(id, "heartbeat timeout")
		case record.blockers[BlockerRenewalFailing] && time.Since(record.LastGrantAt) > d.getSilenceTimeout():
			d.markOffline(id, reasonRenewalFailing)
		}
	}
	d.heartbeatInterval = max(ComputeHeartbeatInterval(activeCount), d.heartbeatInterval-maxIntervalDecrease)
}

// ComputeHeartbeatInterval returns how often each of depotCount depots reports its status.
func ComputeHeartbeatInterval(depotCount int) time.Duration {
	return min(max(time.Duration(depotCount)*intervalPerDepot, minHeartbeatInterval), maxHeartbeatInterval)
}

// markOnline leaves a depot that has sent no heartbeat neither online nor offline.
func (d *Directory) markOnline(id exnode.DepotID) {
	record := d.ensureRecord(id)
	if record.IsOffline() {
		if record.HeartbeatCount > 1 { // before its first heartbeat, a depot may not have existed
			record.outages.endOutage(record.OfflineSince)
		}
		d.logger.Info("depot is online", "depot", id, "name", record.NodeName, "address", record.Address)
	}
	if record.IsOffline() || !record.Online && record.HeartbeatCount > 0 {
		d.transitionCount.Add(1)
	}
	record.Online, record.OfflineSince = record.HeartbeatCount > 0, time.Time{}
}

func (d *Directory) markOffline(id exnode.DepotID, reason string) {
	if record := d.ensureRecord(id); !record.IsOffline() {
		record.Online, record.OfflineSince, record.EarlierDowntime = false, time.Now(), record.outages.startOutage()
		d.transitionCount.Add(1)
		d.logger.Warn("depot is offline", "depot", id, "name", record.NodeName, "address", record.Address, "reason", reason)
	}
}

func (d *Directory) ensureRecord(id exnode.DepotID) *record {
	if d.records[id] == nil {
		d.records[id] = &record{Entry: d.getEntry(id)}
	}
	return d.records[id]
}
