package listing

import (
	"context"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
)

// StatMarker returns the unfinished marker at remotePath, if there is one. It sends no request for any other name.
func (r Reader) StatMarker(ctx context.Context, remotePath string) (marker Entry, found bool, err error) {
	if !exnode.HasMarkerName(remotePath) {
		return Entry{}, false, nil
	}
	directory, err := r.Stat(ctx, path.Dir(remotePath), false)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return Entry{}, false, nil
	}
	if marker.File, found = directory.GetUnfinishedMarker(); found {
		marker.Path = remotePath
	}
	return marker, found, err
}

// listWithMarkers is List for Options.IncludeMarkers.
func (r Reader) listWithMarkers(ctx context.Context, root string, options Options, yield func(Entry, error) bool) {
	yield = r.addDatasetMarkers(ctx, root, options.StartAfter, yield)
	pending, err := r.statMarkersAboveStart(ctx, root, options)
	if err != nil {
		yield(Entry{}, err)
		return
	}
	// pending is in descending order of path, because the marker of a subdirectory that precedes a pending marker precedes it too.
	hiddenPath := ""
	yieldMarkersUpTo := func(sortKey string) bool {
		for len(pending) > 0 && pending[len(pending)-1].Path <= sortKey {
			marker := pending[len(pending)-1]
			pending, hiddenPath = pending[:len(pending)-1], marker.Path
			if !yield(marker, nil) {
				return false
			}
		}
		return true
	}
	includesRoot := options.IncludeRoot
	options.IncludeMarkers, options.IncludeRoot = false, true
	for entry, err := range r.List(ctx, root, options) {
		if err != nil {
			yield(Entry{}, err)
			return
		}
		isRoot, isDirectory, sortKey := entry.Path == root, entry.Type == exnode.TypeDirectory, entry.Path
		if isDirectory {
			sortKey = exnode.DirectoryPrefix(entry.Path)
		}
		if !yieldMarkersUpTo(sortKey) {
			return
		}
		if hiddenPath != "" && exnode.IsWithin(entry.Path, hiddenPath) {
			continue
		}
		if (!isRoot || includesRoot || !isDirectory) && !yield(entry, nil) {
			return
		}
		switch marker, found := entry.GetUnfinishedMarker(); {
		case !found:
		case isRoot && marker.Path > options.StartAfter:
			pending = slices.Insert(pending, 0, Entry{File: marker})
		case !isRoot && options.Recursive:
			pending = append(pending, Entry{File: marker})
		}
	}
	yieldMarkersUpTo("0") // every path starts with a slash, which sorts before this
}

// statMarkersAboveStart returns the markers that follow options.StartAfter although their directories, which
// are below root, do not. The outermost is first.
func (r Reader) statMarkersAboveStart(ctx context.Context, root string, options Options) (markers []Entry, err error) {
	start, rootPrefix := options.StartAfter, exnode.DirectoryPrefix(root)
	if !options.Recursive || !strings.HasPrefix(start, rootPrefix) {
		return nil, nil
	}
	for index := len(rootPrefix); index < len(start); index++ {
		if start[index] != '/' {
			continue
		}
		if markerPath := start[:index+1] + exnode.UnfinishedMarkerName; markerPath > start && exnode.ValidatePath(markerPath) == nil {
			if marker, found, err := r.StatMarker(ctx, markerPath); err != nil {
				return nil, err
			} else if found {
				markers = append(markers, marker)
			}
		}
	}
	return markers, nil
}
