package catalog_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func omitDepot(number uint32) func(*pb.Confirmation) {
	return func(confirmation *pb.Confirmation) {
		confirmation.Depots = slices.DeleteFunc(confirmation.Depots, func(depot *pb.Confirmation_Depot) bool { return depot.GetNumber() == number })
	}
}

func failKey(key exnode.ManageKey) func(*pb.Confirmation) {
	return func(confirmation *pb.Confirmation) {
		for _, depot := range confirmation.GetDepots() {
			depot.FailedKeys = append(depot.FailedKeys, key[:])
		}
	}
}

func TestCommitAppliesTheHealthRule(t *testing.T) {
	s := startSession(t)
	s.RegisterDepots(exnode.Depot{ID: exnode.NewDepotID(), Site: "site-01"}) // number 6
	s.AdvanceTime(time.Minute)
	minLease := int64(catalog.DefaultSettings.MinLease)
	absent := catalogtest.NewFile("/absent", 1)
	absentKey := exnode.KeySeed(absent.Extents[0].Replicas[0].KeySeed).DeriveManageKey(s.token.GetGeneration(), "/absent", 0)

	for name, result := range map[string]*pb.FileResult{
		"two replicas":         s.saveFile(newCommitUpdate("/two", 1, catalogtest.NewExtent(0, 1, 2))),
		"two sites":            s.saveFile(newCommitUpdate("/same-site", 1, catalogtest.NewExtent(0, 1, 2, 6))),
		"silent depot":         s.saveFile(catalogtest.NewFile("/silent", 1), omitDepot(2)),
		"absent allocation":    s.saveFile(absent, failKey(absentKey)),
		"lease shorter than T": s.saveFile(catalogtest.NewFile("/short", 1), func(c *pb.Confirmation) { c.Depots[0].LeaseNanos = minLease - 1 }),
		"delayed command":      s.saveFile(catalogtest.NewFile("/delayed", 1), func(c *pb.Confirmation) { c.Depots[0].LeaseNanos, c.Time = minLease+1, 0 }),
	} {
		require.Zero(t, result.GetVersion(), name)
		require.Len(t, result.GetDeficientExtents(), 1, name)
	}
	require.Empty(t, s.listSortKeys())
	s.mustSaveFile(catalogtest.NewFile("/exact", 1), func(c *pb.Confirmation) { c.Depots[0].LeaseNanos = minLease })
}

func TestCommitNeedsManagersAtKSites(t *testing.T) {
	s := startSession(t)
	saved := s.NewSaveCommand(s.ctx, s.token, catalogtest.NewFile("/saved", 1))
	s.MustPropose(s.ctx, saved)

	s.Log.SiteCount = 2
	_, err := s.Propose(s.ctx, s.NewSaveCommand(s.ctx, s.token, catalogtest.NewFile("/refused", 1)))
	requireErrorCode(t, connect.CodeResourceExhausted, err)
	saved.GetSaveFiles().GetConfirmation().ManagerSites = 2
	require.True(t, s.MustPropose(s.ctx, saved).GetReplayed())
	require.Equal(t, []string{"/saved"}, s.listSortKeys())
}

func TestReplicaOnSilentDepotCountsOnceConfirmed(t *testing.T) {
	s := startSession(t)
	deficient := s.saveFile(catalogtest.NewFile("/file", 1), omitDepot(3)).GetDeficientExtents()[0]
	require.Equal(t, pb.ReplicaState_REPLICA_STATE_UNREACHABLE, deficient.GetReplicas()[2].GetState())

	result := s.mustSaveFile(newCommitUpdate("/file", 1))
	require.Equal(t, exnode.StateVerified, s.listExtents(result)[0].Replicas[2].State)
	require.Empty(t, collectAll(t, s.GetView().ScanUnsettled(catalog.ExtentID{})))
}

func TestCommitFreesReplicaThatWasNeverConfirmed(t *testing.T) {
	s := startSession(t)
	s.saveFile(catalogtest.NewFile("/file", 1), omitDepot(3))
	result := s.mustSaveFile(newCommitUpdate("/file", 1, catalogtest.NewExtent(0, 4)), omitDepot(3))
	require.Len(t, s.listExtents(result)[0].Replicas, 3)
	require.Len(t, listQueuedFrees(t, s.GetView()), 1)
}

