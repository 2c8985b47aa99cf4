package catalog

import (
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// MayOwnerWriteRoot reports whether an upload's owner may write to its root, or to the nearest directory above if that is none.
func (r *reader) MayOwnerWriteRoot(upload Upload) (bool, error) {
	owner, _, err := r.GetPrincipal(upload.Owner)
	if err != nil {
		return false, err
	}
	access := r.NewAccess(&pb.Caller{Name: upload.Owner, Admin: identity.Role(owner.GetRole()) == identity.RoleAdmin})
	for path := upload.Root; ; path, _ = splitPath(path) {
		entry, found, err := access.GetEntry(path)
		if mayWrite := found && access.MayWrite(entry); err != nil || mayWrite || entry.IsDirectory() {
			return mayWrite, ignoreRefusal(err)
		}
	}
}

// TruncateHiddenRoots shortens the root of each ended upload to the part that the caller, who knows
// knownPath, may see. Its marks follow their tree when another user moves it into a private directory.
func (a *Access) TruncateHiddenRoots(uploads []*pb.UploadInfo, knownPath string) error {
	for _, upload := range uploads {
		for upload.GetState() == pb.UploadState_UPLOAD_STATE_ENDED && len(upload.GetRoot()) > len(rootPath) {
			if isVisible, err := a.MaySeePath(string(upload.GetRoot()), knownPath); err != nil {
				return err
			} else if isVisible {
				break
			}
			parentPath, _ := splitPath(string(upload.GetRoot()))
			upload.Root = []byte(parentPath)
		}
	}
	return nil
}
