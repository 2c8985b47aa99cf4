package destination

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"sync"

	"github.com/suvela/depotfs/exnode"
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
	tree             *Tree
	name, contentKey string
	// resumed is what Resume found: nil, file itself, or the unlinked partial file of another content.
	resumed     *os.File
	resumedSize int64

	writes writeQueue

	mutex         sync.Mutex // guards the fields below
	final, hidden entry
	file          *os.File     // locked against other processes; nil until first needed
	size          int64        // once every write in progress has ended
	mappableSize  int64        // the file is known to be this long
	mapping       *fileMapping // nil unless mapping helps
}

// NewPartial returns the partial file of name. It holds no descriptor until it is used.
// Downloads that pass equal contentKeys must write equal bytes.
func (t *Tree) NewPartial(name, contentKey string) *Partial {
	return &Partial{tree: t, name: name, contentKey: contentKey}
}

// Write stores verified data at offset.
func (p *Partial) Write(offset int64, data []byte) error {
	if err := p.prepareWrite(offset + int64(len(data))); err != nil {
		return err
	}
	err := p.writes.write(offset, data)
	p.tree.syncer.StartWriteback(p.file, offset, int64(len(data)))
	return p.describeError(err)
}

func (p *Partial) prepareWrite(end int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.ensureOpen()
	p.size = max(p.size, end)
	return err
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

// Publish gives the file its size and attributes, waits until it is durable, and gives it
// its final name. Every byte below size must have been written or reused.
func (p *Partial) Publish(size int64, attributes exnode.Attributes) error {
	if err := p.ensureOpen(); err != nil {
		return err
	}
	err := cmp.Or(p.setSizeAndAttributes(size, attributes), p.tree.syncer.Sync(p.file))
	if _, isCurrent := p.hidden.refersTo(p.file); !isCurrent {
		return p.describeError(errors.New("its partial file was removed, or taken over by another download"))
	}
	if err != nil {
		// The kernel reports a lost write once and keeps its page cached, so a resumed download would trust it.
		return errors.Join(p.describeError(err), p.hidden.remove())
	}
	if err := p.final.replaceWith(p.hidden); err != nil || attributes.Mode&resumableMode == resumableMode {
		return err
	}
	return p.describeError(cmp.Or(p.file.Chmod(attributes.Mode), p.tree.syncer.Sync(p.file)))
}

// setSizeAndAttributes leaves the file resumable, whatever attributes.Mode is.
func (p *Partial) setSizeAndAttributes(size int64, attributes exnode.Attributes) error {
	if p.size > size {
		if err := p.file.Truncate(size); err != nil {
			return err
		}
	}
	if err := p.hidden.setModTime(attributes.ModTime); err != nil {
		return err
	}
	return p.file.Chmod(attributes.Mode | resumableMode)
}

// Remove deletes a partial file that was not published.
func (p *Partial) Remove() error {
	if p.file == nil {
		return nil
	}
	return p.hidden.remove()
}

// Close releases the file. Unless it was published, it stays for a later download to resume.
func (p *Partial) Close() {
	if p.file == nil {
		return
	}
	if p.size == 0 {
		if size, isCurrent := p.hidden.refersTo(p.file); isCurrent && size == 0 {
			_ = p.Remove() // it has nothing to resume
		}
	}
	if p.mapping != nil {
		p.mapping.unmap()
	}
	p.closeResumed()
	p.file.Close()
	p.final.parent.Close()
}

func (p *Partial) ensureOpen() error {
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
	p.final, p.hidden = final, final.getPartialEntry(p.contentKey)
	if p.file, p.size, err = openLocked(p.hidden, os.O_CREATE); err != nil {
		final.parent.Close()
		return p.describeError(err)
	}
	p.writes.writeExclusive = p.writeExclusive
	if runtime.GOMAXPROCS(0) >= minCoresForMapping && benefitsFromMapping(p.file) {
		p.mapping, p.writes.writeMapped = newFileMapping(p.file), p.writeMapped
	}
	return nil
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
