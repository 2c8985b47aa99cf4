package listing

import (
	"context"
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
)

// datasetMarkers repeats the marker of a directory before its first Parquet file or partition, as in
// part.0!UNFINISHED.parquet. dask and patterns select files by their extension, and would otherwise read a part as the whole.
type datasetMarkers struct {
	reader           Reader
	root, startAfter string
	lastSortKey      string
	// unlisted has the markers to repeat, by directory. A zero one is of a directory that needs no more.
	unlisted map[string]Entry
}

// addDatasetMarkers wraps the yield function of a listing that has markers.
func (r Reader) addDatasetMarkers(ctx context.Context, root, startAfter string, yield func(Entry, error) bool) func(Entry, error) bool {
	markers := datasetMarkers{reader: r, root: root, startAfter: startAfter, lastSortKey: startAfter, unlisted: map[string]Entry{}}
	return func(entry Entry, err error) bool {
		var marker Entry
		if err == nil {
			marker, err = markers.takeMarkerBefore(ctx, entry)
		}
		if err != nil {
			yield(Entry{}, err)
			return false
		}
		return (marker.Path == "" || yield(marker, nil)) && yield(entry, nil)
	}
}

// takeMarkerBefore takes each entry of a listing, and returns the marker to list before it, or a zero one.
func (d *datasetMarkers) takeMarkerBefore(ctx context.Context, entry Entry) (_ Entry, err error) {
	previousKey, sortKey := d.lastSortKey, entry.Path
	if entry.Type == exnode.TypeDirectory {
		sortKey = exnode.DirectoryPrefix(entry.Path)
	}
	d.lastSortKey = max(previousKey, sortKey)
	if entry.IsUnfinishedMarker() {
		d.unlisted[path.Dir(entry.Path)] = entry
	}
	candidates, directory := listMarkerPaths(entry), path.Dir(entry.Path)
	if len(candidates) == 0 || entry.Path == d.root {
		return Entry{}, nil
	}
	marker, isKnown := d.unlisted[directory]
	if !isKnown && strings.HasPrefix(d.startAfter, exnode.DirectoryPrefix(directory)) { // an earlier page has listed its marker
		if marker, _, err = d.reader.StatMarker(ctx, path.Join(directory, exnode.UnfinishedMarkerName)); err != nil {
			return Entry{}, err
		}
		d.unlisted[directory] = marker
	}
	for _, candidate := range candidates {
		if marker.Path != "" && candidate >= previousKey && candidate < sortKey && exnode.ValidatePath(candidate) == nil {
			if d.unlisted[directory] = (Entry{}); candidate == previousKey {
				break
			}
			marker.Path = candidate
			return marker, nil
		}
	}
	return Entry{}, nil
}

// listMarkerPaths returns the paths for a marker before a member of a dataset. The second leaves room for NAME.csv before NAME.parquet.
func listMarkerPaths(entry Entry) []string {
	switch extension := path.Ext(entry.Path); {
	case entry.Type == exnode.TypeDirectory && strings.Contains(path.Base(entry.Path), "="):
		// The name omits "=VALUE", so that a pattern for finished outputs such as step=1* does not match it. "<" sorts just before "=".
		key, _, _ := strings.Cut(path.Base(entry.Path), "=")
		prefix, suffix := exnode.DirectoryPrefix(path.Dir(entry.Path))+key, exnode.UnfinishedMarkerName+".parquet"
		return []string{prefix + suffix, prefix + "<" + suffix}
	case entry.Type != exnode.TypeDirectory && exnode.HasParquetExtension(entry.Path):
		suffix := exnode.UnfinishedMarkerName + extension
		return []string{strings.TrimSuffix(entry.Path, extension) + suffix, entry.Path[:len(entry.Path)-1] + suffix}
	default:
		return nil
	}
}
