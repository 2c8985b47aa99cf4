package managerclient

import (
	"context"
	"net/http"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	probeInterval = 400 * time.Millisecond
	// A call that is overdue probes once in that time over probeDelayDivisor, and at least once in maxProbeDelay.
	probeDelayDivisor, maxProbeDelay = 3, 5 * time.Second
	// probeTimeout covers a round trip to the manager and its own to a quorum. A later answer still counts, until maxProbeTime.
	probeTimeout = 600 * time.Millisecond
	maxProbeTime = 20 * time.Second
	// A call leaves a manager whose probe has been unanswered for probeTimeout, and for latencyFactor times the latency
	// of another's. Each move of the call doubles both, up to maxSilenceExponent times, so a slow request ends somewhere.
	latencyFactor      = 2
	maxSilenceExponent = 4
	// A search that has found all managers slow is not repeated for busyPeriodFactor times the latency that it saw.
	busyPeriodFactor = 10
	// The delay before a search probes one more manager grows by staggerFactor, up to maxStaggerDelay.
	staggerFactor, maxStaggerDelay = 4, 2 * time.Second
)

// readiness is the result of a probe. Higher is better.
type readiness int

const (
	unanswered readiness = iota
	notReady
	ready // the manager has completed a linearizable read
)

// probe is one request for ReadyPath, which concurrent calls share.
type probe struct {
	silentSince time.Time // its start, or that of the unanswered probes just before it
	done        chan struct{}
	// These are valid once done is closed.
	result  readiness
	latency time.Duration
	endedAt time.Time
}

// startProbe returns the probe that is in flight or has just ended, or else a new one.
func (e *endpoint) startProbe() *probe {
	e.probeMutex.Lock()
	defer e.probeMutex.Unlock()
	last, started := e.lastProbe, &probe{silentSince: time.Now(), done: make(chan struct{})}
	switch {
	case last == nil:
	case !last.isDone() || time.Since(last.endedAt) < probeInterval/2:
		return last
	case last.result == unanswered && time.Since(last.endedAt) < maxProbeTime:
		started.silentSince = last.silentSince
	}
	e.lastProbe = started
	go func(sentAt time.Time) {
		defer close(started.done)
		started.result = e.sendProbe(e.lifetime, maxProbeTime)
		started.latency, started.endedAt = time.Since(sentAt), time.Now()
	}(time.Now())
	return started
}

func (e *endpoint) sendProbe(ctx context.Context, timeout time.Duration) readiness {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+e.address+ReadyPath, nil)
	if err != nil {
		return unanswered
	}
	client := http.Client{Transport: e.transport, Timeout: timeout}
	response, err := client.Do(request)
	if err != nil {
		if ctx.Err() == nil {
			e.recordFailure()
		}
		return unanswered
	}
	defer response.Body.Close()
	e.clock.RecordResponse(response.Header)
	if response.StatusCode != http.StatusOK {
		return notReady
	}
	return ready
}

func (p *probe) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// waitForResult returns unanswered if ctx ends, or the manager has been silent for timeout, before the probe ends.
func (p *probe) waitForResult(ctx context.Context, timeout time.Duration) readiness {
	select {
	case <-p.done:
	case <-ctx.Done():
	case <-time.After(timeout - time.Since(p.silentSince)):
	}
	if !p.isDone() {
		return unanswered
	}
	return p.result
}

func (e *endpoint) hasAnsweredWithin(duration time.Duration) bool {
	answeredAt := e.answeredAt.Load()
	return answeredAt != nil && time.Since(*answeredAt) < duration
}

// findSuccessor probes the manager with index, and returns the index of one that is clearly better.
// It finds none if ctx ends or the first turns out ready or answers another call.
// Load that slows all managers therefore moves no call.
func (c *Client) findSuccessor(ctx context.Context, index, moveCount int) (successor int, isFound bool) {
	if c.listEndpoints()[index].hasAnsweredWithin(probeInterval / 2) {
		return 0, false
	}
	own := c.listEndpoints()[index].startProbe()
	if own.waitForResult(ctx, max(probeTimeout/2, c.getBusyTimeout())) == ready {
		return 0, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	managerCount := len(c.listEndpoints())
	successors := make(chan int, managerCount)
	go func() {
		// Each first probe costs a handshake, and one manager that is ready is enough for the comparison.
		for offset, delay := 1, probeInterval/2; offset < managerCount && ctx.Err() == nil; offset++ {
			other := (index + offset) % managerCount
			first := c.listEndpoints()[other].startProbe()
			go func() {
				if c.listEndpoints()[other].waitUntilBetter(ctx, own, moveCount) {
					successors <- other
				}
			}()
			if first.waitForResult(ctx, delay) == ready {
				return
			} else if !first.isDone() {
				delay = min(staggerFactor*delay, maxStaggerDelay)
			}
		}
	}()
	go func() {
		if own.waitForResult(ctx, time.Since(own.silentSince)+maxProbeTime) != ready {
			_ = wait.Sleep(ctx, time.Duration(managerCount)*probeInterval) // lets every other manager answer
		}
		cancel()
	}()
	select {
	case successor = <-successors:
		if c.listEndpoints()[index].hasAnsweredWithin(probeTimeout) {
			return 0, false
		}
		if !own.isDone() {
			c.listEndpoints()[index].recordFailure()
		}
		return successor, true
	case <-ctx.Done():
		if own.isDone() && own.result == ready {
			c.busyProbe.Store(own)
		}
		return 0, false
	}
}

// getBusyTimeout returns the silence that is normal for a group that a recent search has found slow, or else zero.
func (c *Client) getBusyTimeout() time.Duration {
	busy := c.busyProbe.Load()
	if busy == nil || time.Since(busy.endedAt) > busyPeriodFactor*min(busy.latency, maxProbeDelay) {
		return 0
	}
	return min(latencyFactor*busy.latency, maxProbeTime/2)
}

// waitUntilBetter probes the manager until its result exceeds that of rival. It returns false if ctx ends first.
func (e *endpoint) waitUntilBetter(ctx context.Context, rival *probe, moveCount int) bool {
	for ctx.Err() == nil {
		sample := e.startProbe()
		select {
		case <-sample.done:
		case <-ctx.Done():
			return false
		}
		// A sample that waited for an election is slow, so a long wait for rival gives way to a new sample.
		requiredSilence := max(probeTimeout, latencyFactor*sample.latency) << min(moveCount, maxSilenceExponent)
		isDecidable := rival.isDone() || time.Since(rival.silentSince)+probeTimeout >= requiredSilence
		if isDecidable && sample.result > rival.waitForResult(ctx, requiredSilence) {
			return ctx.Err() == nil
		}
		_ = wait.Sleep(ctx, probeInterval/2) // the loop checks ctx
	}
	return false
}
