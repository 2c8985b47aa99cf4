package statistics

import (
	"sync"
	"time"
)

// BusyTimer sums the time in which at least one operation runs. The zero value is ready to use, and is safe for concurrent use.
type BusyTimer struct {
	mutex        sync.Mutex
	runningCount int
	total        time.Duration
	updatedAt    time.Time
}

// AddOperations takes operations that have started or, if negative, ended. It returns the sum so far.
func (t *BusyTimer) AddOperations(operationCount int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if t.runningCount > 0 {
		t.total += now.Sub(t.updatedAt)
	}
	t.runningCount, t.updatedAt = t.runningCount+operationCount, now
	return t.total
}

// GetTotal returns the sum so far.
func (t *BusyTimer) GetTotal() time.Duration { return t.AddOperations(0) }
