package mount

import (
	"errors"
	"iter"
	"path"
	"slices"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/parquetmarker"
)

// zarr finds the arrays of a group by reading NAME/zarr.json for each of its entries. For the unfinished marker, a file, the
// kernel answers ENOTDIR, which zarr ignores. So an unfinished group also has a symlink that cannot be read, or copied.
const groupLinkName = exnode.UnfinishedMarkerName + ".zarr"

func isGroupLink(entry client.Entry) bool {
	return path.Base(entry.Path) == groupLinkName && entry.LinkTarget == ""
}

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
	link.Path, link.Type, link.Size = path.Join(directory, groupLinkName), exnode.TypeSymlink, 0
	return link, nil
}

// listDirectory adds the results of findGroupLink and [parquetmarker.FindMarker] to a listing.
func (f *fileSystem) listDirectory(directory string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		isUnfinished, hasSubdirectory := false, false
		for entry, err := range f.names.List(f.ctx, directory) {
			if !yield(entry, err) || err != nil {
				return
			}
			isUnfinished, hasSubdirectory = isUnfinished || entry.IsUnfinishedMarker(), hasSubdirectory || entry.Type == exnode.TypeDirectory
			if entry.IsUnfinishedMarker() && path.Base(entry.Path) == exnode.UnfinishedMarkerName {
				if link, err := f.findGroupLink(directory); !errors.Is(err, client.ErrNotFound) && !yield(link, err) {
					return
				}
			}
		}
		if isUnfinished && hasSubdirectory {
			if marker, err := parquetmarker.FindMarker(f.ctx, f.Client, directory); marker.Path != "" || err != nil {
				yield(marker, err)
			}
		}
	}
}

// lookUpAbsentName takes a path whose lookup has failed with notFoundErr.
func (f *fileSystem) lookUpAbsentName(remotePath string, notFoundErr error) (client.Entry, error) {
	if path.Base(remotePath) == groupLinkName {
		return f.findGroupLink(path.Dir(remotePath))
	}
	if path.Base(remotePath) == parquetmarker.Name {
		if marker, found, err := f.Client.StatMarker(f.ctx, remotePath); found || err != nil {
			return marker, err
		}
	}
	entry, err := f.chunkResults.ConfirmAbsence(f.ctx, f.Client, f.names, remotePath, notFoundErr)
	if unfinished, ok := errors.AsType[*client.UnfinishedError](err); ok {
		if chunk, found := f.describeUnsavedChunk(remotePath, unfinished.Marks); found {
			return chunk, nil
		}
	}
	return entry, err
}
