package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// saveLogAsOnlyCopy saves "/log" with two extents, and gets a receipt for it.
func (s session) saveOnlyCopy(path string) {
	saved := s.mustSaveFile(catalogtest.NewFile(path, 2))
	s.mustSaveFile(&pb.FileUpdate{Path: []byte(path), Commit: &pb.FileCommit{IsReceipt: true, KeepContentId: saved.GetContentId(), Attributes: &pb.Attributes{
		Type: pb.FileType_FILE_TYPE_FILE, SourceFingerprint: fingerprint.MarkForRemoval([]byte{fingerprint.FormatVersion, 1, 2, 3, 4, 5}),
	}}})
}

func (s session) saveLogAsOnlyCopy() catalog.Entry {
	s.saveOnlyCopy("/log")
	return s.getLogEntry()
}

func (s session) getLogEntry() catalog.Entry {
	entry, err := s.GetView().RequireEntry("/log")
	require.NoError(s.t, err)
	return entry
}

func (s session) requireNumberedCopy(replaced catalog.Entry) {
	s.t.Helper()
	numberedPath := fmt.Sprintf("/.log.~%d~", replaced.Revision)
	require.ElementsMatch(s.t, []string{"/log", numberedPath}, s.listPaths())
	numbered, err := s.GetView().RequireEntry(numberedPath)
	require.NoError(s.t, err)
	require.Equal(s.t, replaced.Content, numbered.Content)
}

// concatenateToLog gives "/log" the content of the file at sourcePath.
func (s session) concatenateToLog(sourcePath string) {
	source, err := s.GetView().RequireEntry(sourcePath)
	require.NoError(s.t, err)
	request := &pb.ConcatenateRequest{
		Destination: []byte("/log"), Commit: catalogtest.NewCommit(source.Size),
		Sources: []*pb.ConcatenateRequest_Source{{Path: []byte(sourcePath), ContentId: uint64(source.Content)}},
	}
	plan, err := s.GetView().PlanConcatenate(request)
	require.NoError(s.t, err)
	s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_Concatenate{Concatenate: &pb.ConcatenateCommand{Request: request, Confirmation: s.ConfirmPlan(plan)}}})
}

func newResentLog(compared exnode.ContentID) *pb.FileUpdate {
	update := catalogtest.NewFile("/log", 2)
	update.Commit.IsSameContent, update.Commit.SameContentId = true, uint64(compared)
	update.Commit.Attributes.SourceFingerprint = []byte{fingerprint.FormatVersion, 6, 7, 8, 9, 5}
	return update
}

func TestEveryOverwritePreservesAnOnlyCopy(t *testing.T) {
	for name, overwriteLog := range map[string]func(session){
		"commit": func(s session) { s.mustSaveFile(catalogtest.NewFile("/log", 1)) },
		"symlink": func(s session) {
			s.mustSaveFile(&pb.FileUpdate{Path: []byte("/log"), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_SYMLINK, LinkTarget: []byte("other")}}})
		},
		"move": func(s session) {
			s.mustSaveFile(catalogtest.NewFile("/other", 1))
			require.NoError(s.t, s.moveTree("/other", "/log"))
		},
		"concatenation": func(s session) {
			s.mustSaveFile(catalogtest.NewFile("/other", 1))
			s.concatenateToLog("/other")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			onlyCopy := s.saveLogAsOnlyCopy()
			overwriteLog(s)
			s.requireNumberedCopy(onlyCopy)
		})
	}
}

func TestOnlyCopyStaysProtectedInItsSuccessor(t *testing.T) {
	for name, saveSuccessor := range map[string]func(session, catalog.Entry){
		"new attributes": func(s session, onlyCopy catalog.Entry) {
			commit := newResentLog(0).GetCommit()
			commit.KeepContentId = uint64(onlyCopy.Content)
			s.mustSaveFile(&pb.FileUpdate{Path: []byte("/log"), Commit: commit})
		},
		"new replicas":  func(s session, onlyCopy catalog.Entry) { s.mustSaveFile(newResentLog(onlyCopy.Content)) },
		"concatenation": func(s session, _ catalog.Entry) { s.concatenateToLog("/log") },
		"conditional stream": func(s session, onlyCopy catalog.Entry) {
			update := catalogtest.NewFile("/log", 3)
			update.Commit.IfVersion = new(uint64(onlyCopy.Revision))
			s.mustSaveFile(update)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSession(t)
			saveSuccessor(s, s.saveLogAsOnlyCopy())
			require.Equal(t, []string{"/log"}, s.listPaths())
			successor := s.getLogEntry()
			s.mustSaveFile(catalogtest.NewFile("/log", 1))
			s.requireNumberedCopy(successor)
		})
	}
}

