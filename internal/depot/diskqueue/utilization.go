package diskqueue

import (
	"math"
	"sync"
	"time"
)

// utilizationTime is the time after which a busy period has lost 63% of its weight.
const utilizationTime = 5 * time.Second

// utilization is the recent share of the time in which a request was in the queue. It is safe for concurrent use.
type utilization struct {
	mutex        sync.Mutex
	requestCount int
	share        float64
	updatedAt    time.Time
}

// addRequests takes requests that have started or, if negative, ended. It returns the current share.
func (u *utilization) addRequests(requestCount int) float64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now, current := time.Now(), float64(min(u.requestCount, 1))
	u.share = current + (u.share-current)*math.Exp(-now.Sub(u.updatedAt).Seconds()/utilizationTime.Seconds())
	u.requestCount, u.updatedAt = u.requestCount+requestCount, now
	return u.share
}
