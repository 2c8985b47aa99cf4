package upload

import (
	"context"
	"path"
	"sync"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// getRoot returns the remote path of a source with the given name, before any symlink or existing directory is considered.
func (d Destination) getRoot(name string) string {
	if d.IsDirectory {
		return path.Join(d.Path, name)
	}
	return d.Path
}

// rootLookup is a call of [Engine.resolveRoot] in the background.
type rootLookup struct {
	// getResult waits for the call.
	getResult func() (resolvedRoot, error)
	// whileNew ends once the call has failed, or has found that the root exists.
	whileNew context.Context
	cancel   context.CancelFunc
}

type resolvedRoot struct {
	path   string
	exists bool
}

// startRootLookup takes the arguments of resolveRoot. The caller must call cancel.
func (e *Engine) startRootLookup(ctx context.Context, destination Destination, name string, isTree bool, options Options) rootLookup {
	ctx, cancel := context.WithCancel(ctx)
	getResult := sync.OnceValues(func() (root resolvedRoot, err error) {
		if root.path, root.exists, err = e.resolveRoot(ctx, destination, name, isTree, options); err != nil || root.exists {
			cancel()
		}
		return root, err
	})
	go getResult() //nolint:errcheck // the caller gets the same result
	return rootLookup{getResult: getResult, whileNew: ctx, cancel: cancel}
}

// putToNewRoot saves the tree if root is new, as most are. The catalog checks that when it opens the upload,
// so lookup is not waited for. Unless isFinal, nothing has been changed, and the caller continues from lookup.
func (e *Engine) putToNewRoot(ctx context.Context, u *treeUpload, root string, upload session.Options, options Options, lookup rootLookup) (_ Result, isFinal bool, _ error) {
	u.operation = e.newOperation(lookup.whileNew, root, options)
	size, err := u.measureTree()
	u.cancel(nil)
	if err != nil || lookup.whileNew.Err() != nil {
		return Result{}, false, nil
	}
	u.operation = e.newOperation(ctx, root, options)
	defer u.cancel(nil)
	upload.RequiresNewRoot, upload.ExpectedBytes = true, size.reservedBytes
	result, err := u.run(e.cluster, upload, func() error { return u.saveTree(false, size) })
	return result, u.session != nil || connect.CodeOf(err) == connect.CodeUnavailable, err
}
