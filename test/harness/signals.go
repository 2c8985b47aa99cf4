package harness

import (
	"os"
	"os/signal"
	"syscall"
)

// A test run under nohup, or in the background of a script, inherits ignored signals and would pass
// them on. A signal that has a handler reaches child processes with its default action instead.
func init() {
	for _, inherited := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(inherited) {
			signal.Notify(make(chan os.Signal, 1), inherited)
		}
	}
}
