package link

import (
	"context"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// BaseStallTimeout is the first value of [Health.GetStallTimeout] on a local network.
	BaseStallTimeout = time.Second
	// MaxStallTimeout bounds its growth.
	MaxStallTimeout = 32 * time.Second
	// stallRoundTrips are added on a long path, where a healthy connection can lose a packet and its retransmissions.
	stallRoundTrips = 16
	// Each success shortens a raised stall timeout by 1/stallDecayDivisor, so it stays high
	// only while about 2% of requests or more are suspected falsely.
	stallDecayDivisor = 64

	baseProbeBackoff  = 100 * time.Millisecond
	depotProbeTimeout = 10 * time.Second
	// MinAvoidance is short, because chance makes some requests late.
	MinAvoidance = 2 * time.Second
	maxAvoidance = time.Minute
)

// Condition is what is known of a depot, from best to worst.
type Condition int

const (
	// Healthy is also the condition of a depot that has not been used.
	Healthy Condition = iota
	// Avoided depots are used only if there is no other.
	Avoided
	// Refusing depots answered their last store with an error, and take no data until they answer a probe.
	Refusing
	// Unreachable depots gave no answer, or are suspected with their site, and take no data until they answer a probe.
	Unreachable
)

// Failure is the way in which a request to a depot failed.
type Failure int

const (
	// FailureRefused is an answer with an error.
	FailureRefused Failure = iota
	// FailureUnreachable is a broken or refused connection.
	FailureUnreachable
	// FailureStalled is a timeout, so the depot may only have been slow.
	FailureStalled
)

// Health remembers the depots that failed or were late. A suspected depot stays so until it answers a
// probe, so a dead one costs one timeout however long the directory lists it. It is safe for concurrent use.
type Health struct {
	ctx    context.Context
	config Config
	paths  *pathTable

	mutex        sync.Mutex
	suspects     map[exnode.DepotID]*suspect
	avoided      map[exnode.DepotID]avoidance
	stallTimeout time.Duration
	raisedAt     time.Time
}

type suspect struct {
	depot        exnode.Depot
	failureCount int // since the last success
	probeAt      time.Time
	stalledAt    time.Time // zero unless the last failure was a stall
	silentAt     time.Time // from when it counts as silent; zero if it failed with an answer
	isProbing    bool
	hasAnswered  bool
}

type avoidance struct {
	duration      time.Duration
	until         time.Time
	isForLateness bool
}

func newHealth(ctx context.Context, config Config, paths *pathTable) *Health {
	return &Health{
		ctx: ctx, config: config, paths: paths, stallTimeout: BaseStallTimeout,
		suspects: map[exnode.DepotID]*suspect{}, avoided: map[exnode.DepotID]avoidance{},
	}
}

// GetCondition starts a probe of a suspected depot when one is due.
func (h *Health) GetCondition(depot exnode.Depot) Condition {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if entry := h.suspects[depot.ID]; entry != nil && !entry.hasAnswered {
		entry.depot = depot // it may have restarted at another address
		h.startDueProbe(entry)
		if entry.silentAt.IsZero() {
			return Refusing
		}
		return Unreachable
	}
	if entry, exists := h.avoided[depot.ID]; exists && time.Now().Before(entry.until) {
		return Avoided
	}
	return Healthy
}

// RecordFailure suspects a depot, and reports whether it was free of suspicion until now.
func (h *Health) RecordFailure(depot exnode.Depot, failure Failure) (isNew bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	entry, isNew := h.addSuspect(depot)
	if isNew {
		h.postponeProbe(entry)
		if failure == FailureStalled {
			entry.stalledAt = time.Now()
		}
	}
	if failure != FailureRefused {
		entry.silentAt = time.Now()
	}
	return isNew
}

// RequireProbe suspects a depot that has not failed itself, until it answers a probe.
func (h *Health) RequireProbe(depot exnode.Depot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if entry, isNew := h.addSuspect(depot); isNew {
		entry.silentAt = time.Now().Add(BaseStallTimeout)
		h.startDueProbe(entry)
	}
}

