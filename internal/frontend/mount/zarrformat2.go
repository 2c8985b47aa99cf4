package mount

import (
	"encoding/json"
	"path"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// describeUnsavedChunk returns a file that cannot be opened for an unsaved chunk of an array in zarr's format 2, because the
// library zarr 2 takes any failure of stat for absence. Where chunks are nested, the path may be a directory's, and it finds none.
func (f *fileSystem) describeUnsavedChunk(chunkPath string, marks []exnode.UnfinishedMark) (_ client.Entry, found bool) {
	entry, err := f.names.Stat(f.ctx, path.Join(path.Dir(chunkPath), ".zarray"))
	if err != nil || entry.Type != exnode.TypeFile || entry.Size > maxPreloadedBytes {
		return client.Entry{}, false
	}
	file, err := f.Client.OpenEntry(f.ctx, entry)
	if err != nil {
		return client.Entry{}, false
	}
	defer file.Close()
	var array struct {
		Separator string `json:"dimension_separator"`
	}
	if json.NewDecoder(file).Decode(&array) != nil || array.Separator == "/" {
		return client.Entry{}, false
	}
	return client.Entry{File: exnode.File{
		Path: chunkPath, Attributes: exnode.Attributes{Type: exnode.TypeFile, Mode: 0o444}, Size: 1, Tree: exnode.Tree{Unfinished: marks},
	}}, true
}

func isUnsavedChunk(entry client.Entry) bool {
	return entry.Content == 0 && len(entry.Tree.Unfinished) > 0 && !entry.IsUnfinishedMarker()
}
