package diskqueue

import (
	"maps"
	"sync"
	"time"
)

const (
	// maxExpressTime is the age from which an express operation no longer holds up the steps.
	maxExpressTime = time.Second
	// After waiting for express operations, the steps run for resumeFactor times as long before they wait again.
	resumeFactor = 2
)

// expressSet has the operations in progress that take no turn. The zero value is ready to use, and is safe for concurrent use.
type expressSet struct {
	mutex sync.Mutex
	// deadlines has a channel for each operation, which is closed at its end.
	deadlines  map[chan struct{}]time.Time
	nextWaitAt time.Time
}

// BeginExpress announces I/O that takes no turn, such as a sync. A slow disk gets no further step until finish is called,
// because a disk that orders its requests by address serves nothing else while a stream continues.
func (q *Queue) BeginExpress() (finish func()) {
	s, finished := &q.express, make(chan struct{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deadlines == nil {
		s.deadlines = map[chan struct{}]time.Time{}
	}
	s.deadlines[finished] = time.Now().Add(maxExpressTime)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.deadlines, finished)
		close(finished)
	}
}

// waitForEarlier waits for the operations that have already begun.
func (s *expressSet) waitForEarlier() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startedAt := time.Now()
	if len(s.deadlines) == 0 || startedAt.Before(s.nextWaitAt) {
		return
	}
	earlier := maps.Clone(s.deadlines)
	s.mutex.Unlock()
	for finished, deadline := range earlier {
		select {
		case <-finished:
		case <-time.After(time.Until(deadline)):
		}
	}
	s.mutex.Lock()
	s.nextWaitAt = time.Now().Add(resumeFactor * time.Since(startedAt))
}
