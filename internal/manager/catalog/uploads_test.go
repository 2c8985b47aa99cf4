package catalog_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// openResumableUpload opens an upload of /run on five sites that have 300 bytes free each.
func (s session) openResumableUpload(source string, byteCount int64) (*pb.OpenUploadResponse, error) {
	return s.OpenUpload(s.ctx, &pb.OpenUploadRequest{Root: []byte("/run"), Source: []byte(source), RemainingBytes: byteCount}, 300)
}

func (s session) resumeUpload(expectResumed bool) session {
	response, err := s.openResumableUpload("source", 0)
	require.NoError(s.t, err)
	require.Equal(s.t, expectResumed, response.GetResumed())
	s.token = response.GetToken()
	return s
}

func TestResumedUploadKeepsExtentsAndFencesTheOldClient(t *testing.T) {
	first := startSession(t).resumeUpload(false)
	first.saveFile(newRegistration("/run/file", catalogtest.NewExtent(0, 1, 2, 3)))
	first.requireRejected(connect.CodeInvalidArgument, catalogtest.NewFile("/outside", 1))
	delayed := first.NewSaveCommand(first.ctx, first.token, newCommitUpdate("/run/file", 1))
	first.switchUser("bob").resumeUpload(false)

	second := first.resumeUpload(true)
	_, err := first.Propose(first.ctx, delayed)
	requireErrorCode(t, connect.CodeAborted, err)
	first.closeUpload(false)
	second.mustSaveFile(newCommitUpdate("/run/file", 2, catalogtest.NewExtent(1, 1, 2, 3)))
}

func TestReservationLastsUntilTheUploadIsInterrupted(t *testing.T) {
	s := startSession(t)
	_, err := s.openResumableUpload("first", 300)
	require.NoError(t, err)
	_, err = s.openResumableUpload("second", 300)
	requireErrorCode(t, connect.CodeResourceExhausted, err)

	s.AdvanceTime(time.Minute)
	_, err = s.openResumableUpload("second", 300)
	require.NoError(t, err)
}

func TestAdmissionCountsAnUploadThatFinishedAfterTheEstimate(t *testing.T) {
	s, space := startSession(t), &pb.ClusterSpace{}
	for _, depot := range s.GetView().Depots().List()[:3] {
		space.Sites = append(space.Sites, &pb.ClusterSpace_Site{Site: string(depot.Site), FreeBytes: 3 * catalogtest.ExtentLength, CapacityBytes: 3 * catalogtest.ExtentLength})
	}
	s.mustSaveFile(catalogtest.NewFile("/first", 2))
	s.closeUpload(false)
	reserveBytes := func(byteCount int64) error {
		command := &pb.OpenUploadCommand{Request: &pb.OpenUploadRequest{Root: []byte("/second"), RemainingBytes: byteCount}, ManagerSites: 5}
		_, err := s.Propose(s.ctx, &pb.Command{Space: space, Operation: &pb.Command_OpenUpload{OpenUpload: command}})
		return err
	}
	requireErrorCode(t, connect.CodeResourceExhausted, reserveBytes(2*catalogtest.ExtentLength))
	require.NoError(t, reserveBytes(catalogtest.ExtentLength))
}

func TestSilentUploadIsInterruptedAndThenDropped(t *testing.T) {
	s := startSession(t)
	s.closeUpload(false)
	s = s.resumeUpload(false)
	isInterrupted := func() bool {
		uploads := slices.Collect(s.GetView().ScanUploads())
		require.Len(t, uploads, 1)
		return uploads[0].Interrupted
	}
	s.AdvanceTime(time.Minute)
	require.True(t, isInterrupted())
	s.saveFile(newRegistration("/run/file", catalogtest.NewExtent(0, 1, 2, 3)))
	require.False(t, isInterrupted())
	s.AdvanceTime(24 * time.Hour)
	require.True(t, isInterrupted())

	s.AdvanceTime(time.Second)
	require.Empty(t, slices.Collect(s.GetView().ScanUploads()))
	collectAllGarbage(t, s.Fixture)
	require.Zero(t, s.GetView().Counters())
}

func TestSilentStreamKeepsItsExtentsForAWeekOrUntilItIsReplaced(t *testing.T) {
	s := startSession(t)
	s.closeUpload(false)
	startStream := func(path string) session {
		stream := s.startUpload(pb.UploadKind_UPLOAD_KIND_FILE, path, "")
		stream.saveFile(newRegistration(path, catalogtest.NewExtent(0, 1, 2, 3)))
		return stream
	}
	listOpenRoots := func() (roots []string) {
		for _, upload := range slices.Collect(s.GetView().ScanUploads()) {
			require.Len(t, collectAll(t, s.GetView().ScanPending(upload.ID, "")), 1)
			roots = append(roots, upload.Root)
		}
		return roots
	}
	startStream("/replaced")
	startStream("/suspended")
	s.AdvanceTime(7 * 24 * time.Hour)
	require.Equal(t, []string{"/replaced", "/suspended"}, listOpenRoots())

	running := startStream("/replaced")
	startStream("/replaced") // a stream whose client still sends requests is not replaced
	running.saveFile(newRegistration("/replaced", catalogtest.NewExtent(1, 1, 2, 3)))
	require.Equal(t, []string{"/suspended", "/replaced", "/replaced"}, listOpenRoots())
	s.AdvanceTime(time.Minute)
	require.Equal(t, []string{"/replaced", "/replaced"}, listOpenRoots())
}

