package failstop

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// stallTimeout is the duration from which a write or sync counts as a fault, and no longer as load.
	stallTimeout = time.Minute
	// readStallTimeout is the same for an open or read, which does not wait for other programs' dirty pages.
	readStallTimeout = 30 * time.Second
	// An open is repeated for descriptorTimeout while the process or the host has no free file descriptor.
	// That says nothing about the disk, and a restart would need descriptors too.
	descriptorTimeout, descriptorRetryInterval = time.Minute, 100 * time.Millisecond
)

// Monitor is a file system that intercepts the calls that fail. It also finds the faults for which none does:
// a file that another program has deleted or replaced while it is open, and a read or write that does not return.
type Monitor struct {
	vfs.FS
	// Exit receives the error of any failed write or sync, or of a read that failed because
	// of the disk. It must not return, and may be called from several goroutines.
	Exit func(error)

	// expectedPaths maps each file that must exist to a pointer that is unique to that use of the path.
	expectedPaths sync.Map
	// openLogs has the *logTracker of each open write-ahead log and manifest as its keys.
	openLogs sync.Map

	pendingReads, pendingWrites pendingCalls
}

// CheckFiles returns [ErrDamaged] if a file that was created, or opened as a table, is missing, or if an open log was replaced.
// Calls must not overlap.
func (m *Monitor) CheckFiles() error {
	for path, use := range m.expectedPaths.Range {
		if _, err := m.Stat(path.(string)); errors.Is(err, fs.ErrNotExist) {
			if currentUse, _ := m.expectedPaths.Load(path); currentUse == use {
				return fmt.Errorf("%w: %s has been deleted", ErrDamaged, path)
			}
		}
	}
	for key := range m.openLogs.Range {
		if log := key.(*logTracker); log.isReplaced(m.FS) {
			if _, isOpen := m.openLogs.Load(log); isOpen {
				return fmt.Errorf("%w: %s has been replaced or truncated", ErrDamaged, log.path)
			}
		}
	}
	return nil
}

// CheckWrites returns an error while a write or sync has taken over stallTimeout. It does no I/O.
func (m *Monitor) CheckWrites() error {
	return m.pendingWrites.checkDurations("write", stallTimeout)
}

// CheckReads returns an error while an open or read has taken over readStallTimeout. It does no I/O.
func (m *Monitor) CheckReads() error {
	return m.pendingReads.checkDurations("read", readStallTimeout)
}

func (m *Monitor) checkWriteError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		m.Exit(fmt.Errorf("%w: %w", ErrUnwritable, err))
	}
	return err
}

func (m *Monitor) checkReadError(err error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !slices.Contains(harmlessReadErrors, errno) {
		m.Exit(fmt.Errorf("%w: %w", ErrUnreadable, err))
	}
	return err
}

// checkCreationError is checkWriteError for a call whose file or directory must exist.
func (m *Monitor) checkCreationError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		m.Exit(fmt.Errorf("%w: %w", ErrDamaged, err))
		return err
	}
	return m.checkWriteError(err)
}

// openFile passes a failure of open to checkError. With mustRemain, CheckFiles reports the loss of the file.
func (m *Monitor) openFile(path string, mustRemain bool, checkError func(error) error, open func() (vfs.File, error)) (vfs.File, error) {
	inner, err := open()
	for startedAt := time.Now(); isDescriptorShortage(err) && time.Since(startedAt) < descriptorTimeout; inner, err = open() {
		time.Sleep(descriptorRetryInterval)
	}
	if err != nil {
		return nil, checkError(err)
	}
	file := &monitoredFile{File: inner, owner: m, path: path}
	if mustRemain {
		m.expectedPaths.Store(path, &path)
		if file.log = newLogTracker(m.FS, path, inner); file.log != nil {
			m.openLogs.Store(file.log, nil)
		}
	}
	return file, nil
}

func isDescriptorShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// Create implements [vfs.FS].
func (m *Monitor) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer m.pendingWrites.beginCall(name)()
	return m.openFile(name, true, m.checkCreationError, func() (vfs.File, error) { return m.FS.Create(name, category) })
}

// ReuseForWrite implements [vfs.FS].
func (m *Monitor) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer m.pendingWrites.beginCall(oldName)()
	m.expectedPaths.Delete(oldName)
	return m.openFile(newName, true, m.checkCreationError, func() (vfs.File, error) {
		if _, err := m.Stat(newName); err == nil { // an earlier attempt has renamed the file
			oldName = newName
		}
		return m.FS.ReuseForWrite(oldName, newName, category)
	})
}

// Open implements [vfs.FS].
func (m *Monitor) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer m.pendingReads.beginCall(name)()
	return m.openFile(name, strings.HasSuffix(name, ".sst"), m.checkReadError, func() (vfs.File, error) { return m.FS.Open(name, options...) })
}

// OpenDir implements [vfs.FS].
func (m *Monitor) OpenDir(name string) (vfs.File, error) {
	defer m.pendingReads.beginCall(name)()
	return m.openFile(name, false, m.checkCreationError, func() (vfs.File, error) { return m.FS.OpenDir(name) })
}

// Remove implements [vfs.FS].
func (m *Monitor) Remove(name string) error {
	defer m.pendingWrites.beginCall(name)()
	m.expectedPaths.Delete(name)
	return m.FS.Remove(name)
}

// RemoveAll implements [vfs.FS].
func (m *Monitor) RemoveAll(name string) error {
	for path := range m.expectedPaths.Range {
		if strings.HasPrefix(path.(string)+"/", name+"/") {
			m.expectedPaths.Delete(path)
		}
	}
	return m.FS.RemoveAll(name)
}

// Rename implements [vfs.FS].
func (m *Monitor) Rename(oldName, newName string) error {
	defer m.pendingWrites.beginCall(oldName)()
	m.expectedPaths.Delete(oldName)
	return m.FS.Rename(oldName, newName)
}

// Unwrap implements [vfs.FS].
func (m *Monitor) Unwrap() vfs.FS { return m.FS }

// pendingCalls holds the file operations that have not returned.
type pendingCalls struct {
	paths sync.Map // *time.Time of the start to path
}

func (c *pendingCalls) beginCall(path string) (endCall func()) {
	startTime := new(time.Now())
	c.paths.Store(startTime, path)
	return func() { c.paths.Delete(startTime) }
}

// checkDurations returns an error that names operation if a call has taken over timeout.
func (c *pendingCalls) checkDurations(operation string, timeout time.Duration) error {
	for startTime, path := range c.paths.Range {
		if duration := time.Since(*startTime.(*time.Time)); duration > timeout {
			return fmt.Errorf("a %s of %s has not returned for %s", operation, path, duration.Round(time.Second))
		}
	}
	return nil
}
