package measure

import (
	"fmt"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// Latencies collects the duration of each request by operation. The zero value is
// empty. TimeRequest may run concurrently with itself, but not with the other methods.
type Latencies struct {
	mutex        sync.Mutex
	milliseconds map[string][]float64
}

// TimeRequest records the duration of send if it succeeds.
func (l *Latencies) TimeRequest(operation string, send func() error) error {
	start := time.Now()
	if err := send(); err != nil {
		return fmt.Errorf("%s: %w", operation, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.milliseconds == nil {
		l.milliseconds = map[string][]float64{}
	}
	l.milliseconds[operation] = append(l.milliseconds[operation], time.Since(start).Seconds()*1000)
	return nil
}

// CountRequests returns the number of successful requests of one operation.
func (l *Latencies) CountRequests(operation string) int { return len(l.milliseconds[operation]) }

// GetPercentile returns a percentile in milliseconds over the given operations.
func (l *Latencies) GetPercentile(percent float64, operations ...string) float64 {
	var values []float64
	for _, operation := range operations {
		values = append(values, l.milliseconds[operation]...)
	}
	return statistics.Percentile(values, percent)
}
