package directory

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// A sleep of stopCheckInterval that takes twice as long has met a stop. One that takes longer than
	// maxCountedStop was an outage, which the managers have seen for themselves.
	stopCheckInterval, maxCountedStop = time.Second, 20 * time.Second
	// A process is mostly stopped while over maxStoppedShare of its recent time has had stops.
	maxStoppedShare  = 0.75
	stopTimeConstant = 30 * time.Second
)

// stopMonitor finds out whether a depot's process is stopped again and again, each time for less than the silence timeout. Its heartbeats
// then arrive, but it serves almost nothing. Only the process itself can tell that from a congested link or a busy manager.
type stopMonitor struct {
	stoppedShare    float64
	isMostlyStopped atomic.Bool
}

func (m *stopMonitor) run(ctx context.Context) {
	for startedAt := time.Now(); wait.Sleep(ctx, stopCheckInterval) == nil; startedAt = time.Now() {
		m.recordSleep(time.Since(startedAt))
	}
}

func (m *stopMonitor) recordSleep(duration time.Duration) {
	if duration > maxCountedStop {
		return
	}
	weight := 1 - math.Exp(-duration.Seconds()/stopTimeConstant.Seconds())
	if m.stoppedShare *= 1 - weight; duration >= 2*stopCheckInterval {
		m.stoppedShare += weight
	}
	m.isMostlyStopped.Store(m.stoppedShare > maxStoppedShare)
}
