package saving

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// saveStagedEntry is saveFile for a staged path.
func (s *fileSaver) saveStagedEntry(staged exnode.StagedPath, update *pb.FileUpdate, extents []replication.Extent, result *pb.FileResult) error {
	path, commit := string(update.GetPath()), update.GetCommit()
	_, name := core.SplitPath(staged.Directory)
	if name != s.upload.GetStagingName() || staged.FinalPath == "" || s.IsStagedPath(staged.FinalPath) {
		return privacy.NewReservedPathError(path)
	} else if commit.GetIsReceipt() {
		return core.Reject(connect.CodeFailedPrecondition, "%q is not published, so its source must stay", staged.FinalPath)
	} else if err := cmp.Or(s.output.CheckOutputPath(staged.OutputPath), s.output.CheckRunAcceptsChanges()); err != nil {
		return err
	} else if err := s.output.RecordPartChange(staged.OutputPath); err != nil {
		return err
	}
	s.Saving.IsStaged = true
	switch {
	case update.GetDiscardsStaged():
		return s.discardStagedEntry(path)
	case update.GetDeclaration() != nil && commit == nil:
		result.Version = uint64(s.Revision())
		return nil
	default:
		return s.saveEntry(update, extents, result)
	}
}

func (s *fileSaver) discardStagedEntry(path string) error {
	entry, found, err := s.Access.GetEntry(path)
	if !found {
		return err
	}
	return cmp.Or(s.PurgeEntry(entry), s.DeleteEmptyStagingDirectory(*entry.Above))
}
