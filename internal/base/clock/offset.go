//go:build !faults

package clock

import "time"

func readOffset() time.Duration { return 0 }
