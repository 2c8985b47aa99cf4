// Package parquetmarker marks an unfinished Parquet dataset whose saved files are all in subdirectories that are not
// named KEY=VALUE. dask reads only the files with a Parquet extension, and a listing has no such marker there.
package parquetmarker

import (
	"context"
	"path"
	"strings"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// Name is the name of the marker in the root directory of the dataset.
const Name = exnode.UnfinishedMarkerName + ".parquet"

// maxProbedEntries bounds the cost for a tree that is no dataset.
const maxProbedEntries = 256

// FindMarker returns the marker of directory if that is unfinished, and if its first descendants are those of such a dataset.
// Otherwise the result is zero.
func FindMarker(ctx context.Context, c *client.Client, directory string) (client.Entry, error) {
	var marker client.Entry
	entryCount, hasParquetFile := 0, false
	for entry, err := range c.List(ctx, directory, client.ListOptions{Recursive: true, IncludeRoot: true, PageSize: maxProbedEntries}) {
		if err != nil {
			return client.Entry{}, err
		}
		isDirectory := entry.Type == exnode.TypeDirectory
		isParquetFile := !isDirectory && exnode.HasParquetExtension(entry.Path)
		if entry.Path == directory {
			marker.File, _ = entry.GetUnfinishedMarker()
		} else if path.Dir(entry.Path) == directory && (isParquetFile || isDirectory && strings.Contains(path.Base(entry.Path), "=")) {
			return client.Entry{}, nil // the listing repeats the marker before this entry
		}
		hasParquetFile = hasParquetFile || isParquetFile
		if entryCount++; entryCount > maxProbedEntries {
			break
		}
	}
	if marker.Path == "" || !hasParquetFile {
		return client.Entry{}, nil
	}
	marker.Path = path.Join(directory, Name)
	return marker, nil
}
