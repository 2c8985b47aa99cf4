package platform

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// processTick is the unit of the times in /proc on every architecture.
const processTick = 10 * time.Millisecond

// ReadProcessStartTime returns when this process was forked, rounded down to a tick, or the zero time if that is unknown.
func ReadProcessStartTime() time.Time {
	process, err := procfs.Self()
	if err != nil {
		return time.Time{}
	}
	status, err := process.Stat()
	var uptime unix.Timespec
	if now := time.Now(); err == nil && unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) == nil {
		return now.Add(min(0, time.Duration(status.Starttime)*processTick-time.Duration(uptime.Nano())))
	}
	return time.Time{}
}
