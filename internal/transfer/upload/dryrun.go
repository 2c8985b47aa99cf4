package upload

import (
	"context"
	"errors"
)

// planTree reports what saveTree would send, and changes nothing.
func (u *treeUpload) planTree(destinationExists bool) (Result, error) {
	if destinationExists {
		if err := u.compareDestination(u.selectRemoteEntries(), u.prepareComparison); err != nil {
			return Result{}, err
		}
	}
	var result Result
	var errs []error
	for entry, err := range u.tree.Entries() {
		switch {
		case u.ctx.Err() != nil:
			return result, context.Cause(u.ctx)
		case err != nil:
			errs = append(errs, err)
		case entry.Mode().IsRegular() && !u.isSaved(entry):
			result.Files, result.Bytes = result.Files+1, result.Bytes+entry.Size()
			u.reportAction(newAction(ActionSave, entry, u.getRemotePath(entry)))
		}
		if err == nil && u.isRemovable(entry) && (!entry.Mode().IsRegular() || !entry.HasWriter()) {
			u.reportAction(newAction(ActionRemove, entry, u.getRemotePath(entry)))
		}
	}
	return result, errors.Join(append(errs, u.tree.CheckMatches())...)
}
