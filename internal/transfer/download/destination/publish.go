package destination

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// ErrPartialLost means that the download must continue with the result of [Partial.Restart].
var ErrPartialLost = errors.New("its partial file was removed, or taken over by another download")

// Publish gives the file its size and attributes, waits until it is durable, and gives it
// its final name. Every byte below size must have been written or reused.
func (p *Partial) Publish(size int64, attributes exnode.Attributes) error {
	defer p.tree.acquireThread()()
	if err := p.ensureOpen(); err != nil {
		return err
	} else if err := p.setSize(size); err != nil {
		return p.describeError(err)
	}
	summary := p.tree.summarizeContent(p.file, size, p.Extents)
	setContentLabel(p.file, p.name, attributes.ModTime, summary)
	return p.describeError(p.tree.withEntry(p.name, func(final entry) error {
		err := p.replaceFinal(final, attributes)
		if err == nil {
			p.tree.recordContent(final, summary)
			p.tree.removePieces(p.name, final)
		}
		return err
	}))
}

func (p *Partial) replaceFinal(final entry, attributes exnode.Attributes) error {
	hidden := final.getSibling(p.hiddenName)
	if !p.isStaged {
		if err := p.makeDurable(hidden, attributes); err != nil {
			return err
		}
		p.tree.adjustLogStart(hidden)
	}
	if p.BeforeReplace != nil {
		if err := p.BeforeReplace(); err != nil {
			return err
		}
	}
	if p.isStaged {
		return p.overwriteInPlace(final, attributes)
	}
	return p.moveIntoPlace(hidden, final, attributes)
}

// setSize ends a file in a hole by writing its last byte, since not every file system lets ftruncate extend a file.
func (p *Partial) setSize(size int64) error {
	switch {
	case p.size > size:
		return p.file.Truncate(size)
	case p.size < size:
		return p.writeExclusive(size-1, zeroBlock[:1])
	default:
		return nil
	}
}

// makeDurable leaves the file resumable, whatever attributes.Mode is.
func (p *Partial) makeDurable(hidden entry, attributes exnode.Attributes) error {
	attributes.Mode |= resumableMode
	switch err := p.tree.syncWithAttributes(p.file, hidden, path.Base(p.name), attributes); {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return ErrPartialLost
	default:
		// The kernel reports a lost write once and keeps its page cached, so a resumed download would trust it.
		return errors.Join(err, p.Remove())
	}
}

// moveIntoPlace can publish no other file, because no other download ever creates the name hidden.
func (p *Partial) moveIntoPlace(hidden, final entry, attributes exnode.Attributes) error {
	err := p.tree.changeParent(final, func() error { return final.replaceWith(hidden) })
	isRefused := isRefusal(err) || errors.Is(err, unix.EBUSY) || errors.Is(err, unix.EEXIST)
	switch p.isPublished = err == nil; {
	case errors.Is(err, fs.ErrNotExist):
		return ErrPartialLost
	case isRefused && !p.tree.options.InPlace:
		return fmt.Errorf("%v: %w", removePath(err), ErrNotReplaceable) //nolint:errorlint // the path is that of the hidden file
	case isRefused:
		if err := p.overwriteInPlace(final, attributes); err != nil {
			return err
		}
		return p.discardCopied(hidden)
	case err != nil || attributes.Mode&resumableMode == resumableMode:
		return err
	default:
		return cmp.Or(p.tree.tolerateRefusal(final, p.file.Chmod(attributes.Mode)), p.tree.options.Syncer.Sync(p.file))
	}
}

// discardCopied removes a partial file whose content has been copied, or else leaves it empty.
func (p *Partial) discardCopied(hidden entry) error {
	const removalAttempts, removalInterval = 10, 2 * time.Millisecond
	if p.Remove() == nil {
		return nil
	}
	// FUSE removes an open file by renaming it, and learns of a close only a little later.
	err := cmp.Or(p.file.Truncate(0), p.file.Close())
	for attempt := 0; attempt < removalAttempts && hidden.remove() != nil; attempt++ {
		time.Sleep(removalInterval)
	}
	return err
}
