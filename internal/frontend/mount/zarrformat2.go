package mount

import (
	"encoding/json"
	"errors"
	"path"
	"strings"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// arrayMetadata is a part of the file .zarray.
type arrayMetadata struct {
	Separator string  `json:"dimension_separator"`
	Shape     []int64 `json:"shape"`
}

// describeUnsavedChunk returns a file that cannot be opened for an unsaved chunk of an array in zarr's format 2, because the
// library zarr 2 takes any failure of stat for absence. Nested chunks have a directory for each dimension but the last.
func (f *fileSystem) describeUnsavedChunk(chunkPath string, marks []exnode.UnfinishedMark) (_ client.Entry, found bool) {
	directory, depth := path.Dir(chunkPath), 1
	array, err := f.readArrayMetadata(directory)
	for errors.Is(err, client.ErrNotFound) && strings.Trim(path.Base(directory), "0123456789") == "" {
		directory, depth = path.Dir(directory), depth+1
		array, err = f.readArrayMetadata(directory)
	}
	chunkDepth := 1
	if array.Separator == "/" {
		chunkDepth = max(1, len(array.Shape))
	}
	if err != nil || depth > chunkDepth {
		return client.Entry{}, false
	}
	attributes := exnode.Attributes{Type: exnode.TypeFile, Mode: 0o444}
	if depth < chunkDepth {
		attributes = exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o555}
	}
	return client.Entry{File: exnode.File{Path: chunkPath, Attributes: attributes, Size: 1, Tree: exnode.Tree{Unfinished: marks}}}, true
}

func (f *fileSystem) readArrayMetadata(directory string) (array arrayMetadata, _ error) {
	entry, err := f.names.Stat(f.ctx, path.Join(directory, ".zarray"))
	if err != nil {
		return array, err
	} else if entry.Type != exnode.TypeFile || entry.Size > maxPreloadedBytes {
		return array, client.ErrInvalid
	}
	file, err := f.Client.OpenEntry(f.ctx, entry)
	if err != nil {
		return array, err
	}
	defer file.Close()
	err = json.NewDecoder(file).Decode(&array)
	return array, err
}

func isUnsavedChunk(entry client.Entry) bool {
	return entry.Content == 0 && len(entry.Tree.Unfinished) > 0 && !entry.IsUnfinishedMarker()
}
