package link

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"
)

// schedulingMeter measures how long a runnable goroutine waits for a core. The run queue delays every round trip and
// every block, as a queue in the network does, so timeouts and the expected time of a new stream include it. Otherwise busy
// cores make all requests late, and their replacements add load (journal/starved-cores.md). It is safe for concurrent use.
type schedulingMeter struct {
	mutex     sync.Mutex
	peakDelay time.Duration // as of sampledAt
	sampledAt time.Time
	dueAt     time.Time // of the pending sample, or zero
}

// getDelay returns the highest recent delay, and schedules a sample. An overdue sample counts at once,
// because after a stall the caller may run before the goroutines that have data to read.
func (m *schedulingMeter) getDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.dueAt.IsZero() {
		m.dueAt = now.Add(minProbeInterval)
		time.AfterFunc(minProbeInterval, m.takeSample)
	}
	return m.computeDelay(now)
}

func (m *schedulingMeter) takeSample() {
	runtime.Gosched() // a timer's goroutine starts ahead of the run queue
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.peakDelay, m.sampledAt, m.dueAt = m.computeDelay(now), now, time.Time{}
}

// computeDelay is bounded, so that a long suspension is soon forgotten. It requires m.mutex.
func (m *schedulingMeter) computeDelay(now time.Time) time.Duration {
	decay := math.Exp(-now.Sub(m.sampledAt).Seconds() / meterTimeConstant.Seconds())
	return max(time.Duration(decay*float64(m.peakDelay)), min(now.Sub(m.dueAt), BaseStallTimeout))
}

// ExtendTimeout adds to timeout what busy cores add to an exchange at present.
func (h *Health) ExtendTimeout(timeout time.Duration) time.Duration {
	return timeout + stallRoundTrips*h.paths.scheduling.getDelay()
}

// WaitForReply returns when done is closed, ctx ends, or the extended timeout has passed since startedAt.
func (h *Health) WaitForReply(ctx context.Context, done <-chan struct{}, startedAt time.Time, timeout time.Duration) {
	for ctx.Err() == nil && time.Since(startedAt) < h.ExtendTimeout(timeout) {
		select {
		case <-done:
			return
		case <-time.After(minProbeInterval):
		}
	}
}
