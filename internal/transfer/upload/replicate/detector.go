package replicate

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

const (
	baseStallTimeout = time.Second
	maxStallTimeout  = 32 * time.Second
	// Each successful hop shortens a raised stall timeout by 1/stallDecayDivisor, so it stays high
	// only while about 2% of hops or more are suspected falsely.
	stallDecayDivisor = 64
	baseBackoff       = 100 * time.Millisecond
	probeTimeout      = 10 * time.Second
	// slowMarkDuration is how long a slow depot is avoided.
	slowMarkDuration = 30 * time.Second
)

// FailureDetector remembers the depots that failed or were slow, across the uploads of one client.
// A suspected depot gets no data until it answers a probe, so a dead one costs one stall timeout
// however long the directory lists it. It is safe for concurrent use.
type FailureDetector struct {
	ctx        context.Context
	client     DepotClient
	maxBackoff time.Duration

	mutex        sync.Mutex
	suspects     map[exnode.DepotID]*suspect
	slowDepots   map[exnode.DepotID]slowMark
	stallTimeout time.Duration
	raisedAt     time.Time
}

type suspect struct {
	depot        exnode.Depot
	failureCount int // since the last successful transfer
	probeAt      time.Time
	stalledAt    time.Time // zero unless the last failure was a stall
	silentAt     time.Time // from when it counts as silent; zero if it failed with an answer
	isProbing    bool
	hasAnswered  bool
}

type slowMark struct {
	site  exnode.Site
	until time.Time
}

// NewFailureDetector returns a detector whose probes run until ctx ends, and which probes a
// suspected depot at least every maxBackoff while uploads need one.
func NewFailureDetector(ctx context.Context, client DepotClient, maxBackoff time.Duration) *FailureDetector {
	return &FailureDetector{
		ctx: ctx, client: client, maxBackoff: maxBackoff, stallTimeout: baseStallTimeout,
		suspects: map[exnode.DepotID]*suspect{}, slowDepots: map[exnode.DepotID]slowMark{},
	}
}

// RecordUnconfirmed takes a depot that did not answer a manager. This client may well reach it,
// so it is avoided even after a successful probe, for as long as there are alternatives.
func (d *FailureDetector) RecordUnconfirmed(depot exnode.Depot) {
	d.recordFailure(depot, depotclient.ErrUnreachable)
	d.markSlow(depot)
}

// recordFailedLink takes a receiver that another depot could not reach. Either may be the cause, so
// the sender is avoided while there are alternatives, and the receiver must answer a probe.
func (d *FailureDetector) recordFailedLink(sender, receiver exnode.Depot) {
	d.markSlow(sender)
	d.requireProbe(receiver)
}

// recordFailure suspects a depot, and reports whether it was usable until now.
func (d *FailureDetector) recordFailure(depot exnode.Depot, cause error) (wasUsable bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry, wasUsable := d.suspendLocked(depot)
	if wasUsable {
		d.postponeProbeLocked(entry)
		if errors.Is(cause, depotclient.ErrStalled) {
			entry.stalledAt = time.Now()
		}
	}
	if errors.Is(cause, depotclient.ErrUnreachable) {
		entry.silentAt = time.Now()
	}
	return wasUsable
}

// requireProbe withholds data from a depot that has not failed itself until it answers a probe.
func (d *FailureDetector) requireProbe(depot exnode.Depot) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if entry, wasUsable := d.suspendLocked(depot); wasUsable {
		entry.silentAt = time.Now().Add(baseStallTimeout)
		d.startDueProbeLocked(entry)
	}
}

func (d *FailureDetector) suspendLocked(depot exnode.Depot) (entry *suspect, wasUsable bool) {
	previous := d.suspects[depot.ID]
	if previous != nil && !previous.hasAnswered {
		return previous, false
	}
	entry = &suspect{depot: depot}
	if previous != nil {
		entry.failureCount = previous.failureCount
	}
	d.suspects[depot.ID] = entry
	return entry, true
}

func (d *FailureDetector) postponeProbeLocked(entry *suspect) {
	entry.probeAt = time.Now().Add(wait.ComputeBackoff(baseBackoff, entry.failureCount, d.maxBackoff))
	entry.failureCount++
}

// recordSuccess resets the backoff of a depot that has stored a whole batch.
func (d *FailureDetector) recordSuccess(id exnode.DepotID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stallTimeout = max(baseStallTimeout, d.stallTimeout-d.stallTimeout/stallDecayDivisor)
	if entry := d.suspects[id]; entry != nil && entry.hasAnswered {
		delete(d.suspects, id)
	}
}

// recordAddress lets probes follow a suspected depot that has restarted at another address.
func (d *FailureDetector) recordAddress(depot exnode.Depot) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if entry := d.suspects[depot.ID]; entry != nil {
		entry.depot = depot
	}
}

// isUsable reports whether a depot is free of suspicion. If not, it starts a probe when one is due.
func (d *FailureDetector) isUsable(id exnode.DepotID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry := d.suspects[id]
	if entry == nil || entry.hasAnswered {
		return true
	}
	d.startDueProbeLocked(entry)
	return false
}

func (d *FailureDetector) listSilentDepots() (ids []exnode.DepotID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, entry := range d.suspects {
		if !entry.hasAnswered && !entry.silentAt.IsZero() && !time.Now().Before(entry.silentAt) {
			d.startDueProbeLocked(entry)
			ids = append(ids, id)
		}
	}
	return ids
}

func (d *FailureDetector) startDueProbeLocked(entry *suspect) {
	if !entry.isProbing && !time.Now().Before(entry.probeAt) {
		entry.isProbing = true
		go d.probeDepot(entry, entry.depot)
	}
}

func (d *FailureDetector) probeDepot(entry *suspect, depot exnode.Depot) {
	ctx, cancel := context.WithTimeout(d.ctx, probeTimeout)
	defer cancel()
	_, err := d.client.GetStatus(ctx, depot)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry.isProbing, entry.hasAnswered = false, err == nil
	if err != nil {
		d.postponeProbeLocked(entry)
	} else if entry.stalledAt.After(d.raisedAt) && time.Since(entry.stalledAt) < 2*d.stallTimeout {
		// The depot was alive, so the timeout is too short for this network or this load.
		d.stallTimeout, d.raisedAt = min(2*d.stallTimeout, maxStallTimeout), time.Now()
	}
}

// getStallTimeout returns how long a depot may be silent during an extent's first transfer.
func (d *FailureDetector) getStallTimeout() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.stallTimeout
}

func (d *FailureDetector) markSlow(depot exnode.Depot) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.slowDepots[depot.ID] = slowMark{site: depot.Site, until: time.Now().Add(slowMarkDuration)}
}

func (d *FailureDetector) isSlow(id exnode.DepotID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	mark, isMarked := d.slowDepots[id]
	return isMarked && time.Now().Before(mark.until)
}

func (d *FailureDetector) isHealthy(id exnode.DepotID) bool { return d.isUsable(id) && !d.isSlow(id) }

// listSlowSites returns the sites with two or more slow depots, whose link is the likely cause.
func (d *FailureDetector) listSlowSites() (sites []exnode.Site) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	counts := map[exnode.Site]int{}
	for id, mark := range d.slowDepots {
		if time.Now().After(mark.until) {
			delete(d.slowDepots, id)
		} else if counts[mark.site]++; counts[mark.site] == 2 {
			sites = append(sites, mark.site)
		}
	}
	return sites
}
