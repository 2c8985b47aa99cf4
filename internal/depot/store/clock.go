package store

import (
	"context"
	"time"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/wait"
)

// clockStampInterval bounds the running time that a reboot can leave uncounted.
const clockStampInterval = 10 * time.Minute

// leaseTime is the time for which the store's machine has run since the store was
// created. Deadlines are stored in it, so they do not depend on the wall clock.
type leaseTime time.Duration

// leaseClock maps leaseTime onto this process's monotonic clock.
type leaseClock struct{ origin time.Time }

func startLeaseClock(now leaseTime) leaseClock {
	return leaseClock{origin: time.Now().Add(-time.Duration(now))}
}

func (c leaseClock) getTime() leaseTime { return leaseTime(time.Since(c.origin)) }

func (c leaseClock) toTime(t leaseTime) time.Time { return c.origin.Add(time.Duration(t)) }

// machineTime is a reading of the clocks that outlive a process.
type machineTime struct {
	boot      platform.BootID
	uptime    time.Duration
	wallNanos int64 // stored for diagnosis; no lease depends on it
}

func readMachineTime() machineTime {
	boot, uptime := platform.ReadBootClock()
	return machineTime{boot: boot, uptime: uptime, wallNanos: clock.Wall().UnixNano()}
}

// clockStamp relates the lease clock to the machine's clocks at one instant.
type clockStamp struct {
	lease   leaseTime
	machine machineTime
}

// extrapolateTime returns the lease time at a later reading. It counts only time
// that has certainly passed, because counting too much deletes data.
func (s clockStamp) extrapolateTime(now machineTime) leaseTime {
	if now.boot != s.machine.boot || now.boot == (platform.BootID{}) {
		// No clock bounds the time since the stamp. The wall clock may be wrong, and if
		// the disk has moved to another machine, that machine's uptime began earlier.
		return s.lease
	}
	return s.lease + leaseTime(max(now.uptime-s.machine.uptime, 0))
}

// runClockStamps saves the lease time periodically. Otherwise each reboot of an
// idle store would lose all the time since its start, and its leases might never end.
func (s *Store) runClockStamps(ctx context.Context) {
	for wait.Sleep(ctx, clockStampInterval) == nil {
		s.journalMutex.Lock()
		err := s.writeJournal(false)
		s.journalMutex.Unlock()
		if err != nil {
			s.config.Logger.Error("cannot save the lease time", "error", err)
		}
	}
}
