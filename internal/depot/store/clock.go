package store

import (
	"time"

	"github.com/suvela/depotfs/internal/clock"
	"github.com/suvela/depotfs/internal/platform"
)

// leaseTime is the time since the store was created, downtime included.
// Deadlines are stored in it, so they do not depend on the wall clock.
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
	wallNanos int64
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

// extrapolateTime returns the lease time at a later reading. It trusts the wall
// clock only across a reboot, and never goes backwards.
func (s clockStamp) extrapolateTime(now machineTime) leaseTime {
	elapsed := time.Duration(now.wallNanos - s.machine.wallNanos)
	if now.boot == s.machine.boot && now.boot != (platform.BootID{}) {
		elapsed = now.uptime - s.machine.uptime
	}
	return s.lease + leaseTime(max(elapsed, 0))
}
