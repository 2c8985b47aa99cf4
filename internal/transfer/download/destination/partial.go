package destination

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/atomicfile"
)

const (
	// With fewer than minCoresForMapping, the CPU that mapped writes cost slows a download (journal/download-writes.md).
	minCoresForMapping = 8
	// growthStep makes resizing rare, since it waits for the write in progress.
	growthStep = 256 << 20
)

// resumableMode is the access that a later download needs to a partial file.
const resumableMode fs.FileMode = 0o600

// Partial is an incomplete file under a hidden name. It survives an interrupted
// download, and needs no record of what it holds: ReuseExtent re-verifies it.
//
// Write, MayReuse and ReuseExtent are safe for concurrent use; the other methods are not.
type Partial struct {
	// BeforeReplace, if set, is called by Publish after its slow steps, just before the final name changes. An error stops that.
	BeforeReplace func() error
	// Extents, if set, are those of the content, from which Publish computes the file's label and its records in the delivery log.
	Extents iter.Seq2[exnode.Extent, error]
	// IsOneWrite means that Publish follows a single Write, so that nothing is gained by mapping the file or by an early write-back.
	IsOneWrite bool

	tree             *Tree
	name, contentKey string
	mode             fs.FileMode
	// resumed is what Resume found: nil, file itself, or a partial file that is only read.
	resumed     *os.File
	resumedSize int64
	isPublished bool

	writes writeQueue

	mutex        sync.Mutex   // guards the fields below
	hiddenName   string       // in the directory of name
	isStaged     bool         // the file is nameless, and outside the tree
	file         *os.File     // nil until first needed
	size         int64        // once every write in progress has ended
	mappableSize int64        // the file is known to be this long
	mapping      *fileMapping // nil unless mapping helps
}

// NewPartial returns the partial file of name. It holds no descriptor until it is used. Downloads that pass
// equal contentKeys must write equal bytes. The file is created with mode, since a share may refuse to change it.
func (t *Tree) NewPartial(name, contentKey string, mode fs.FileMode) *Partial {
	return &Partial{tree: t, name: name, contentKey: contentKey, mode: mode | resumableMode}
}

// Write stores verified data at offset. Long runs of zeros take no disk space.
func (p *Partial) Write(offset int64, data []byte) error {
	defer p.tree.acquireThread()()
	if err := p.ensureOpen(); err != nil {
		return err
	}
	err := writeSparsely(p.file, offset, data, p.writeRun)
	if !p.IsOneWrite {
		p.tree.options.Syncer.StartWriteback(p.file, offset, int64(len(data)))
	}
	return p.describeError(err)
}

func (p *Partial) writeRun(offset int64, data []byte) error {
	p.mutex.Lock()
	p.size = max(p.size, offset+int64(len(data)))
	p.mutex.Unlock()
	return p.writes.write(offset, data)
}

func (p *Partial) writeExclusive(offset int64, data []byte) error {
	_, err := p.file.WriteAt(data, offset)
	return err
}

