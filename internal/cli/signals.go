package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/internal/base/platform"
)

const (
	// defaultCleanupTimeout ends a command that is blocked where no context reaches, as on a full pipe or a dead file server.
	defaultCleanupTimeout = time.Second
	// transferCleanupTimeout lets a transfer tell a distant manager that it has ended, and close its files.
	transferCleanupTimeout = 5 * time.Second
	// processCleanupTimeout exceeds the time that a server gives its requests, and a local cluster its nodes.
	processCleanupTimeout = 2 * time.Minute
	// repeatedSignalDelay ignores the duplicates that a closed terminal and timeout(1) send.
	repeatedSignalDelay = 300 * time.Millisecond
)

// isService reports whether the command runs until it is told to stop, so that SIGINT and SIGTERM are its normal end.
func isService(command *cobra.Command) bool {
	return slices.Contains([]string{"subscribe", "mount", "gateway", "agent", "dashboard", "run"}, command.Name())
}

func controlsLocalCluster(command *cobra.Command) bool {
	return command.Name() == "demo" || strings.Contains(command.CommandPath(), " cluster ")
}

func getCleanupTimeout(command *cobra.Command) time.Duration {
	switch name := command.Name(); {
	case name == "put" || name == "get" || name == "import" || name == "mount":
		return transferCleanupTimeout
	case isService(command) || controlsLocalCluster(command):
		return processCleanupTimeout
	default:
		return defaultCleanupTimeout
	}
}

// signalWatcher turns an ending signal into the cancellation of a context, and afterwards ends the process by
// that signal. A shell leaves a loop or a script only if its child has died of the interrupt.
type signalWatcher struct {
	signals        chan os.Signal
	stopped        chan struct{}
	received       atomic.Int32 // the first signal, or zero
	cleanupTimeout atomic.Int64
}

// watchSignals returns a context that the first ending signal cancels. The caller must call stop.
func watchSignals() (context.Context, *signalWatcher) {
	w := &signalWatcher{signals: make(chan os.Signal, 1), stopped: make(chan struct{})}
	w.cleanupTimeout.Store(int64(defaultCleanupTimeout))
	signal.Notify(w.signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT)
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		signal.Notify(w.signals, syscall.SIGHUP)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		select {
		case first := <-w.signals:
			w.received.Store(int32(first.(syscall.Signal)))
			cancel()
			w.limitCleanup()
		case <-w.stopped:
		}
	}()
	return ctx, w
}

// adaptTo is called once the command is known.
func (w *signalWatcher) adaptTo(command *cobra.Command) {
	w.cleanupTimeout.Store(int64(getCleanupTimeout(command)))
	if isService(command) || command.Name() == "demo" {
		// A closed pipe must only fail the write. Dying of it would leave a dead mount, or running nodes.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
}

// limitCleanup ends the process if the clean-up takes too long, or at a second signal.
func (w *signalWatcher) limitCleanup() {
	startedAt, deadline := time.Now(), make(chan struct{})
	timer := time.AfterFunc(time.Duration(w.cleanupTimeout.Load()), func() {
		platform.PrepareExit(func() {
			fmt.Fprintln(os.Stderr, "depotfs: waiting for a file that is being overwritten in place; another signal leaves it incomplete")
		})
		close(deadline)
	})
	defer timer.Stop()
	for {
		select {
		case <-w.stopped:
			return
		case <-w.signals:
			if time.Since(startedAt) < repeatedSignalDelay {
				continue
			}
		case <-deadline:
		}
		platform.ExitBySignal(syscall.Signal(w.received.Load()))
	}
}

// stop does not return if a signal has arrived, unless that was the way to stop a service and it has stopped cleanly.
func (w *signalWatcher) stop(isCleanServiceStop bool) {
	received := syscall.Signal(w.received.Load())
	isStopRequest := received == syscall.SIGINT || received == syscall.SIGTERM
	if received != 0 && (!isCleanServiceStop || !isStopRequest) {
		platform.ExitBySignal(received)
	}
	signal.Stop(w.signals)
	close(w.stopped)
}