// RecordSuccess resets the backoff of a depot that has completed a request. If that
// was on time, an earlier late request was not the depot's fault.
func (h *Health) RecordSuccess(id exnode.DepotID, isOnTime bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.stallTimeout = max(BaseStallTimeout, h.stallTimeout-h.stallTimeout/stallDecayDivisor)
	if entry := h.suspects[id]; entry != nil && entry.hasAnswered {
		delete(h.suspects, id)
	}
	if isOnTime && h.avoided[id].isForLateness {
		delete(h.avoided, id)
	}
}

// RecordLate avoids a depot whose request had to be replaced, until another of its requests is on time.
func (h *Health) RecordLate(id exnode.DepotID) { h.avoid(id, MinAvoidance, true) }

// Avoid prefers other depots for at least duration. That doubles if the depot has to be avoided again soon afterwards.
func (h *Health) Avoid(id exnode.DepotID, duration time.Duration) { h.avoid(id, duration, false) }

func (h *Health) avoid(id exnode.DepotID, duration time.Duration, isForLateness bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch previous, now := h.avoided[id], time.Now(); {
	case now.Before(previous.until) && previous.duration >= duration && (isForLateness || !previous.isForLateness):
		return
	case now.Before(previous.until.Add(2 * previous.duration)):
		duration = max(duration, min(2*previous.duration, maxAvoidance))
	}
	h.avoided[id] = avoidance{duration: duration, until: time.Now().Add(duration), isForLateness: isForLateness}
}

// ListSilentDepots returns the depots that were unreachable and have not answered since.
func (h *Health) ListSilentDepots() (ids []exnode.DepotID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, entry := range h.suspects {
		if !entry.hasAnswered && !entry.silentAt.IsZero() && !time.Now().Before(entry.silentAt) {
			h.startDueProbe(entry)
			ids = append(ids, id)
		}
	}
	return ids
}

// GetStallTimeout returns how long a depot may be silent before its request is dropped.
func (h *Health) GetStallTimeout() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.ExtendTimeout(h.stallTimeout) + stallRoundTrips*(h.paths.getTypicalRoundTrip()+h.paths.getQueueDelay())
}

// The methods below require h.mutex, except for probeDepot.

func (h *Health) addSuspect(depot exnode.Depot) (entry *suspect, isNew bool) {
	previous := h.suspects[depot.ID]
	if previous != nil && !previous.hasAnswered {
		return previous, false
	}
	entry = &suspect{depot: depot}
	if previous != nil {
		entry.failureCount = previous.failureCount
	}
	h.suspects[depot.ID] = entry
	return entry, true
}

func (h *Health) postponeProbe(entry *suspect) {
	entry.probeAt = time.Now().Add(wait.ComputeBackoff(baseProbeBackoff, entry.failureCount, h.config.MaxProbeBackoff))
	entry.failureCount++
}

func (h *Health) startDueProbe(entry *suspect) {
	if !entry.isProbing && !time.Now().Before(entry.probeAt) {
		entry.isProbing = true
		go h.probeDepot(entry, entry.depot)
	}
}

func (h *Health) probeDepot(entry *suspect, depot exnode.Depot) {
	ctx, cancel := context.WithTimeout(h.ctx, depotProbeTimeout)
	defer cancel()
	err := h.config.ProbeDepot(ctx, depot)

	h.mutex.Lock()
	defer h.mutex.Unlock()
	entry.isProbing, entry.hasAnswered = false, err == nil
	if err != nil {
		h.postponeProbe(entry)
	} else if entry.stalledAt.After(h.raisedAt) && time.Since(entry.stalledAt) < 2*h.stallTimeout {
		// The depot was alive, so the timeout is too short for this network or this load.
		h.stallTimeout, h.raisedAt = min(2*h.stallTimeout, MaxStallTimeout), time.Now()
	}
}
