package failstop

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

// faultVariable carries a Fault to the next program image, since the disk cannot.
const faultVariable = "DEPOTFS_STORAGE_FAULT"

// stableUptime is how long storage must work before earlier faults are forgotten.
const stableUptime = time.Hour

const startRetryInterval = time.Second

// Kind is the way in which a manager's storage has failed. It is empty if the storage works.
type Kind string

// The kinds of fault.
const (
	Unwritable Kind = "unwritable"
	Unreadable Kind = "unreadable"
	Damaged    Kind = "damaged"
	Unapplied  Kind = "behind the log" // by ErrUnappliedEntry
)

// Fault is the state of a manager's storage at the start of the program.
type Fault struct {
	Kind  Kind   `json:"kind"`
	Cause string `json:"cause"`
	// Count is the number of faults in a row, each soon after the recovery from the last.
	Count int `json:"count"`
}

func (f Fault) String() string {
	if f.Kind == "" {
		return ""
	}
	return "its data directory is " + string(f.Kind) + ": " + f.Cause
}

var (
	startedAt = time.Now()
	// restartMutex is never unlocked, so that no goroutine continues after it has seen a fault.
	restartMutex sync.Mutex
)

// GetFault returns the fault that [Restart] passed to this program.
func GetFault() (fault Fault) {
	_ = json.Unmarshal([]byte(os.Getenv(faultVariable)), &fault) // the variable is unset at an ordinary start
	return fault
}

// Restart replaces the program with a new copy of itself, in the same process and with the same
// arguments. The new one finds kind and cause in [GetFault]. Restart does not return.
func Restart(kind Kind, cause string) {
	restartMutex.Lock()
	previous, fault := GetFault(), Fault{Kind: kind, Cause: cause}
	if previous.Kind != "" || time.Since(startedAt) < stableUptime {
		fault.Count = previous.Count
	}
	if kind != "" {
		fault.Count++
	}
	encoded, _ := json.Marshal(fault) // strings and integers always encode
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, faultVariable+"=") })
	replaceProgram(append(environment, faultVariable+"="+string(encoded)))
}

// RetryStart repeats the start of a program that [Restart] has started, if err is a disk error: the disk
// that has failed may hold the node's configuration too. Otherwise, or if ctx ends, it returns err.
func RetryStart(ctx context.Context, err error) error {
	if os.Getenv(faultVariable) == "" || !IsDiskError(err) {
		return err
	}
	slog.Error("the manager renews no lease until its disk works again", "error", err.Error())
	if wait.Sleep(ctx, startRetryInterval) == nil {
		restartMutex.Lock()
		replaceProgram(os.Environ())
	}
	return err
}

func replaceProgram(environment []string) {
	path, err := os.Executable()
	if err == nil {
		err = syscall.Exec(path, os.Args, environment)
	}
	slog.Error("exiting because the manager cannot restart itself", "error", err)
	os.Exit(1)
}
