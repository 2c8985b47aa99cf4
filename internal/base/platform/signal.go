package platform

import (
	"os"
	"sync"
	"syscall"
	"time"
)

// exitMutex is held for reading by the work that DeferExit protects.
var exitMutex sync.RWMutex

// DeferExit makes [PrepareExit] wait until release is called. It protects work that damages a file if it is cut short.
func DeferExit() (release func()) {
	exitMutex.RLock()
	return exitMutex.RUnlock
}

// PrepareExit returns once no work is protected by [DeferExit], and blocks any further such work for good.
// It calls onWait first if it has to wait.
func PrepareExit(onWait func()) {
	if !exitMutex.TryLock() {
		onWait()
		exitMutex.Lock()
	}
}

// ExitBySignal ends the process as if it had no handler for an ending signal.
func ExitBySignal(signal syscall.Signal) {
	const deliveryTimeout, shellSignalOffset = time.Second, 128
	restoreDefaultAction(signal)
	// Process 1 of a container is immune to its own signals, and gets the exit code that a shell would report.
	if os.Getpid() != 1 && syscall.Kill(os.Getpid(), signal) == nil {
		time.Sleep(deliveryTimeout)
	}
	os.Exit(shellSignalOffset + int(signal))
}
