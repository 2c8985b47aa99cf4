package diskqueue

import (
	"sync"
	"time"
)

// A depot's part of a fast device that others share can be as slow as a hard disk, but gains nothing from being scheduled like one.
// So the disk also counts as fast for fastRetention after the whole device has had minFastRate for deviceSampleTime.
const deviceSampleTime, fastRetention = 100 * time.Millisecond, 3 * time.Second

// deviceMeter is safe for concurrent use.
type deviceMeter struct {
	mutex             sync.Mutex
	countBytes        func() int64 // nil if the device is unknown
	byteCount         int64
	sampledAt, fastAt time.Time
}

// WatchDevice takes a function that returns the bytes that the disk has moved for all its users.
func (q *Queue) WatchDevice(countBytes func() int64) {
	q.device.mutex.Lock()
	defer q.device.mutex.Unlock()
	q.device.countBytes, q.device.byteCount, q.device.sampledAt = countBytes, countBytes(), time.Now()
}

func (m *deviceMeter) isFast() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.countBytes != nil && time.Since(m.sampledAt) >= deviceSampleTime {
		previousBytes, previousAt := m.byteCount, m.sampledAt
		m.byteCount, m.sampledAt = m.countBytes(), time.Now()
		if previousBytes > 0 && float64(m.byteCount-previousBytes) >= minFastRate*m.sampledAt.Sub(previousAt).Seconds() {
			m.fastAt = m.sampledAt
		}
	}
	return time.Since(m.fastAt) < fastRetention
}