func TestCommitChecksExtentsRegisteredEarlier(t *testing.T) {
	s := startSession(t)
	registered := s.saveFile(newRegistration("/file", catalogtest.NewExtent(2, 1, 2, 3), catalogtest.NewExtent(0, 1, 2, 3)))
	lostKey := s.listExtents(registered)[1].Replicas[0].Key

	result := s.saveFile(newCommitUpdate("/file", 3, catalogtest.NewExtent(1, 3, 4, 5)), failKey(lostKey))
	require.Len(t, result.GetDeficientExtents(), 1)
	require.EqualValues(t, 200, result.GetDeficientExtents()[0].GetOffset())
	result = s.mustSaveFile(newCommitUpdate("/file", 3, catalogtest.NewExtent(2, 5)), failKey(lostKey))
	require.Equal(t, registered.GetContentId(), result.GetContentId())
}

func TestConfirmationCoversOnlyThePlannedReplicas(t *testing.T) {
	s := startSession(t)
	s.saveFile(newRegistration("/file", catalogtest.NewExtent(0, 1, 2, 3)))
	staleCommit := s.NewSaveCommand(s.ctx, s.token, newCommitUpdate("/file", 2))
	s.saveFile(newRegistration("/file", catalogtest.NewExtent(1, 1, 2, 3)))

	result := s.MustPropose(s.ctx, staleCommit).GetSaveFiles().GetResults()[0]
	require.Zero(t, result.GetVersion())
	require.Len(t, result.GetDeficientExtents(), 1)
}

func TestInvalidUpdatesFailAlone(t *testing.T) {
	s := startSession(t)
	var updates []*pb.FileUpdate
	for _, damage := range []func(*pb.FileUpdate){
		func(u *pb.FileUpdate) { u.Path = []byte("/a/../b") },
		func(u *pb.FileUpdate) { u.Path = []byte("/") },
		func(u *pb.FileUpdate) { u.Extents[1].Offset-- },
		func(u *pb.FileUpdate) { u.Extents[1].Offset++ },
		func(u *pb.FileUpdate) { u.Extents[1].Offset = math.MaxInt64 },
		func(u *pb.FileUpdate) { u.Extents[0].Offset = -1 },
		func(u *pb.FileUpdate) { u.Extents[0].Length = 0 },
		func(u *pb.FileUpdate) { u.Extents[0].Digest = nil },
		func(u *pb.FileUpdate) { u.Extents[0].Replicas[0].KeySeed = nil },
		func(u *pb.FileUpdate) { u.Commit.Size++ },
		func(u *pb.FileUpdate) { u.Commit.Attributes = nil },
		func(u *pb.FileUpdate) { u.Commit.Attributes.Type = pb.FileType_FILE_TYPE_SYMLINK },
		func(u *pb.FileUpdate) { u.Commit.Attributes.SourceFingerprint = make([]byte, 1<<20) },
	} {
		update := catalogtest.NewFile("/invalid/file", 2)
		damage(update)
		updates = append(updates, update)
	}
	results := s.SaveFiles(s.ctx, s.token, append(updates, catalogtest.NewFile("/valid", 1), catalogtest.NewFile("/empty", 0))...)
	for index := range updates {
		require.NotZero(t, results[index].GetErrorCode(), "update %d", index)
	}
	require.Equal(t, []string{"/empty", "/valid"}, s.listSortKeys())
}

func TestRegistrationRejectsOverlap(t *testing.T) {
	s := startSession(t)
	s.saveFile(newRegistration("/file", catalogtest.NewExtent(1, 1, 2, 3), catalogtest.NewExtent(5, 1, 2, 3)))
	for _, offset := range []int64{1, 100, 199, 401, 599} {
		overlapping := catalogtest.NewExtent(0, 1, 2, 3)
		overlapping.Offset = offset
		s.requireRejected(connect.CodeFailedPrecondition, newRegistration("/file", overlapping, catalogtest.NewExtent(3, 1), catalogtest.NewExtent(9, 1)))
	}
	require.EqualValues(t, 2, s.GetView().Counters().Extents)
}

