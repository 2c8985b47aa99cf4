//go:build faults

package clock

import (
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// readOffset lets a fault run step the clock of one process, by writing a
// duration to $DEPOTFS_CLOCK_OFFSETS/PID. Release builds do not include it.
func readOffset() time.Duration {
	text, _ := os.ReadFile(filepath.Join(os.Getenv("DEPOTFS_CLOCK_OFFSETS"), strconv.Itoa(os.Getpid())))
	offset, _ := time.ParseDuration(string(text))
	return offset
}