func TestResentFileIsUnchangedOnlyForTheComparedContent(t *testing.T) {
	s := startSession(t)
	compared := exnode.ContentID(s.mustSaveFile(catalogtest.NewFile("/log", 2)).GetContentId())
	s.mustSaveFile(catalogtest.NewFile("/log", 1))
	resent := s.mustSaveFile(newResentLog(compared))
	require.EqualValues(t, resent.GetVersion(), s.getLogEntry().LinkRevision)

	onlyCopy := s.saveLogAsOnlyCopy()
	s.mustSaveFile(newResentLog(compared))
	s.requireNumberedCopy(onlyCopy)
}

func TestPrefixIsNotTakenFromAnOnlyCopyOrALongerLivedFile(t *testing.T) {
	s := startSession(t)
	openWithRetention := func(retention time.Duration) session {
		opened := s
		opened.token = s.MustOpenUpload(s.ctx, pbconv.EncodePolicy(exnode.Policy{Retention: retention}))
		return opened
	}
	shortLived, longLived := openWithRetention(time.Minute), openWithRetention(time.Hour)
	shortLived.requireRejected(connect.CodeFailedPrecondition, newAppend(s.mustSaveFile(catalogtest.NewFile("/log", 2)), 2, 2))
	expiring := longLived.mustSaveFile(catalogtest.NewFile("/log", 2))
	shortLived.requireRejected(connect.CodeFailedPrecondition, newAppend(expiring, 2, 2))
	longLived.mustSaveFile(newAppend(expiring, 2, 2))

	s.requireRejected(connect.CodeFailedPrecondition, newAppend(&pb.FileResult{ContentId: uint64(s.saveLogAsOnlyCopy().Content)}, 2, 2))
}

func TestConcatenationOntoItselfChangesOnlyAttributesAndRetention(t *testing.T) {
	s := startSession(t)
	s.token = s.MustOpenUpload(s.ctx, pbconv.EncodePolicy(exnode.Policy{Retention: time.Hour}))
	update := catalogtest.NewFile("/log", 2)
	update.Commit.Attributes.ModTimeSeconds = 42
	s.mustSaveFile(update)
	before := s.getLogEntry()
	s.concatenateToLog("/log")
	after := s.getLogEntry()
	require.Equal(t, before.Content, after.Content)
	require.Equal(t, before.LinkRevision, after.LinkRevision)
	require.NotEqualValues(t, 42, after.Attributes.GetModTimeSeconds())
	content, err := s.GetView().RequireContent(after.Content)
	require.NoError(t, err)
	require.Zero(t, content.ExpiresAt)
}

func TestRecordedCopyStaysProtectedAfterAPutOfTheSameBytes(t *testing.T) {
	for name, saveSameBytes := range map[string]func(session, catalog.Entry){
		"new attributes": func(s session, copied catalog.Entry) {
			commit := newResentLog(0).GetCommit()
			commit.KeepContentId = uint64(copied.Content)
			s.mustSaveFile(&pb.FileUpdate{Path: []byte("/log"), Commit: commit})
		},
		"new replicas": func(s session, copied catalog.Entry) { s.mustSaveFile(newResentLog(copied.Content)) },
	} {
		for _, isOriginalRemoved := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/removed=", isOriginalRemoved), func(t *testing.T) {
				s := startSession(t)
				s.saveOnlyCopy("/original")
				original, err := s.GetView().RequireEntry("/original")
				require.NoError(t, err)
				update := catalogtest.NewFile("/log", 2)
				update.Commit.Attributes.SourceFingerprint = fingerprint.RecordCopy(original.Attributes.GetSourceFingerprint(), uint64(original.Content))
				s.mustSaveFile(update)

				saveSameBytes(s, s.getLogEntry())
				saveSameBytes(s, s.getLogEntry())
				successor, source := s.getLogEntry(), newResentLog(0).GetCommit().GetAttributes().GetSourceFingerprint()
				require.True(t, fingerprint.IsSame(source, successor.Attributes.GetSourceFingerprint()), "the next put must skip the file")
				if isOriginalRemoved {
					require.NoError(t, s.removeTree("/original"))
				}
				s.mustSaveFile(catalogtest.NewFile("/log", 1))
				if isOriginalRemoved {
					s.requireNumberedCopy(successor)
				} else {
					require.ElementsMatch(t, []string{"/log", "/original"}, s.listPaths())
				}
			})
		}
	}
}
