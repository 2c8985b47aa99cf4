package destination

import (
	"context"
	"errors"
	"io"
	"os"
	"path"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// hashBufferSize is a multiple of exnode.BlockSize that fits in a core's cache.
const hashBufferSize = 4 * exnode.BlockSize

// MakeSymlink creates a symlink, or replaces a file or symlink with one.
func (t *Tree) MakeSymlink(name string, attributes exnode.Attributes) error {
	if err := t.MakeDirectory(path.Dir(name)); err != nil {
		return err
	}
	return t.withEntry(name, func(final entry) error {
		if target, err := t.root.Readlink(name); err == nil && target == attributes.LinkTarget {
			return final.updateAttributes(attributes)
		}
		partial := entry{parent: final.parent, name: formatPartialPrefix(final.name) + symlinkSuffix}
		_ = partial.remove() // left by a killed download, if it exists
		err := final.call("symlink", func(parent int) error { return unix.Symlinkat(attributes.LinkTarget, parent, partial.name) })
		if err != nil {
			return err
		}
		if err := final.replaceWith(partial); err != nil {
			return errors.Join(err, partial.remove())
		}
		return final.updateAttributes(attributes)
	})
}

var errDifferent = errors.New("the local file differs")

// KeepIfIdentical reports whether the file at name already has node's content,
// and if so gives it node's attributes. It compares digests, never timestamps,
// so a local copy that was damaged or edited is not mistaken for a good one.
// It calls onMatch, concurrently, with the length of each extent that matches.
func (t *Tree) KeepIfIdentical(ctx context.Context, name string, node exnode.ExNode, onMatch func(length int64)) (bool, error) {
	if parent, err := t.ensureDirectory(path.Dir(name)); err != nil || parent.isNew {
		return false, err
	}
	err := t.withEntry(name, func(final entry) error {
		if stat, err := final.stat(); err != nil || !hasType(stat, unix.S_IFREG) || stat.Size != node.Size {
			return errDifferent
		}
		file, err := final.open(os.O_RDONLY)
		if err != nil {
			return errDifferent
		}
		defer file.Close()
		if err := compareExtents(ctx, file, node, onMatch); err != nil {
			return err
		}
		if err := final.updateAttributes(node.Attributes); err != nil {
			return err
		}
		return t.syncer.Sync(file) // the bytes that matched may be only in the page cache
	})
	if errors.Is(err, errDifferent) {
		return false, nil
	}
	return err == nil, err
}

func compareExtents(ctx context.Context, file io.ReaderAt, node exnode.ExNode, onMatch func(length int64)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for extent, err := range node.CheckedExtents() {
		if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error {
			if !containsExtent(file, extent) {
				return errDifferent
			}
			onMatch(extent.Length)
			return nil
		})
	}
	return group.Wait()
}

// containsExtent reports whether file has the extent's bytes at its offset. An unreadable range does not.
func containsExtent(file io.ReaderAt, extent exnode.Extent) bool {
	var hashes exnode.BlockHashes
	buffer := make([]byte, min(extent.Length, hashBufferSize))
	for offset := extent.Offset; offset < extent.End(); offset += hashBufferSize {
		data := buffer[:min(hashBufferSize, extent.End()-offset)]
		if _, err := file.ReadAt(data, offset); err != nil {
			return false
		}
		hashes = hashes.AppendBlocks(data)
	}
	return hashes.Digest() == extent.Digest
}