// The reply to a commit is lost, and the retry arrives after later changes.
func TestRetriedCommitTakesEffectOnce(t *testing.T) {
	s := startSession(t)
	command := s.NewSaveCommand(s.ctx, s.token, catalogtest.NewFile("/file", 1))
	original := s.MustPropose(s.ctx, command)
	require.NoError(t, s.removeTree("/file"))
	s.AdvanceTime(time.Hour)

	retried := s.MustPropose(s.ctx, command)
	require.True(t, retried.GetReplayed())
	require.Equal(t, original.GetRevision(), retried.GetSaveFiles().GetResults()[0].GetVersion())
	require.Empty(t, s.listSortKeys())
}

func TestAllocationIsNeverListedTwice(t *testing.T) {
	s := startSession(t)
	saved := catalogtest.NewFile("/saved", 1)
	s.mustSaveFile(saved)
	require.Empty(t, s.saveFile(saved).GetDeficientExtents()[0].GetReplicas(), "replacing a file by its own allocations would free them")

	restarted := newRegistration("/restarted", catalogtest.NewExtent(0, 1, 2, 3))
	s.saveFile(restarted)
	require.Len(t, s.listExtents(s.saveFile(restarted))[0].Replicas, 3)
	restarted.Restart = true
	require.Empty(t, s.saveFile(restarted).GetDeficientExtents()[0].GetReplicas())
	collectAllGarbage(t, s.Fixture)
}

func TestIfVersion(t *testing.T) {
	s := startSession(t)
	newConditionalFile := func(version uint64) *pb.FileUpdate {
		update := catalogtest.NewFile("/file", 1)
		update.Commit.IfVersion = &version
		return update
	}
	s.requireRejected(connect.CodeAborted, newConditionalFile(1))
	first := s.mustSaveFile(newConditionalFile(0))
	s.requireRejected(connect.CodeAborted, newConditionalFile(0))

	newAttributes := newCommitUpdate("/file", 1)
	newAttributes.Commit.KeepContentId = first.GetContentId()
	require.Greater(t, s.mustSaveFile(newAttributes).GetVersion(), first.GetVersion())

	s.mustSaveFile(newConditionalFile(first.GetVersion()))
	s.requireRejected(connect.CodeAborted, newConditionalFile(first.GetVersion()))
	s.requireRejected(connect.CodeAborted, newAttributes)
}

func TestRequiredDirectory(t *testing.T) {
	s := startSession(t)
	newFileIn := func(directory string) *pb.FileUpdate {
		update := catalogtest.NewFile(directory+"/parent/file", 1)
		update.Commit.RequiredDirectory = []byte(directory)
		return update
	}
	s.mustSaveFile(catalogtest.NewFile("/directory/file", 1))
	s.requireRejected(connect.CodeNotFound, newFileIn("/absent"))
	s.requireRejected(connect.CodeNotFound, newFileIn("/directory/file"))
	s.mustSaveFile(newFileIn("/directory"))
}

func TestRetentionFollowsCatalogTime(t *testing.T) {
	s := startSession(t)
	permanent := s.mustSaveFile(catalogtest.NewFile("/permanent", 1))
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{RetentionNanos: math.MaxInt64})
	longest := s.mustSaveFile(catalogtest.NewFile("/longest", 1))
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{RetentionNanos: int64(time.Hour)})
	temporary := s.mustSaveFile(catalogtest.NewFile("/temporary", 1))
	require.NoError(t, s.moveTree("/temporary", "/moved"))
	expireAll := func() {
		command := &pb.ExpireFilesCommand{Contents: []uint64{permanent.GetContentId(), longest.GetContentId(), temporary.GetContentId()}}
		s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ExpireFiles{ExpireFiles: command}})
	}

	s.AdvanceTime(time.Hour + 5*time.Second) // two slow ticks may have counted 6 s from before the commit
	expireAll()
	require.Len(t, s.listSortKeys(), 3)
	s.AdvanceTime(time.Second)
	require.Equal(t, []exnode.ContentID{exnode.ContentID(temporary.GetContentId())}, collectAll(t, s.GetView().ScanExpired()))
	expireAll()
	require.Equal(t, []string{"/longest", "/permanent"}, s.listSortKeys())
	require.Empty(t, collectAll(t, s.GetView().ScanExpired()))
}

