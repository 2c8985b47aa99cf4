package trees

import (
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/filemode"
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
