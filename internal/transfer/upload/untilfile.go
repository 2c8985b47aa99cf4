package upload

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

const (
	// maxStatusLength is far more than a zero and its white space need.
	maxStatusLength = 4 << 10
	// emptyStatusTimeout limits the wait for the command that has created the until-file to write its status.
	emptyStatusTimeout = time.Minute
)

var errRunFailed = errors.New("the run has failed")

// untilFile is the file that ends a watch. It is safe for concurrent use.
type untilFile struct {
	path string // empty if there is none

	mutex       sync.Mutex // guards the fields below
	firstSeenAt time.Time
	end         runEnd
	failure     error
}

// readEnd fails with errRunFailed exactly if it returns runFailed. A failure is final, and a success lasts only as long as the
// file says so, because the next job may remove or rewrite it.
func (f *untilFile) readEnd() (runEnd, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.firstSeenAt.IsZero() {
		if _, err := os.Lstat(f.path); err != nil {
			return runGoesOn, nil //nolint:nilerr // the run goes on until the file is seen
		}
		f.firstSeenAt = time.Now()
	}
	if f.failure == nil {
		var reason error
		if f.end, reason = f.parseStatus(); reason != nil {
			f.end, f.failure = runFailed, fmt.Errorf("%w: %w; what it wrote is saved, and stays unfinished", errRunFailed, reason)
		}
	}
	return f.end, f.failure
}

func (f *untilFile) parseStatus() (runEnd, error) {
	info, err := os.Stat(f.path)
	switch {
	case localsource.IsAbsent(err):
		return 0, fmt.Errorf("%s was removed before the upload had ended, so another job may have begun", f.path)
	case err != nil || info.IsDir():
		return runIsComplete, err
	case !info.Mode().IsRegular():
		return 0, fmt.Errorf("%s is neither a regular file nor a directory", f.path)
	}
	file, err := os.Open(f.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxStatusLength))
	switch status := strings.TrimSpace(string(text)); {
	case err != nil || status == "0" && len(text) < maxStatusLength:
		return runSucceeded, err
	case status != "" || f.end != runGoesOn:
		return 0, fmt.Errorf("%s holds the status %.40q, expected 0", f.path, status)
	case time.Since(f.firstSeenAt) >= emptyStatusTimeout:
		return 0, fmt.Errorf("%s has stayed empty for %v, expected the status 0", f.path, emptyStatusTimeout)
	default:
		return runGoesOn, nil
	}
}

// isEntry reports whether entry is the file. It is never removed, since a watch that
// is killed at its end would otherwise wait for ever when it is run again.
func (f *untilFile) isEntry(entry *localsource.Entry) bool {
	if filepath.Base(f.path) != filepath.Base(entry.Path) {
		return false
	}
	info, err := os.Lstat(f.path)
	entryInfo, entryErr := os.Lstat(entry.Path)
	return err == nil && entryErr == nil && os.SameFile(info, entryInfo)
}

// readEnd returns what the until-file says. Without a watch, the command itself ends the run unless it is partial.
func (p *put) readEnd() (runEnd, error) {
	if p.watch != nil {
		return p.watch.untilFile.readEnd()
	} else if p.isPartial {
		return runGoesOn, nil
	}
	return runIsComplete, nil
}
