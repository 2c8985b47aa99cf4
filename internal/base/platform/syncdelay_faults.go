//go:build faults

package platform

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// DelaySync lets a fault run slow down the disk of one process, or of all. It sleeps for random times up to
// the durations in $DEPOTFS_SYNC_DELAYS/PID and $DEPOTFS_SYNC_DELAYS/all, if there are any. Release builds do not include it.
func DelaySync() {
	for _, name := range []string{strconv.Itoa(os.Getpid()), "all"} {
		text, _ := os.ReadFile(filepath.Join(os.Getenv("DEPOTFS_SYNC_DELAYS"), name))
		if maxDelay, _ := time.ParseDuration(string(text)); maxDelay > 0 {
			time.Sleep(rand.N(maxDelay))
		}
	}
}
