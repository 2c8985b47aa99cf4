package destination

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// hashBufferSize is a multiple of exnode.BlockSize that fits in a core's cache.
const hashBufferSize = 4 * exnode.BlockSize

// MakeSymlink creates a symlink, or replaces a file or symlink with one.
func (t *Tree) MakeSymlink(name string, attributes exnode.Attributes) error {
	if _, err := t.ClaimName(name); err != nil {
		return err
	}
	return t.withEntry(name, func(final entry) error {
		t.setLinkLabel(final, attributes.LinkTarget)
		if err := t.changeParent(final, func() error { return ensureSymlink(final, attributes.LinkTarget) }); err != nil {
			return err
		}
		return t.updateAttributes(final, final.name, attributes)
	})
}

func ensureSymlink(final entry, target string) error {
	err := final.makeSymlink(target)
	if err == nil || target != "" && final.readLink() == target {
		return nil
	}
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	temporary := final.getSibling(formatPartialPrefix(final.name) + temporarySuffix + rand.Text())
	if err := temporary.makeSymlink(target); err != nil {
		return &fs.PathError{Op: "replace", Path: final.getPath(), Err: removePath(err)}
	}
	if err := final.replaceWith(temporary); err != nil {
		return errors.Join(err, temporary.remove())
	}
	return nil
}

type extentSeq = iter.Seq2[exnode.Extent, error]

var errDifferent = errors.New("the local file differs")

// KeepIfIdentical reports whether the file at name already has node's content,
// and if so gives it node's attributes. It compares digests, never timestamps,
// so a local copy that was damaged or edited is not mistaken for a good one.
// It calls onMatch, concurrently, with the length of each extent that matches.
func (t *Tree) KeepIfIdentical(ctx context.Context, name string, node exnode.ExNode, onMatch func(length int64)) (bool, error) {
	return t.KeepIfExtentsMatch(ctx, name, node.File, node.CheckedExtents(), onMatch)
}

// KeepIfExtentsMatch is KeepIfIdentical for some of the extents of node.
func (t *Tree) KeepIfExtentsMatch(
	ctx context.Context, name string, node exnode.File, extents extentSeq, onMatch func(int64),
) (bool, error) {
	if _, err := t.ClaimName(name); err != nil {
		return false, err
	}
	return t.compareFile(ctx, name, node.Size, extents, onMatch, func(final entry, file *os.File) error {
		t.removePieces(name, final)
		t.syncRootNames() // the file is the download's from now on
		// The bytes that matched may be only in the page cache.
		err := t.syncWithAttributes(file, final, final.name, node.Attributes)
		if err == nil && t.options.DeliveryLog != nil {
			summary := t.summarizeContent(file, node.Size, extents)
			setContentLabel(file, name, node.ModTime, summary)
			t.recordContent(final, summary)
		}
		return err
	})
}

// IsIdentical reports whether name is a regular file with node's content. It changes nothing.
func (t *Tree) IsIdentical(ctx context.Context, name string, node exnode.ExNode) (bool, error) {
	return t.compareFile(ctx, name, node.Size, node.CheckedExtents(), func(int64) {}, func(entry, *os.File) error { return nil })
}

// compareFile returns the result of onIdentical if name is a regular file of size bytes that has extents.
func (t *Tree) compareFile(ctx context.Context, name string, size int64, extents extentSeq, onMatch func(int64),
	onIdentical func(entry, *os.File) error,
) (isIdentical bool, _ error) {
	stat, err := t.statEntry(name)
	if err != nil || !hasType(stat, unix.S_IFREG) || stat.Size != size {
		return false, nil
	}
	err = t.withEntry(name, func(final entry) error {
		file, err := final.open(os.O_RDONLY, 0)
		if err != nil {
			return errDifferent
		}
		defer file.Close()
		if err := t.compareExtents(ctx, file, extents, onMatch); err != nil {
			return err
		} else if compared, err := final.stat(); err == nil && newFileRecord(compared) != newFileRecord(stat) { // it was edited meanwhile
			return errDifferent
		}
		return onIdentical(final, file)
	})
	if errors.Is(err, errDifferent) {
		return false, nil
	}
	return err == nil, err
}

func (t *Tree) compareExtents(ctx context.Context, file io.ReaderAt, extents extentSeq, onMatch func(length int64)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for extent, err := range extents {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error {
			if !t.containsExtent(file, extent) {
				return errDifferent
			}
			onMatch(extent.Length)
			return nil
		})
	}
	return group.Wait()
}

// containsExtent reports whether file has the extent's bytes at its offset. An unreadable range does not.
func (t *Tree) containsExtent(file io.ReaderAt, extent exnode.Extent) bool {
	defer t.acquireThread()()
	digest, err := computeRangeDigest(file, extent.Offset, extent.Length)
	return err == nil && digest == extent.Digest
}
