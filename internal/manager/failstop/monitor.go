package failstop

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// stallTimeout is the duration from which a write or sync counts as a fault, and no longer as load.
	stallTimeout = time.Minute
	// readStallTimeout is the same for an open or read, which does not wait for other programs' dirty pages.
	readStallTimeout = 30 * time.Second
)

// Monitor is a file system that finds the faults for which no call fails: a file
// that another program has deleted or replaced while it is open, and a read or write that does not return.
type Monitor struct {
	vfs.FS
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

func (m *Monitor) trackFile(path string, inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	m.expectedPaths.Store(path, &path)
	file := &monitoredFile{File: inner, owner: m, path: path, log: newLogTracker(m.FS, path, inner)}
	if file.log != nil {
		m.openLogs.Store(file.log, nil)
	}
	return file, nil
}

// Create implements [vfs.FS].
func (m *Monitor) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer m.pendingWrites.beginCall(name)()
	inner, err := m.FS.Create(name, category)
	return m.trackFile(name, inner, err)
}

// ReuseForWrite implements [vfs.FS].
func (m *Monitor) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer m.pendingWrites.beginCall(oldName)()
	m.expectedPaths.Delete(oldName)
	inner, err := m.FS.ReuseForWrite(oldName, newName, category)
	return m.trackFile(newName, inner, err)
}

// Open implements [vfs.FS].
func (m *Monitor) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer m.pendingReads.beginCall(name)()
	inner, err := m.FS.Open(name, options...)
	if !strings.HasSuffix(name, ".sst") {
		return inner, err
	}
	return m.trackFile(name, inner, err)
}

// OpenDir implements [vfs.FS].
func (m *Monitor) OpenDir(name string) (vfs.File, error) {
	defer m.pendingReads.beginCall(name)()
	inner, err := m.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &monitoredFile{File: inner, owner: m, path: name}, nil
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

type monitoredFile struct {
	vfs.File
	owner *Monitor
	path  string
	log   *logTracker // nil for other files
}

func (f *monitoredFile) beginRead() (endRead func()) { return f.owner.pendingReads.beginCall(f.path) }

func (f *monitoredFile) beginWrite() (endWrite func()) {
	return f.owner.pendingWrites.beginCall(f.path)
}

func (f *monitoredFile) Read(buffer []byte) (int, error) {
	defer f.beginRead()()
	return f.File.Read(buffer)
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.beginRead()()
	return f.File.ReadAt(buffer, offset)
}

func (f *monitoredFile) Prefetch(offset, length int64) error {
	defer f.beginRead()()
	return f.File.Prefetch(offset, length)
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.beginWrite()()
	if f.log == nil {
		return f.File.Write(data)
	}
	return f.log.writeData(data)
}

func (f *monitoredFile) Close() error {
	defer f.beginWrite()()
	f.owner.openLogs.Delete(f.log)
	return f.File.Close()
}

func (f *monitoredFile) Sync() error {
	defer f.beginWrite()()
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() error {
	defer f.beginWrite()()
	return f.File.SyncData()
}

func (f *monitoredFile) SyncTo(length int64) (isFullSync bool, err error) {
	defer f.beginWrite()()
	return f.File.SyncTo(length)
}

func (f *monitoredFile) Preallocate(offset, length int64) error {
	defer f.beginWrite()()
	return f.File.Preallocate(offset, length)
}
