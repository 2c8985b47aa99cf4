package destination

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// One file accepts one write call at a time, which caps a download to tmpfs.
// Mapped writes run beside it but cost twice the CPU, so they start only when
// writes queue up and there are cores to spare (journal/download-writes.md).
const (
	minBacklogForMapping = 4
	minCoresForMapping   = 8
	maxMappedWrites      = 3
	// growthStep makes resizing rare, since it waits for the write in progress.
	growthStep = 256 << 20
)

// Partial is an incomplete file under a hidden name. It survives an interrupted
// download, and needs no record of what it holds: Contains re-verifies it.
//
// Write and Contains are safe for concurrent use; the other methods are not.
type Partial struct {
	tree *Tree
	name string
	// resumableSize is the size of the file that Resume found.
	resumableSize int64

	// writeMutex parks the writers that would otherwise spin on the kernel's inode lock.
	writeMutex  sync.Mutex
	writerCount atomic.Int32

	mutex        sync.Mutex // guards the fields below
	final        entry
	file         *os.File            // locked against other processes; nil until first needed
	size         int64               // once every write in progress has ended
	mappableSize int64               // the file is known to be this long
	mappedWrites *semaphore.Weighted // nil unless mapping helps
}

// NewPartial returns the partial file of name. It holds no descriptor until it is used.
func (t *Tree) NewPartial(name string) *Partial { return &Partial{tree: t, name: name} }

// Resume opens the partial file that an earlier download left, if there is one.
func (p *Partial) Resume() error {
	if isNew, err := p.tree.ensureDirectory(path.Dir(p.name)); isNew || err != nil {
		return err
	}
	if err := p.ensureOpen(0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	p.resumableSize = p.size
	return nil
}

// IsOpen reports whether the file was resumed or written.
func (p *Partial) IsOpen() bool { return p.file != nil }

// MayContain reports, without reading, whether the resumed file is long enough to hold the extent.
func (p *Partial) MayContain(extent exnode.Extent) bool { return extent.End() <= p.resumableSize }

// Contains reports whether the resumed file has bytes with the extent's digest.
func (p *Partial) Contains(extent exnode.Extent) bool {
	return p.MayContain(extent) && containsExtent(p.file, extent)
}

// Write stores verified data at offset.
func (p *Partial) Write(offset int64, data []byte) error {
	backlog := p.writerCount.Add(1)
	defer p.writerCount.Add(-1)
	if err := p.prepareWrite(offset + int64(len(data))); err != nil {
		return err
	}
	if backlog >= minBacklogForMapping && p.tryMappedWrite(offset, data) {
		return nil
	}
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	_, err := p.file.WriteAt(data, offset)
	return p.describeError(err)
}

func (p *Partial) prepareWrite(end int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.ensureOpen(os.O_CREATE)
	p.size = max(p.size, end)
	return err
}

// tryMappedWrite leaves any failure for an ordinary write to repeat and report.
func (p *Partial) tryMappedWrite(offset int64, data []byte) bool {
	if p.mappedWrites == nil || !p.mappedWrites.TryAcquire(1) {
		return false
	}
	defer p.mappedWrites.Release(1)
	return p.growFile(offset+int64(len(data))) == nil && writeMapped(p.file, offset, data) == nil
}

func (p *Partial) growFile(minSize int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.mappableSize >= minSize {
		return nil
	}
	if err := p.file.Truncate(p.size + growthStep); err != nil {
		return err
	}
	p.size += growthStep
	p.mappableSize = p.size
	return nil
}

// Publish gives the file its size, attributes and final name. Every byte below
// size must have been written, or confirmed by Contains.
func (p *Partial) Publish(size int64, attributes exnode.Attributes) error {
	if err := p.ensureOpen(os.O_CREATE); err != nil {
		return err
	}
	if p.size > size {
		if err := p.file.Truncate(size); err != nil {
			return p.describeError(err)
		}
	}
	if err := flushFile(p.file); err != nil {
		return p.describeError(err)
	}
	partial := p.final.getPartialEntry()
	if _, isCurrent := partial.refersTo(p.file); !isCurrent {
		return p.describeError(errors.New("its partial file was removed during the download"))
	}
	if err := partial.setModTime(attributes.ModTime, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	if err := p.final.replaceWith(partial); err != nil {
		return err
	}
	// The mode is set last, because a read-only partial file could not be resumed.
	return p.describeError(p.file.Chmod(attributes.Mode))
}

// flushFile closes a duplicate descriptor, which keeps the lock. Network file
// systems report a failed write, such as one over quota, only on close.
func flushFile(file *os.File) error {
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(duplicate)
}

// Remove deletes a partial file that was not published.
func (p *Partial) Remove() error {
	if p.file == nil {
		return nil
	}
	return p.final.getPartialEntry().remove()
}

// Close releases the file. Unless it was published, it stays for a later download to resume.
func (p *Partial) Close() {
	if p.file != nil {
		p.file.Close()
		p.final.parent.Close()
	}
}

func (p *Partial) ensureOpen(flags int) error {
	if p.file != nil {
		return nil
	}
	if err := p.tree.MakeDirectory(path.Dir(p.name)); err != nil {
		return err
	}
	final, err := p.tree.openEntry(p.name)
	if err != nil {
		return err
	}
	p.final = final
	if p.file, p.size, err = openLocked(final.getPartialEntry(), flags); err != nil {
		final.parent.Close()
	} else if runtime.GOMAXPROCS(0) >= minCoresForMapping && benefitsFromMapping(p.file) {
		p.mappedWrites = semaphore.NewWeighted(maxMappedWrites)
	}
	return p.describeError(err)
}

// describeError names the final path, which the user knows, instead of the hidden one.
func (p *Partial) describeError(err error) error {
	if err == nil {
		return nil
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathErr.Err
	}
	return fmt.Errorf("write %s: %w", p.final.getPath(), err)
}

// ErrBusy means that another download is writing the same local file.
var ErrBusy = errors.New("another download is writing this file")

// openLocked opens a partial file exclusively, so that two downloads of
// different contents to one name cannot publish a mixture.
func openLocked(partial entry, flags int) (file *os.File, size int64, err error) {
	if file, err = partial.open(os.O_RDWR | flags); err != nil {
		return nil, 0, err
	}
	// Any other error means a file system without locks, such as Lustre mounted with noflock.
	isBusy := errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	// The previous holder of the lock may have published the file after it was opened here.
	size, isCurrent := partial.refersTo(file)
	if isBusy || !isCurrent {
		file.Close()
		return nil, 0, ErrBusy
	}
	return file, size, nil
}
