package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// saveWithCompletion reports whether the command has closed the upload.
func (s session) saveWithCompletion(update *pb.FileUpdate, completion *pb.UploadCompletion) bool {
	command := s.NewSaveCommand(s.ctx, s.token, update)
	command.GetSaveFiles().Completion = completion
	return s.MustPropose(s.ctx, command).GetSaveFiles().GetCompleted()
}

func TestCompletionRequiresEveryCommitThatItCounts(t *testing.T) {
	for name, test := range map[string]struct{ isEarlierApplied, isEarlierDeficient, isLastDeficient, expectedCompleted bool }{
		"all committed":                 {isEarlierApplied: true, expectedCompleted: true},
		"earlier request is in transit": {},
		"earlier file is deficient":     {isEarlierApplied: true, isEarlierDeficient: true},
		"last file is deficient":        {isEarlierApplied: true, isLastDeficient: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t).startTree("/run", "source", "/run/sub/first")
			newFile := func(path string, isDeficient bool) *pb.FileUpdate {
				update := catalogtest.NewFile(path, 1)
				if isDeficient {
					update.Extents[0].Replicas = update.Extents[0].Replicas[:2]
				}
				return update
			}
			earlier := s.NewSaveCommand(s.ctx, s.token, newFile("/run/earlier", test.isEarlierDeficient))
			earlier.RequestId = []byte("earlier")
			if test.isEarlierApplied {
				s.MustPropose(s.ctx, earlier)
			}
			completion := &pb.UploadCompletion{EarlierRequestIds: [][]byte{earlier.RequestId}, CommitCount: 2}
			require.Equal(t, test.expectedCompleted, s.saveWithCompletion(newFile("/run/last", test.isLastDeficient), completion))
			require.Equal(t, test.expectedCompleted, len(s.listUnfinished()) == 0)
			_, err := s.GetView().RequireUpload(s.token, "alice")
			require.Equal(t, test.expectedCompleted, connect.CodeOf(err) == connect.CodeAborted)
		})
	}
}

func TestOrphansOfACompletedUploadAreSearchedButNotThoseOfAnOpenOne(t *testing.T) {
	s := startSession(t).startTree("/run", "source")
	saved, unregistered := catalogtest.NewFile("/run/saved", 1), catalogtest.NewFile("/run/unregistered", 1)
	closeWithOrphans := func(token *pb.UploadToken) {
		request := &pb.CloseUploadRequest{Token: token, Completed: true, OrphanDepotNumbers: []uint32{1}}
		s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: request}})
	}
	for _, epoch := range []uint64{s.token.GetGeneration(), s.token.GetGeneration() + 100} {
		closeWithOrphans(&pb.UploadToken{Id: 1 << 40, Generation: epoch})
	}
	depots, err := s.GetView().ListDepotsWithOrphans()
	require.NoError(t, err)
	require.Empty(t, depots)

	require.True(t, s.saveWithCompletion(saved, &pb.UploadCompletion{CommitCount: 1}))
	closeWithOrphans(s.token)
	require.Equal(t, []exnode.AllocationID{s.getAllocationID(unregistered)}, s.findOrphans(saved, unregistered))
}

func TestUploadThatRequiresANewRootRejectsAnExistingOneAndASymlinkedAncestor(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/runs/file", 1))
	link := &pb.Attributes{Type: pb.FileType_FILE_TYPE_SYMLINK, LinkTarget: []byte("/runs")}
	s.mustSaveFile(&pb.FileUpdate{Path: []byte("/link"), Commit: &pb.FileCommit{Attributes: link}})
	openUpload := func(root string) error {
		_, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{Root: []byte(root), Kind: pb.UploadKind_UPLOAD_KIND_TREE, RequiresNewRoot: true}, 1<<30)
		return err
	}
	for _, root := range []string{"/", "/runs", "/runs/file", "/link"} {
		requireErrorCode(t, connect.CodeAlreadyExists, openUpload(root))
	}
	for _, root := range []string{"/link/new", "/runs/file/new"} {
		requireErrorCode(t, connect.CodeFailedPrecondition, openUpload(root))
	}
	require.NoError(t, openUpload("/runs/new/sub"))
}