func TestDepotThatChangesSiteUnsettlesItsExtents(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/file", 2))
	depot, _ := s.GetView().Depots().Get(2)
	depot.Site = "site-01"
	s.RegisterDepots(depot.Depot)
	require.Len(t, s.GetView().Depots().List(), 5)
	require.Len(t, collectAll(t, s.GetView().ScanUnsettled(catalog.ExtentID{})), 2)
}

func TestConcatenateMovesExtentsAtomically(t *testing.T) {
	s := startSession(t)
	first, second := s.mustSaveFile(catalogtest.NewFile("/part1", 2)), s.mustSaveFile(catalogtest.NewFile("/part2", 1))
	lastReplicas := s.listExtents(second)[0].Replicas
	part1 := &pb.ConcatenateRequest_Source{Path: []byte("/part1"), ContentId: first.GetContentId()}
	part2 := &pb.ConcatenateRequest_Source{Path: []byte("/part2"), ContentId: second.GetContentId()}
	concatenate := func(user session, silentDepot uint32, sources ...*pb.ConcatenateRequest_Source) error {
		request := &pb.ConcatenateRequest{Sources: sources, Destination: []byte("/whole"), Commit: catalogtest.NewCommit(300)}
		plan, err := s.GetView().PlanConcatenate(request)
		require.NoError(t, err)
		command := &pb.ConcatenateCommand{Request: request, Confirmation: s.ConfirmPlan(plan)}
		omitDepot(silentDepot)(command.Confirmation)
		_, err = s.Propose(user.ctx, &pb.Command{Operation: &pb.Command_Concatenate{Concatenate: command}})
		return err
	}

	requireErrorCode(t, connect.CodeNotFound, concatenate(s, 0, part2, part2, part2))
	requireErrorCode(t, connect.CodeFailedPrecondition, concatenate(s, 0, part1))
	requireErrorCode(t, connect.CodeAborted, concatenate(s, 0, part1, &pb.ConcatenateRequest_Source{Path: part2.GetPath(), ContentId: 1}))
	requireErrorCode(t, connect.CodeResourceExhausted, concatenate(s, 2, part1, part2))
	requireErrorCode(t, connect.CodePermissionDenied, concatenate(s.switchUser("bob"), 0, part1, part2))
	require.Equal(t, []string{"/part1", "/part2"}, s.listSortKeys())

	require.NoError(t, concatenate(s, 0, part1, part2))
	collectAllGarbage(t, s.Fixture)
	view := s.GetView()
	entries := listEntries(t, view)
	require.Len(t, entries, 1)
	require.Equal(t, lastReplicas, collectAll(t, view.ScanExtents(entries[0].Content, 200))[0].Replicas)
	require.Empty(t, listQueuedFrees(t, view))
}

func TestGarbageIsCollectedInBoundedBatches(t *testing.T) {
	s := startSession(t)
	const extentCount = 2*catalog.BatchLimit + 1
	s.mustSaveFile(catalogtest.NewFile("/file", extentCount))
	replacement := s.mustSaveFile(catalogtest.NewFile("/file", 1))
	s.closeUpload(false)
	_, err := s.PurgeTrash(t.Context(), 1)
	require.NoError(t, err)
	liveContent := &pb.CollectGarbageCommand{Contents: []uint64{replacement.GetContentId()}}
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_CollectGarbage{CollectGarbage: liveContent}})
	require.Empty(t, listQueuedFrees(t, s.GetView()))

	require.Equal(t, 3, collectAllGarbage(t, s.Fixture))
	require.Len(t, listQueuedFrees(t, s.GetView()), 3*extentCount)
	require.EqualValues(t, 3, s.GetView().Counters().Allocations)
}