func TestStreamThatIsRepeatedRightAfterItsKillIsDropped(t *testing.T) {
	for _, isSaved := range []bool{true, false} {
		s := startSession(t)
		s.closeUpload(false)
		s.startUpload(pb.UploadKind_UPLOAD_KIND_FILE, "/run/log", "").saveFile(newRegistration("/run/log", catalogtest.NewExtent(0, 1, 2, 3)))
		repeat := s.startUpload(pb.UploadKind_UPLOAD_KIND_FILE, "/run/log", "")
		if isSaved {
			repeat.mustSaveFile(catalogtest.NewFile("/run/log", 1))
			repeat.completeUpload()
		} else {
			repeat.closeUpload(false)
		}
		s.AdvanceTime(time.Minute)
		require.Empty(t, slices.Collect(s.GetView().ScanUploads()))
		require.Equal(t, isSaved, len(s.listUnfinished()) == 0)
	}
}

func TestRepeatedCopyDropsTheUploadOfAKilledOne(t *testing.T) {
	for _, delay := range []time.Duration{0, 30 * time.Second} {
		s := startSession(t)
		s.closeUpload(false)
		for _, path := range []string{"/run/repeated", "/run/other"} {
			s.startUpload(pb.UploadKind_UPLOAD_KIND_UNSPECIFIED, path, "").saveFile(newRegistration(path, catalogtest.NewExtent(0, 1, 2, 3)))
		}
		s.AdvanceTime(delay)
		repeat := s.startUpload(pb.UploadKind_UPLOAD_KIND_UNSPECIFIED, "/run/repeated", "")
		repeat.mustSaveFile(catalogtest.NewFile("/run/repeated", 1))
		repeat.completeUpload()
		s.AdvanceTime(30*time.Second - delay)
		uploads := slices.Collect(s.GetView().ScanUploads())
		require.Len(t, uploads, 1)
		require.Equal(t, "/run/other", uploads[0].Root)
	}
}

func TestRestartAloneAbandonsAPendingFile(t *testing.T) {
	s := startSession(t)
	s.saveFile(newRegistration("/file", catalogtest.NewExtent(0, 1, 2, 3)))
	s.saveFile(&pb.FileUpdate{Path: []byte("/file"), Restart: true})
	require.Empty(t, collectAll(t, s.GetView().ScanContents(0)))
}

func TestResolvePolicy(t *testing.T) {
	policy, err := catalog.DefaultSettings.ResolvePolicy(&pb.Policy{PinnedSites: []string{"d", "c", "b", "a", "a"}})
	require.NoError(t, err)
	require.Equal(t, []int{3, 4}, []int{policy.MinReplicas, policy.TargetReplicas})
	for _, invalid := range []*pb.Policy{
		{MinReplicas: 1000}, {RetentionNanos: -1}, {PinnedSites: []string{""}}, {PinnedSites: []string{"a"}, ExcludedSites: []string{"a"}},
	} {
		_, err := catalog.DefaultSettings.ResolvePolicy(invalid)
		require.Error(t, err, invalid)
	}
}

func TestRacingLeadersDoNotSpeedUpTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := catalogtest.New(t)
		ctx, cancel := context.WithCancel(t.Context())
		start := time.Now()
		for range 3 {
			go fixture.RunClock(ctx)
			time.Sleep(20*time.Second + 300*time.Millisecond)
		}
		cancel()
		synctest.Wait()
		elapsed := fixture.GetView().Time().Sub(0)
		require.LessOrEqual(t, elapsed, time.Since(start))
		require.Greater(t, elapsed, time.Since(start)-time.Second)
	})
}

func TestInterruptedUploadWithoutSourceKeepsNoExtents(t *testing.T) {
	s := startSession(t)
	s.saveFile(newRegistration("/file", catalogtest.NewExtent(0, 1, 2, 3)))
	s.closeUpload(true)
	require.True(t, slices.Collect(s.GetView().ScanUploads())[0].Interrupted)
	collectAllGarbage(t, s.Fixture)
	require.Zero(t, s.GetView().Counters())

	s.AdvanceTime(time.Hour)
	require.Empty(t, slices.Collect(s.GetView().ScanUploads()))
}
