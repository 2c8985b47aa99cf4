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

// stallTimeout is the duration from which a write or sync counts as a fault, and no longer as load.
const stallTimeout = time.Minute

// Monitor is a file system that finds the faults for which no call fails: a file
// that another program has deleted while it is open, and a write that does not return.
type Monitor struct {
	vfs.FS
	// expectedPaths maps each file that must exist to a pointer that is unique to that use of the path.
	expectedPaths sync.Map
	pendingWrites sync.Map // *time.Time of the start to path
}

// CheckFiles returns [ErrDamaged] if a file that was created, or opened as a table, is missing.
func (m *Monitor) CheckFiles() error {
	for path, use := range m.expectedPaths.Range {
		if _, err := m.Stat(path.(string)); errors.Is(err, fs.ErrNotExist) {
			if currentUse, _ := m.expectedPaths.Load(path); currentUse == use {
				return fmt.Errorf("%w: %s has been deleted", ErrDamaged, path)
			}
		}
	}
	return nil
}

// CheckWrites returns an error while a write or sync has taken over stallTimeout. It does no I/O.
func (m *Monitor) CheckWrites() error {
	for startTime, path := range m.pendingWrites.Range {
		if duration := time.Since(*startTime.(*time.Time)); duration > stallTimeout {
			return fmt.Errorf("a write of %s has not returned for %s", path, duration.Round(time.Second))
		}
	}
	return nil
}

func (m *Monitor) trackFile(path string, inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	m.expectedPaths.Store(path, &path)
	return &monitoredFile{File: inner, owner: m, path: path}, nil
}

// Create implements [vfs.FS].
func (m *Monitor) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inner, err := m.FS.Create(name, category)
	return m.trackFile(name, inner, err)
}

// ReuseForWrite implements [vfs.FS].
func (m *Monitor) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.expectedPaths.Delete(oldName)
	inner, err := m.FS.ReuseForWrite(oldName, newName, category)
	return m.trackFile(newName, inner, err)
}

// Open implements [vfs.FS].
func (m *Monitor) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := m.FS.Open(name, options...)
	if !strings.HasSuffix(name, ".sst") {
		return inner, err
	}
	return m.trackFile(name, inner, err)
}

// Remove implements [vfs.FS].
func (m *Monitor) Remove(name string) error {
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
	m.expectedPaths.Delete(oldName)
	return m.FS.Rename(oldName, newName)
}

// Unwrap implements [vfs.FS].
func (m *Monitor) Unwrap() vfs.FS { return m.FS }

type monitoredFile struct {
	vfs.File
	owner *Monitor
	path  string
}

func (f *monitoredFile) beginWrite() (endWrite func()) {
	startTime := new(time.Now())
	f.owner.pendingWrites.Store(startTime, f.path)
	return func() { f.owner.pendingWrites.Delete(startTime) }
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.beginWrite()()
	return f.File.Write(data)
}

func (f *monitoredFile) Sync() error {
	defer f.beginWrite()()
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() error {
	defer f.beginWrite()()
	return f.File.SyncData()
}
