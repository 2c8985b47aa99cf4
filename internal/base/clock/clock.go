// Package clock is the one source of wall-clock time. Leases and timeouts run
// on the monotonic clock, so a wrong wall clock can invalidate certificates
// but cannot end a lease.
package clock

import "time"

// Wall returns the wall-clock time, with no monotonic reading.
func Wall() time.Time { return time.Now().Round(0).Add(readOffset()) }
