package failstop

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/suvela/depotfs/internal/base/platform"
)

// monitoredFile reports the duration and the failure of each call to its owner.
type monitoredFile struct {
	vfs.File
	owner *Monitor
	path  string
	log   *logTracker // nil for other files
}

func (f *monitoredFile) Read(buffer []byte) (int, error) {
	defer f.owner.pendingReads.beginCall(f.path)()
	count, err := f.File.Read(buffer)
	return count, f.owner.checkReadError(err)
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.owner.pendingReads.beginCall(f.path)()
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.owner.checkReadError(err)
}

func (f *monitoredFile) Prefetch(offset, length int64) error {
	defer f.owner.pendingReads.beginCall(f.path)()
	return f.File.Prefetch(offset, length)
}

func (f *monitoredFile) Write(data []byte) (count int, err error) {
	defer f.owner.pendingWrites.beginCall(f.path)()
	if f.log == nil {
		count, err = f.File.Write(data)
	} else {
		count, err = f.log.writeData(data)
	}
	return count, f.owner.checkWriteError(err)
}

func (f *monitoredFile) Close() error {
	defer f.owner.pendingWrites.beginCall(f.path)()
	f.owner.openLogs.Delete(f.log)
	return f.File.Close()
}

func (f *monitoredFile) Sync() error { return f.runSync(f.File.Sync) }

func (f *monitoredFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f *monitoredFile) runSync(sync func() error) error {
	defer f.owner.pendingWrites.beginCall(f.path)()
	platform.DelaySync()
	return f.owner.checkWriteError(sync())
}

func (f *monitoredFile) SyncTo(length int64) (bool, error) {
	defer f.owner.pendingWrites.beginCall(f.path)()
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.owner.checkWriteError(err)
}

// Preallocate leaves a failure to Pebble, which tolerates it.
func (f *monitoredFile) Preallocate(offset, length int64) error {
	defer f.owner.pendingWrites.beginCall(f.path)()
	return f.File.Preallocate(offset, length)
}