func (p *Partial) writeMapped(offset int64, data []byte) error {
	if err := p.growFile(offset + int64(len(data))); err != nil {
		return err
	}
	return p.mapping.write(offset, data)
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

// Remove deletes a partial file that was not published.
func (p *Partial) Remove() error { return p.removeUpTo(math.MaxInt64) }

// removeUpTo removes the file if it still has its hidden name, and is no longer than maxSize.
func (p *Partial) removeUpTo(maxSize int64) error {
	if p.hiddenName == "" {
		return nil
	}
	return p.tree.withEntry(p.name, func(final entry) error {
		hidden := final.getSibling(p.hiddenName)
		if stat, err := hidden.stat(); err != nil || stat.Size > maxSize {
			return nil //nolint:nilerr // the file is no longer there
		}
		if err := p.tree.changeParent(hidden, hidden.remove); !errors.Is(err, fs.ErrNotExist) { // another download may have taken it over
			return err
		}
		return nil
	})
}

// Sync makes what has been written durable. After an error, any of it may be lost.
func (p *Partial) Sync() error {
	defer p.tree.acquireThread()()
	if err := p.ensureOpen(); err != nil {
		return err
	}
	return p.tree.options.Syncer.Sync(p.file)
}

// Suspend must follow Sync. It releases the descriptors, and the next use opens the file again.
func (p *Partial) Suspend() {
	if p.isStaged || p.file == nil {
		return
	}
	if p.mapping != nil {
		p.mapping.unmap()
	}
	p.closeResumed()
	p.file.Close()
	p.file, p.resumed, p.resumedSize, p.mapping = nil, nil, 0, nil
}

// Close releases the file. Unless it was published, it stays for a later download to resume.
func (p *Partial) Close() {
	if p.mapping != nil {
		p.mapping.unmap()
	}
	if p.closeResumed(); p.file == nil {
		return
	}
	switch {
	case p.isPublished:
	case atomicfile.Flush(p.file) != nil:
		_ = p.Remove() // a resumed download would trust the cached pages of a lost write
	case p.size == 0:
		_ = p.removeUpTo(0) // it has nothing to resume
	}
	p.file.Close()
}

func (p *Partial) ensureOpen() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file != nil {
		return nil
	}
	if _, err := p.tree.ClaimName(p.name); err != nil {
		return err
	}
	err := p.tree.withEntry(p.name, func(final entry) error {
		if p.hiddenName != "" {
			return p.reopenHidden(final)
		}
		err := p.createHidden(final)
		if !errors.Is(err, fs.ErrPermission) || !final.isWritable() {
			return err
		} else if !p.tree.options.InPlace {
			return fmt.Errorf("%v: %w", removePath(err), ErrNotReplaceable) //nolint:errorlint // the path is that of the hidden file
		}
		p.file, err = createNamelessFile()
		p.isStaged = err == nil
		return err
	})
	if err != nil {
		return p.describeError(err)
	}
	p.prepareWrites()
	return nil
}

// prepareWrites follows the opening of p.file.
func (p *Partial) prepareWrites() {
	p.writes.writeExclusive = p.writeExclusive
	if !p.IsOneWrite && runtime.GOMAXPROCS(0) >= minCoresForMapping && benefitsFromMapping(p.file) {
		p.mapping, p.writes.writeMapped = newFileMapping(p.file), p.writeMapped
	}
}

// describeError names the final path, which the user knows, instead of the hidden one.
func (p *Partial) describeError(err error) error {
	if err == nil {
		return nil
	}
	switch finalPath := filepath.Join(p.tree.root.Name(), p.name); {
	case errors.Is(err, syscall.ESTALE): // on NFS, another host has removed the file
		return fmt.Errorf("write %s: %w", finalPath, ErrPartialLost)
	case p.isStaged:
		return fmt.Errorf("write %s by way of %s: %w", finalPath, os.TempDir(), removePath(err))
	default:
		return fmt.Errorf("write %s: %w", finalPath, removePath(err))
	}
}

// holeSize is the shortest run of zeros that is left as a hole.
const holeSize = exnode.BlockSize

var zeroBlock [holeSize]byte

func isZero(data []byte) bool { return bytes.Equal(data, zeroBlock[:len(data)]) }

// writeSparsely passes to write the parts of data that file does not hold already as zeros. It reads
// the file to find out, because a resumed download or a prefetch may have left other bytes there.
func writeSparsely(file io.ReaderAt, offset int64, data []byte, write writeFunc) error {
	var existing []byte
	runStart, position := 0, 0
	for block := range slices.Chunk(data, holeSize) {
		blockStart := position
		position += len(block)
		if len(block) < holeSize || !isZero(block) {
			continue
		}
		existing = slices.Grow(existing, holeSize)
		length, err := file.ReadAt(existing[:holeSize], offset+int64(blockStart))
		if err != nil && !errors.Is(err, io.EOF) || !isZero(existing[:length]) {
			continue
		}
		if runStart < blockStart {
			if err := write(offset+int64(runStart), data[runStart:blockStart]); err != nil {
				return err
			}
		}
		runStart = position
	}
	if runStart == len(data) {
		return nil
	}
	return write(offset+int64(runStart), data[runStart:])
}
