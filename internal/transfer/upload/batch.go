package upload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// batchKey is set in the context of the uploads of a batch, which alone reports that its destination stays unfinished.
type batchKey struct{}

// BatchEntry is a file or a directory that a batch is going to save.
type BatchEntry struct {
	Path           string // canonical
	Size           int64
	IsDirectory    bool
	ModTimeSeconds int64 // 0 if it is unknown
}

// RunBatch keeps directories, and their ancestors up to the one that they have in common, unfinished until runUploads has succeeded.
// No reader can then take the first uploads for all. After a failure, a batch with the same identity finishes them.
// It creates only the common ancestor. It declares entries, each of which must be in one of directories.
func (e *Engine) RunBatch(
	ctx context.Context, directories []string, entries []BatchEntry, identity string, options Options, runUploads func(context.Context) error,
) error {
	ancestor := directories[0]
	for _, directory := range directories {
		for !exnode.IsWithin(directory, ancestor) {
			ancestor = path.Dir(ancestor)
		}
	}
	root, err := e.resolveRoot(ctx, Destination{Path: ancestor}, "", true, options)
	if err != nil {
		return err
	}
	o, source := e.newOperation(ctx, options), sha256.Sum256([]byte("batch "+identity))
	getRelativePath := func(directory string) string { return path.Join("/", strings.TrimPrefix(directory, ancestor))[1:] }
	declareNames := func(names, confirmedNames []string) error {
		d := newDeclarations(map[string]bool{})
		if o.isRootNew {
			d.addNewRoot(o.root)
		}
		for _, directory := range directories {
			declared := d.getDirectory(getRelativePath(directory))
			declared.Names, declared.ConfirmedNames = slices.Clone(names), confirmedNames
		}
		for _, entry := range entries {
			if declared := d.byPath[getRelativePath(path.Dir(entry.Path))]; declared != nil && len(names) > 0 {
				name := path.Base(entry.Path)
				if entry.IsDirectory {
					name += "/"
				}
				declared.Names = append(declared.Names, name)
				declared.Files[name] = session.DeclaredFile{Size: entry.Size, ModTimeSeconds: entry.ModTimeSeconds}
			}
		}
		return o.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}) // the uploads report a refusal of their directories
	}
	_, err = o.runOnce(root, session.Options{Source: source[:], Selection: source[:], Kind: getUploadKind(true)}, func() error {
		names := []string{fmt.Sprintf("./batch-%x", source)} // no source has such a name; confirming it withdraws the entries too
		if err := declareNames(names, nil); err != nil {
			return err
		} else if err := runUploads(context.WithValue(o.ctx, batchKey{}, true)); err != nil {
			return err
		}
		return declareNames(nil, names)
	})
	return err
}
