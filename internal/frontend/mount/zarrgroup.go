package mount

import (
	"errors"
	"iter"
	"path"
	"slices"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// zarr finds the arrays of a group by reading NAME/zarr.json for each of its entries. For the unfinished marker, a file, the
// kernel answers ENOTDIR, which zarr ignores. So an unfinished group also has a symlink to a name whose lookup fails.
const (
	groupLinkName   = exnode.UnfinishedMarkerName + ".zarr"
	groupLinkTarget = exnode.UnfinishedMarkerName + ".arrays"
)

// findGroupLink returns the symlink of a directory that is unfinished and has zarr's metadata, or [client.ErrNotFound].
func (f *fileSystem) findGroupLink(directory string) (client.Entry, error) {
	link, err := f.names.Stat(f.ctx, path.Join(directory, exnode.UnfinishedMarkerName))
	if err != nil {
		return client.Entry{}, err
	}
	if !link.IsUnfinishedMarker() || !slices.ContainsFunc([]string{"zarr.json", ".zgroup"}, func(name string) bool {
		_, err := f.names.Stat(f.ctx, path.Join(directory, name))
		return err == nil
	}) {
		return client.Entry{}, client.ErrNotFound
	}
	link.Path, link.Type, link.LinkTarget, link.Size = path.Join(directory, groupLinkName), exnode.TypeSymlink, groupLinkTarget, 0
	return link, nil
}

// listDirectory adds the result of findGroupLink to a listing.
func (f *fileSystem) listDirectory(directory string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		for entry, err := range f.names.List(f.ctx, directory) {
			if !yield(entry, err) {
				return
			}
			if entry.IsUnfinishedMarker() && path.Base(entry.Path) == exnode.UnfinishedMarkerName {
				if link, err := f.findGroupLink(directory); !errors.Is(err, client.ErrNotFound) && !yield(link, err) {
					return
				}
			}
		}
	}
}

// lookUpAbsentName takes a path whose lookup has failed with notFoundErr.
func (f *fileSystem) lookUpAbsentName(remotePath string, notFoundErr error) (client.Entry, error) {
	name := path.Base(remotePath)
	if name != groupLinkName && name != groupLinkTarget {
		entry, err := f.chunkResults.ConfirmAbsence(f.ctx, f.Client, f.names, remotePath, notFoundErr)
		if unfinished, ok := errors.AsType[*client.UnfinishedError](err); ok {
			if chunk, found := f.describeUnsavedChunk(remotePath, unfinished.Marks); found {
				return chunk, nil
			}
		}
		return entry, err
	}
	link, err := f.findGroupLink(path.Dir(remotePath))
	if err == nil && name == groupLinkTarget {
		return client.Entry{}, &client.UnfinishedError{Path: path.Dir(remotePath), Marks: link.Tree.Unfinished}
	}
	return link, err
}
