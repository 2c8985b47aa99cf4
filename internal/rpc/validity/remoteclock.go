package validity

import (
	"fmt"
	"net/http"
	"sync"
	"time"
)

// driftDivisor allows the local clock to run faster than the remote one by one part in 1,000.
const driftDivisor = 1000

// RemoteClock is a lower bound on the monotonic clock of another process. The zero value has no reading.
type RemoteClock struct {
	mutex      sync.Mutex
	id         uint64
	reading    time.Duration
	receivedAt time.Time
}

// RecordReading takes a reading of the clock with id. It keeps an earlier one that was delayed less.
func (c *RemoteClock) RecordReading(id uint64, reading time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); id != c.id || reading > c.extrapolateReading(now) {
		c.id, c.reading, c.receivedAt = id, reading, now
	}
}

func (c *RemoteClock) extrapolateReading(at time.Time) time.Duration {
	elapsed := at.Sub(c.receivedAt)
	return c.reading + elapsed - elapsed.Abs()/driftDivisor
}

// ConvertTime returns a reading that the clock with id has reached at the local time at. id is zero if there is none.
func (c *RemoteClock) ConvertTime(at time.Time) (id uint64, reading time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.id == 0 {
		return 0, 0
	}
	return c.id, c.extrapolateReading(at)
}

// RecordResponse takes the reading in a manager's response, if it has one.
func (c *RemoteClock) RecordResponse(header http.Header) {
	var id uint64
	var reading time.Duration
	if _, err := fmt.Sscanf(header.Get(clockHeader), clockFormat, &id, &reading); err == nil {
		c.RecordReading(id, reading)
	}
}

// SetPeriod makes the request with requestID valid for at most period from when it gets its connection to the clock's manager.
func (c *RemoteClock) SetPeriod(header http.Header, requestID string, period time.Duration) {
	clockID, reading := c.ConvertTime(time.Now())
	header.Set(requestHeader, fmt.Sprintf(requestFormat, requestID, period, clockID, reading))
}
