package upload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// batchKey is set in the context of the uploads of a batch, which alone reports that its destination stays unfinished.
type batchKey struct{}

// RunBatch keeps directories, and their ancestors up to the one that they have in common, unfinished until runUploads has succeeded.
// No reader can then take the first uploads for all. After a failure, a batch with the same identity finishes them.
// It creates only the common ancestor.
func (e *Engine) RunBatch(
	ctx context.Context, directories []string, identity string, options Options, runUploads func(context.Context) error,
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
	declareNames := func(names, confirmedNames []string) error {
		d := newDeclarations(map[string]bool{})
		if o.isRootNew {
			d.addNewRoot(o.root)
		}
		for _, directory := range directories {
			declared := d.getDirectory(path.Join("/", directory[len(ancestor):])[1:])
			declared.Names, declared.ConfirmedNames = names, confirmedNames
		}
		return o.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}) // the uploads report a refusal of their directories
	}
	_, err = o.runOnce(root, session.Options{Source: source[:], Selection: source[:], Kind: getUploadKind(true)}, func() error {
		names := []string{fmt.Sprintf("./batch-%x", source)} // no source has such a name
		if err := declareNames(names, nil); err != nil {
			return err
		} else if err := runUploads(context.WithValue(o.ctx, batchKey{}, true)); err != nil {
			return err
		}
		return declareNames(nil, names)
	})
	return err
}
