package failstop

import (
	"fmt"
	"sync"
	"time"
)

// pendingCalls holds the file operations that have not returned.
type pendingCalls struct {
	paths sync.Map // *time.Time of the start to path
}

func (c *pendingCalls) beginCall(path string) (endCall func()) {
	startTime := new(time.Now())
	c.paths.Store(startTime, path)
	return func() { c.paths.Delete(startTime) }
}

// checkDurations returns an error that names operation if a call has taken over timeout.
func (c *pendingCalls) checkDurations(operation string, timeout time.Duration) error {
	for startTime, path := range c.paths.Range {
		if duration := time.Since(*startTime.(*time.Time)); duration > timeout {
			return fmt.Errorf("a %s of %s has not returned for %s", operation, path, duration.Round(time.Second))
		}
	}
	return nil
}
