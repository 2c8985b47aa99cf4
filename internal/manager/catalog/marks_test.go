package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) listMarks(path string) []catalog.Mark {
	marks, err := s.GetView().NewAccess(nil).ListMarksAt(path)
	require.NoError(s.t, err)
	return marks
}

// listUnfinished returns the directories that have a mark at or below them.
func (s session) listUnfinished() (paths []string) {
	for _, entry := range listEntries(s.t, s.GetView()) {
		if entry.IsDirectory() && len(s.listMarks(entry.Path)) > 0 {
			paths = append(paths, entry.Path)
		}
	}
	return paths
}

func (s session) startUpload(kind pb.UploadKind, root, source string) session {
	response, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{Root: []byte(root), Source: []byte(source), Kind: kind, RemainingBytes: 1}, 1<<30)
	require.NoError(s.t, err)
	s.token = response.GetToken()
	return s
}

// startTree opens a tree upload, and saves the files at the given paths.
func (s session) startTree(root, source string, paths ...string) session {
	s = s.startUpload(pb.UploadKind_UPLOAD_KIND_TREE, root, source)
	for _, path := range paths {
		s.mustSaveFile(catalogtest.NewFile(path, 1))
	}
	return s
}

func (s session) completeUpload() {
	require.NoError(s.t, s.propose(&pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{Token: s.token, Completed: true}}}))
}

func (s session) abortUploads(path string) error {
	return s.propose(&pb.Command{Operation: &pb.Command_AbortUploads{AbortUploads: &pb.AbortUploadsRequest{Path: []byte(path)}}})
}

func (s session) sendProgress(path string, progress pb.DirectoryProgress) connect.Code {
	return connect.Code(s.saveFile(&pb.FileUpdate{Path: []byte(path), Progress: progress}).GetErrorCode())
}

func TestMarkOutlivesItsUploadAndFollowsItsDirectory(t *testing.T) {
	s := startSession(t)
	s.startTree("/project/old", "old", "/project/old/file").completeUpload()
	s.startTree("/project", "all", "/project/new/sub/file")
	require.Equal(t, []string{"/project", "/project/new", "/project/new/sub"}, s.listUnfinished())

	s.AdvanceTime(48 * time.Hour)
	s.startTree("/project", "unrelated", "/project/other").completeUpload()
	s.startTree("/", "parent", "/file").completeUpload()
	require.Equal(t, []string{"/project", "/project/new", "/project/new/sub"}, s.listUnfinished())
	require.Equal(t, pb.UploadState_UPLOAD_STATE_ENDED, s.listMarks("/project/new")[0].State)

	require.NoError(t, s.moveTree("/project/new", "/archive/run"))
	require.NoError(t, s.removeTree("/archive"))
	require.Empty(t, s.listUnfinished())
	require.NoError(t, s.restore("/archive", ""))
	require.Equal(t, []string{"/archive", "/archive/run", "/archive/run/sub"}, s.listUnfinished())

	requireErrorCode(t, connect.CodePermissionDenied, s.switchUser("bob").abortUploads("/archive"))
	require.NoError(t, s.abortUploads("/archive/run"))
	require.Empty(t, s.listUnfinished())
	requireErrorCode(t, connect.CodeNotFound, s.abortUploads("/archive/run"))
	checkInvariants(t, s.GetView())
}

func TestRepeatedUploadClearsTheMarksOfAnExpiredOne(t *testing.T) {
	s := startSession(t)
	s.startTree("/run", "source", "/run/a/file")
	s.AdvanceTime(48 * time.Hour)
	s.startTree("/run", "source", "/run/b/file").completeUpload()
	require.Empty(t, s.listUnfinished())
}

func TestFinishedOutputBelowAnOpenRunHasNoMark(t *testing.T) {
	s := startSession(t).startTree("/run", "source", "/run/1/file", "/run/2/file")
	require.Zero(t, s.sendProgress("/run/1", pb.DirectoryProgress_DIRECTORY_PROGRESS_FINISHED))
	require.Equal(t, []string{"/run", "/run/2"}, s.listUnfinished())
	require.NotEmpty(t, s.listMarks("/run/3"), "it may yet appear")
	require.Empty(t, s.listMarks("/run/1/missing"))

	require.NoError(t, s.removeTree("/run/1"))
	require.Equal(t, connect.CodeNotFound, s.sendProgress("/run/1", pb.DirectoryProgress_DIRECTORY_PROGRESS_UNFINISHED))
	s.mustSaveFile(catalogtest.NewFile("/run/2/last", 1))
	s.completeUpload()
	require.Empty(t, s.listUnfinished())
}

func TestUploadFailsIfItsUnfinishedDirectoryLeaves(t *testing.T) {
	for name, change := range map[string]func(session) error{
		"root removed":         func(s session) error { return s.removeTree("/project/run") },
		"ancestor moved":       func(s session) error { return s.moveTree("/project", "/moved") },
		"subdirectory removed": func(s session) error { return s.purgeTree("/project/run/sub") },
	} {
		s := startSession(t).startTree("/project/run", "source", "/project/run/sub/first")
		next := s.NewSaveCommand(s.ctx, s.token, catalogtest.NewFile("/project/run/sub/second", 1))
		require.NoError(t, change(s), name)
		requireErrorCode(t, connect.CodeAborted, s.propose(next))
		checkInvariants(t, s.GetView())
	}
}

func TestTreeMovedBetweenItsLastFileAndItsCloseIsFinished(t *testing.T) {
	s := startSession(t).startTree("/run", "source", "/run/file")
	require.NoError(t, s.moveTree("/run", "/moved"))
	s.completeUpload()
	require.Empty(t, s.listUnfinished())
}

func TestOnlyTheSameFileClearsTheMarkOfAFileUpload(t *testing.T) {
	s := startSession(t)
	s.startUpload(pb.UploadKind_UPLOAD_KIND_FILE, "/run/large", "first").saveFile(newRegistration("/run/large", catalogtest.NewExtent(0, 1, 2, 3)))
	s.AdvanceTime(48 * time.Hour)
	s.startUpload(pb.UploadKind_UPLOAD_KIND_FILE, "/run/small", "other").mustSaveFile(catalogtest.NewFile("/run/small", 1))
	require.Equal(t, []string{"/run"}, s.listUnfinished())
	require.Empty(t, s.listMarks("/run/small"))

	s.startUpload(pb.UploadKind_UPLOAD_KIND_FILE, "/run/large", "second").mustSaveFile(catalogtest.NewFile("/run/large", 1))
	require.Empty(t, s.listUnfinished())
}

func TestNobodyMarksATreeThatTheyMayNotWrite(t *testing.T) {
	alice := startSession(t)
	alice.mustSaveFile(catalogtest.NewFile("/run/file", 1))
	require.NoError(t, alice.changeAccess(&pb.ChangeAccessRequest{Path: []byte("/run"), ModeChanges: newModeAssignment(0o755)}))
	bob := alice.switchUser("bob").startTree("/run", "source")
	bob.sendProgress("/run", pb.DirectoryProgress_DIRECTORY_PROGRESS_UNFINISHED)
	bob.requireRejected(connect.CodePermissionDenied, newRegistration("/run/other", catalogtest.NewExtent(0, 1, 2, 3)))
	require.Empty(t, alice.listUnfinished())

	_, err := bob.OpenUpload(bob.ctx, &pb.OpenUploadRequest{Root: []byte("/run/other"), Kind: pb.UploadKind_UPLOAD_KIND_FILE}, 1<<30)
	requireErrorCode(t, connect.CodePermissionDenied, err)
}
