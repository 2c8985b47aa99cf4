package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) planExpiry() *pb.Command {
	var contents []uint64
	for _, id := range collectAll(s.t, s.GetView().ScanExpired()) {
		contents = append(contents, uint64(id))
	}
	command, err := catalog.NewExpiryPlanner().PlanCommand(s.GetView(), contents)
	require.NoError(s.t, err)
	return command
}

func (s session) expireAfter(duration time.Duration) {
	s.AdvanceTime(duration)
	s.MustPropose(s.t.Context(), s.planExpiry())
	require.Empty(s.t, collectAll(s.t, s.GetView().ScanExpired()))
	checkInvariants(s.t, s.GetView())
}

// renewRetention saves an unchanged file again, as put does.
func (s session) renewRetention(path string, retention time.Duration) *pb.FileResult {
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{RetentionNanos: int64(retention)})
	commit := catalogtest.NewCommit(catalogtest.ExtentLength)
	commit.KeepContentId, commit.Attributes = uint64(s.getEntry(path).Content), s.getEntry(path).Attributes
	return s.mustSaveFile(&pb.FileUpdate{Path: []byte(path), Commit: commit})
}

func TestExpiredFilesCanBeRestoredAndThenStay(t *testing.T) {
	s := startSession(t)
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{RetentionNanos: int64(time.Second)})
	for _, path := range []string{"/file", "/tree/file", "/live/file"} {
		s.mustSaveFile(catalogtest.NewFile(path, 1))
	}
	require.NoError(t, s.removeTree("/file"))
	require.NoError(t, s.removeTree("/tree"))
	s.expireAfter(time.Minute)
	require.Equal(t, []string{"/live/"}, s.listSortKeys())
	require.Equal(t, []string{"/file", "/live/file", "/tree"}, s.listTrash())
	for _, path := range s.listTrash() {
		require.NoError(t, s.restore(path, ""))
	}
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/file", "/live/", "/live/file", "/tree/", "/tree/file"}, s.listSortKeys())
}

func TestSaveReportsThatItMakesAFilePermanent(t *testing.T) {
	s := startSession(t)
	expiring := s
	expiring.token = s.MustOpenUpload(s.ctx, &pb.Policy{RetentionNanos: int64(time.Hour)})
	for _, path := range []string{"/unchanged", "/replaced"} {
		expiring.mustSaveFile(catalogtest.NewFile(path, 1))
	}
	require.False(t, s.renewRetention("/unchanged", 2*time.Hour).GetHasLostExpiry())
	for _, expected := range []bool{true, false} {
		require.Equal(t, expected, s.renewRetention("/unchanged", 0).GetHasLostExpiry())
		require.Equal(t, expected, s.mustSaveFile(catalogtest.NewFile("/replaced", 1)).GetHasLostExpiry())
	}
}
