package uploads

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// A staged output is an ordinary entry in a staging directory beside its final path. That directory is named after one
// upload, attempt or sharded transfer, which alone may write there, and is indexed under a scope: the run, or else
// the upload, whose end clears it.

// StagingDirectory is a row of the index of staging directories.
type StagingDirectory struct {
	namespace.Entry // with an empty Path if it has been removed
	RowKey          core.Key
}

// ScanStagingDirectories iterates over those of a scope whose name starts with namePrefix, from firstKey on.
func (r *Reader) ScanStagingDirectories(scope []byte, namePrefix string, firstKey core.Key) core.Scan[StagingDirectory] {
	keys := rowstore.WithPrefix(core.NewKey(core.TableStaging).WithBytes(scope).WithString(namePrefix)).StartAt(firstKey)
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, _ []byte) (StagingDirectory, error) {
		id, _ := pending.DecodeMarkedDirectoryID(suffix, nil)
		found := StagingDirectory{RowKey: core.NewKey(core.TableStaging).WithBytes(suffix)}
		record, err := r.GetDirectory(id)
		if err != nil {
			return found, err
		}
		top, path, err := r.GetDirectoryPath(id)
		if err == nil && top == core.RootDirectory {
			found.Entry, _, err = r.GetEntry(path)
		} else if err == nil {
			found.Entry, _, err = r.GetChild(namespace.NewRootEntry(record.Parent), record.Name, true)
			found.Path = ""
		}
		return found, err
	})
}

// PurgeStagingDirectory deletes a staging directory with all its outputs, wherever it is.
func (t *Transaction) PurgeStagingDirectory(directory StagingDirectory) error {
	t.DeleteRow(directory.RowKey)
	top, _, err := t.GetDirectoryPath(directory.Directory)
	if err != nil || top == core.PurgedDirectory {
		return err
	}
	if directory.Parent == core.TrashDirectory && !t.PredatesFormat(6) { // format 5 let users remove it
		item, err := t.RequireTrashItem(directory.Name)
		if err != nil {
			return err
		}
		t.ForgetTrashItem(item)
	}
	return t.PurgeEntry(directory.Entry)
}

// discardStagedOutputs deletes what an upload has staged outside any run. Its sources were kept, since nothing was published.
func (t *Transaction) discardStagedOutputs(upload pending.Upload) error {
	if t.PredatesFormat(5) || !upload.IsTree() || t.sharesStagedOutputs(upload) {
		return nil
	}
	for directory, err := range t.ScanStagingDirectories(pending.EncodeUploadScope(core.UploadID(upload.GetStagingVersion())), "", nil) {
		if err == nil && t.Caller == nil && t.IsBatchFull() {
			err = core.ErrBatchFull
		}
		if err == nil {
			err = t.PurgeStagingDirectory(directory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListStagingPaths returns the paths of up to limit staging directories of any user, and the cursor of the next ones, if any.
func (r *Reader) ListStagingPaths(cursor []byte, limit int) (paths []string, nextCursor []byte, _ error) {
	keys := rowstore.WithPrefix(core.NewKey(core.TableStaging)).StartAt(core.NewKey(core.TableStaging).WithBytes(cursor))
	for suffix, err := range rowstore.ScanRange(&r.Rows, keys, rowstore.DecodeKeySuffix) {
		if limit--; err != nil || limit < 0 {
			return paths, []byte(suffix), err
		}
		id, _ := pending.DecodeMarkedDirectoryID([]byte(suffix), nil)
		top, path, err := r.GetDirectoryPath(id)
		if err != nil {
			return nil, nil, err
		} else if top == core.RootDirectory {
			paths = append(paths, path)
		}
	}
	return paths, nil, nil
}

// sharesStagedOutputs reports whether another shard still needs what an upload without a run has staged.
func (r *Reader) sharesStagedOutputs(upload pending.Upload) bool {
	hasSameStaging := func(other pending.Upload) bool { return other.GetStagingVersion() == upload.GetStagingVersion() }
	return upload.Shard != nil && len(r.ListShardUploads(upload, hasSameStaging)) > 0
}
