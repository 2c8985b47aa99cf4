package diskqueue

import (
	"math"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// utilizationTime is the time after which a busy period has lost 63% of its weight.
const utilizationTime = 5 * time.Second

// utilization is the recent share of the time in which a request was in the queue. It is safe for concurrent use.
type utilization struct {
	mutex        sync.Mutex
	requestCount int
	share        float64
	updatedAt    time.Time
	busy         statistics.BusyTimer
}

// addRequests takes requests that have started or, if negative, ended. It returns the current share.
func (u *utilization) addRequests(requestCount int) float64 {
	u.busy.AddOperations(requestCount)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now, current := time.Now(), float64(min(u.requestCount, 1))
	u.share = current + (u.share-current)*math.Exp(-now.Sub(u.updatedAt).Seconds()/utilizationTime.Seconds())
	u.requestCount, u.updatedAt = u.requestCount+requestCount, now
	return u.share
}

// GetBusyTime returns the total time with requests other than those of ClassIdle.
func (q *Queue) GetBusyTime() time.Duration { return q.utilization.busy.GetTotal() }
