package wait

import (
	"sync"
	"time"
)

const (
	// A Timer runs in at least minStepCount steps of at most maxStep.
	minStepCount = 4
	maxStep      = time.Second
)

// Timer is a timeout that counts only the time for which the process runs. The monotonic clock also
// runs while a process is suspended, so an ordinary timer would attribute the silence to the peer. This
// one adds up short steps, and a suspension of any length costs at most one. It is safe for concurrent use.
type Timer struct {
	timeout  time.Duration
	onExpiry func()

	mutex      sync.Mutex
	step       *time.Timer
	stepEndsAt time.Time
	remaining  time.Duration // after the current step
	isStopped  bool
}

// AfterRunning calls onExpiry in its own goroutine once the process has run for timeout.
func AfterRunning(timeout time.Duration, onExpiry func()) *Timer {
	t := &Timer{timeout: timeout, onExpiry: onExpiry, remaining: timeout}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.step = time.AfterFunc(t.takeStep(), t.finishStep)
	return t
}

// Reset starts the whole timeout again, even if the timer has expired or been stopped.
func (t *Timer) Reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remaining, t.isStopped = t.timeout, false
	t.step.Reset(t.takeStep())
}

// Stop prevents a call of onExpiry that has not begun.
func (t *Timer) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopped = true
	t.step.Stop()
}

func (t *Timer) takeStep() time.Duration {
	step := min(t.remaining, t.timeout/minStepCount+1, maxStep)
	t.remaining, t.stepEndsAt = t.remaining-step, time.Now().Add(step)
	return step
}

func (t *Timer) finishStep() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch lateness := time.Since(t.stepEndsAt); {
	case t.isStopped || lateness < 0: // Stop or Reset came between the step's end and this call
	case t.remaining > 0:
		t.step.Reset(t.takeStep())
	case lateness > maxStep: // the process was suspended during the last step
		t.remaining = min(t.timeout, maxStep)
		t.step.Reset(t.takeStep())
	default:
		t.isStopped = true
		go t.onExpiry()
	}
}
