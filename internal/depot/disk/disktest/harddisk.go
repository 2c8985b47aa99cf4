package disktest

import (
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// These describe a HardDisk at speed 1.
const (
	HardDiskRate     = 200e6
	HardDiskSeekTime = 10 * time.Millisecond

	pageSize = 64 << 10
)

// HardDisk adds the timing of a hard disk and a page cache to a file system, for tests in simulated time. Files are contiguous.
// Like an elevator, the disk prefers a request that continues the last one, and otherwise serves the oldest.
type HardDisk struct {
	disk.FileSystem

	mutex     sync.Mutex
	pages     map[pageKey]*page // the page cache
	waiting   []pageRequest
	head      pageKey // the page that needs no seek
	isServing bool
	speed     float64
	usage     HardDiskUsage
}

type pageKey struct {
	path  string
	index int64
}

type page struct {
	isDirty bool
	pending chan struct{} // nil unless the page is being read or written
}

type pageRequest struct {
	pageKey
	*page
}

// HardDiskUsage counts the work of a HardDisk.
type HardDiskUsage struct{ ByteCount, SeekCount, SyncCount int64 }

// NewHardDisk returns a disk at speed 1, with an empty page cache.
func NewHardDisk(content disk.FileSystem) *HardDisk {
	return &HardDisk{FileSystem: content, pages: map[pageKey]*page{}, speed: 1}
}

// SetSpeed multiplies the speed of transfers and seeks by speed. Zero pauses the disk.
func (d *HardDisk) SetSpeed(speed float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.speed = speed
	d.startServingLocked()
}

// GetUsage returns the work so far.
func (d *HardDisk) GetUsage() HardDiskUsage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usage
}

// DropCaches forgets every page, as if the disk had all of them.
func (d *HardDisk) DropCaches() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.pages)
}

func (d *HardDisk) startServingLocked() {
	if !d.isServing {
		d.isServing = true
		go d.serveRequests()
	}
}

func (d *HardDisk) serveRequests() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.waiting) > 0 && d.speed > 0 {
		seconds := pageSize / HardDiskRate
		index := slices.IndexFunc(d.waiting, func(request pageRequest) bool { return request.pageKey == d.head })
		if index < 0 {
			index, seconds = 0, seconds+HardDiskSeekTime.Seconds()
			d.usage.SeekCount++
		}
		served := d.waiting[index]
		d.waiting, d.head = slices.Delete(d.waiting, index, index+1), pageKey{served.path, served.index + 1}
		d.usage.ByteCount += pageSize
		duration := time.Duration(seconds / d.speed * float64(time.Second))
		d.mutex.Unlock()
		time.Sleep(duration)
		d.mutex.Lock()
		close(served.pending)
		served.pending = nil
	}
	d.isServing = false
}

// visitPages calls visit, with the mutex held, for each page of a range.
func (d *HardDisk) visitPages(path string, offset, length int64, visit func(pageKey)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := offset / pageSize; index*pageSize < offset+length; index++ {
		visit(pageKey{path, index})
	}
}

// submit reads the missing pages of a range, or writes its dirty ones.
func (d *HardDisk) submit(path string, offset, length int64, isWrite bool) (wait func()) {
	var pending []chan struct{}
	d.visitPages(path, offset, length, func(key pageKey) {
		cached := d.pages[key]
		if cached == nil && !isWrite || cached != nil && cached.isDirty && cached.pending == nil && isWrite {
			cached = &page{pending: make(chan struct{})}
			d.pages[key], d.waiting = cached, append(d.waiting, pageRequest{key, cached})
			d.startServingLocked()
		}
		if cached != nil && cached.pending != nil {
			pending = append(pending, cached.pending)
		}
	})
	return func() {
		for _, done := range pending {
			<-done
		}
	}
}

// commitMetadata writes the file system's journal. Syncs that find a write of it pending share that.
func (d *HardDisk) commitMetadata() {
	const journalPath = ""
	d.visitPages(journalPath, 0, 1, func(key pageKey) {
		if cached := d.pages[key]; cached == nil || cached.pending == nil {
			d.pages[key] = &page{isDirty: true}
			d.usage.SyncCount++
		}
	})
	d.submit(journalPath, 0, 1, true)()
}

// SyncDirectory implements [disk.FileSystem].
func (d *HardDisk) SyncDirectory(path string) error {
	d.commitMetadata()
	return d.FileSystem.SyncDirectory(path)
}

// OpenFile implements [disk.FileSystem].
func (d *HardDisk) OpenFile(path string, flags int) (disk.File, error) {
	opened, err := d.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return hardDiskFile{opened, d, path}, nil
}

type hardDiskFile struct {
	disk.File
	disk *HardDisk
	path string
}

func (f hardDiskFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.StartPrefetch(offset, int64(len(buffer)))()
	return f.File.ReadAt(buffer, offset)
}

func (f hardDiskFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.visitPages(f.path, offset, int64(len(data)), func(key pageKey) { f.disk.pages[key] = &page{isDirty: true} })
	return f.File.WriteAt(data, offset)
}

func (f hardDiskFile) SyncData() error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	f.disk.submit(f.path, 0, info.Size, true)()
	f.disk.commitMetadata()
	return f.File.SyncData()
}

func (f hardDiskFile) StartWriteback(offset, length int64) {
	f.disk.submit(f.path, offset, length, true)
}

func (f hardDiskFile) WriteBack(offset, length int64) error {
	f.disk.submit(f.path, offset, length, true)()
	return f.File.WriteBack(offset, length)
}

func (f hardDiskFile) StartPrefetch(offset, length int64) func() {
	return f.disk.submit(f.path, offset, length, false)
}

func (f hardDiskFile) IsCached(offset, length int64) bool {
	isCached := true
	f.disk.visitPages(f.path, offset, length, func(key pageKey) {
		isCached = isCached && f.disk.pages[key] != nil && f.disk.pages[key].pending == nil
	})
	return isCached
}

func (f hardDiskFile) DropCache(offset, length int64) {
	f.disk.visitPages(f.path, offset, length, func(key pageKey) {
		if cached := f.disk.pages[key]; cached != nil && !cached.isDirty {
			delete(f.disk.pages, key)
		}
	})
}
