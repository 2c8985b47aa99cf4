//go:build !linux

package platform

import "time"

var initTime = time.Now()

// ReadProcessStartTime returns when this program began to run.
func ReadProcessStartTime() time.Time { return initTime }
