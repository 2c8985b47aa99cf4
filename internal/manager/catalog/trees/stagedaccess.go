package trees

import (
	"slices"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A staged entry is limited by the one at its final path when it is saved, and by each later chmod or chown of that one.
// So its own mode is enough for every reader, and for every name that it gets.

// listStagedVersions returns the staged entries whose final path is that of entry.
func (t *Transaction) listStagedVersions(entry namespace.Entry) (versions []namespace.Entry, _ error) {
	for parent := entry.Above; parent != nil && !t.PredatesFormat(6); parent = parent.Above {
		for directory, err := range t.ScanChildren(*parent, exnode.StagingNamePrefix) {
			if err != nil {
				return nil, err
			} else if !strings.HasPrefix(directory.Name, exnode.StagingNamePrefix) {
				break
			}
			if staged, found, err := t.GetDescendant(directory, entry.Path[len(parent.SortKey()):]); err != nil {
				return nil, err
			} else if found && directory.IsStagingDirectory() {
				versions = append(versions, staged)
			}
		}
	}
	return versions, nil
}

// changeAddedEntries is one batch of a recursive request for the entries of stagedRoots that the directory root lacks.
// It returns a nil cursor once all are changed.
func (t *Transaction) changeAddedEntries(root namespace.Entry, stagedRoots []namespace.Entry, request *pb.ChangeAccessRequest) (nextCursor []byte, _ error) {
	start, entryCount := string(request.GetCursor()), 0
	index := slices.IndexFunc(stagedRoots, func(staged namespace.Entry) bool { return exnode.IsWithin(strings.TrimSuffix(start, "/"), staged.Path) })
	if index < 0 { // that version may have been published or discarded
		index, start = 0, ""
	}
	for _, stagedRoot := range stagedRoots[index:] {
		for staged, err := range t.ScanTree(stagedRoot, namespace.Walk{Start: start, Descend: t.mayListDirectory}) {
			if entryCount++; err != nil {
				return nil, err
			} else if entryCount > core.BatchLimit/2 {
				return []byte(staged.SortKey()), nil
			}
			relativePath := strings.TrimPrefix(staged.Path[len(stagedRoot.Path):], "/")
			final, _, err := t.GetDescendant(root, relativePath)
			if err == nil && final.Attributes.GetType() != staged.Attributes.GetType() && (t.MayModify(root.Owner) || t.MayModify(staged.Owner)) {
				final = staged.WithMode(applyModeChanges(staged.Attributes.GetMode(), staged.IsDirectory(), request.GetModeChanges()))
				final.Group = request.GetGroup()
				err = t.changeStagedAccess([]namespace.Entry{staged}, "", final, request)
			}
			if err != nil {
				return nil, err
			}
		}
		start = ""
	}
	return nil, nil
}

// changeStagedAccess follows a chmod or chown that has resulted in final, which is at relativePath below the root of stagedRoots.
func (t *Transaction) changeStagedAccess(stagedRoots []namespace.Entry, relativePath string, final namespace.Entry, request *pb.ChangeAccessRequest) error {
	for _, root := range stagedRoots {
		staged, _, err := t.GetDescendant(root, relativePath)
		if err != nil {
			return err
		} else if staged.Attributes.GetType() != final.Attributes.GetType() {
			continue
		}
		updated, mode := staged, staged.Attributes.GetMode()
		if request.Group != nil {
			updated.Group = final.Group
		}
		if len(request.GetModeChanges()) > 0 && !staged.IsSymlink() && staged.ModePendingFrom == 0 {
			if !staged.HasSourceMode() && t.MayModify(staged.Owner) { // what a chmod has closed, a chmod opens again
				mode = applyModeChanges(mode, staged.IsDirectory(), request.GetModeChanges())
			}
			updated = updated.WithMode(filemode.LimitReplacement(mode, final.Attributes.GetMode(), staged.IsDirectory()))
		}
		if updated.GetProtection() != staged.GetProtection() {
			if err := t.writeAccessChange(staged, updated); err != nil {
				return err
			}
		}
	}
	return nil
}
