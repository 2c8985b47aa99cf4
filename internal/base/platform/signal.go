package platform

import (
	"os"
	"syscall"
	"time"
)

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
