// Package clock is the one source of wall-clock time. Leases and timeouts run
// on the monotonic clock; the wall clock only validates certificates and
// estimates how long a rebooted machine was down.
package clock

import "time"

// Wall returns the wall-clock time, with no monotonic reading.
func Wall() time.Time { return time.Now().Round(0).Add(readOffset()) }
