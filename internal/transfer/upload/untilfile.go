package upload

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// maxStatusLength is more than any exit status needs.
const maxStatusLength = 4 << 10

var (
	errRunFailed = errors.New("the run has failed")
	// failurePattern matches a nonzero integer.
	failurePattern = regexp.MustCompile(`^[+-]?0*[1-9][0-9]*$`)
)

// untilFile is the local path of the file that ends a watch. It is empty if there is none.
type untilFile string

// readStatus reports whether the file exists. It fails with errRunFailed if the file holds a nonzero integer, or may hold one.
func (f untilFile) readStatus() (hasEnded bool, _ error) {
	if _, err := os.Lstat(string(f)); err != nil {
		return false, nil //nolint:nilerr // the run goes on until the file is seen
	}
	if info, err := os.Stat(string(f)); err != nil || !info.Mode().IsRegular() {
		return true, nil //nolint:nilerr // a directory or a dangling link has no status
	}
	var content []byte
	file, err := os.Open(string(f))
	if err == nil {
		defer file.Close()
		content, err = io.ReadAll(io.LimitReader(file, maxStatusLength))
	}
	if err != nil {
		return true, fmt.Errorf("%w, as far as is known: %w", errRunFailed, err)
	}
	if status := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")); failurePattern.MatchString(status) {
		return true, fmt.Errorf("%w: %s holds the status %.20s; what it wrote is saved, and stays unfinished", errRunFailed, f, status)
	}
	return true, nil
}

// isEntry reports whether entry is the file. It is never removed, since a watch that
// is killed at its end would otherwise wait for ever when it is run again.
func (f untilFile) isEntry(entry *localsource.Entry) bool {
	if filepath.Base(string(f)) != filepath.Base(entry.Path) {
		return false
	}
	info, err := os.Lstat(string(f))
	entryInfo, entryErr := os.Lstat(entry.Path)
	return err == nil && entryErr == nil && os.SameFile(info, entryInfo)
}

// checkRunStatus returns the error of readStatus, if there is a watch.
func (p *put) checkRunStatus() (err error) {
	if p.watch != nil {
		_, err = p.watch.untilFile.readStatus()
	}
	return err
}
