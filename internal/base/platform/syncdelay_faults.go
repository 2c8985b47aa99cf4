//go:build faults

package platform

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// DelaySync lets a fault run starve the disk of one process. It sleeps for a random time up to
// the duration in $DEPOTFS_SYNC_DELAYS/PID, if there is one. Release builds do not include it.
func DelaySync() {
	text, _ := os.ReadFile(filepath.Join(os.Getenv("DEPOTFS_SYNC_DELAYS"), strconv.Itoa(os.Getpid())))
	if maxDelay, _ := time.ParseDuration(string(text)); maxDelay > 0 {
		time.Sleep(rand.N(maxDelay))
	}
}
