package catalog_test

import (
	"fmt"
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

const (
	published = pb.OutputState_OUTPUT_STATE_PUBLISHED
	sealed    = pb.OutputState_OUTPUT_STATE_SEALED
	runOpen   = pb.RunState_RUN_STATE_OPEN
	runClosed = pb.RunState_RUN_STATE_CLOSED
	bySignal  = pb.WholeDeclaration_WHOLE_DECLARATION_SIGNAL
)

// stageManyFiles stages /run/plt with empty files in directories of 1,000.
func (p publisher) stageManyFiles(fileCount int) *pb.Seal {
	var updates []*pb.FileUpdate
	for index := range fileCount {
		updates = append(updates, catalogtest.NewFile(fmt.Sprintf("%s/%d/%d", p.getStagedPath("/run/plt"), index/1000, index), 0))
	}
	for batch := range slices.Chunk(updates, 2000) {
		p.SaveFiles(p.ctx, p.token, batch...)
	}
	return &pb.Seal{EntryCount: int64(1 + fileCount + (fileCount+999)/1000), Declaration: bySignal}
}

func (p publisher) newSealCommand(output string, seal *pb.Seal) *pb.Command {
	command := p.NewSaveCommand(p.ctx, p.token, &pb.FileUpdate{Path: []byte(output), Seal: seal})
	command.Caller = &pb.Caller{Name: "alice"}
	return command
}

func TestPublishingTouchesTheSameRowsAtAnySize(t *testing.T) {
	t.Parallel()
	countRows := func(fileCount int) (rowCounts []int) {
		p := startSession(t).startWatch("disk", "job", 0, 0)
		for _, declaration := range []pb.WholeDeclaration{bySignal, bySignal, byNext, undeclared} { // each version replaces the last
			seal := p.stageManyFiles(fileCount)
			if seal.Declaration = declaration; declaration == undeclared {
				seal.CoveredLinkRevision = uint64(p.getEntry("/run/plt").LinkRevision)
			}
			rowCount, err := p.Store.CountCommandRows(p.newSealCommand("/run/plt", seal))
			require.NoError(t, err)
			require.Equal(t, published, p.saveFile(&pb.FileUpdate{Path: []byte("/run/plt"), Seal: seal}).GetSeal().GetState())
			rowCounts = append(rowCounts, rowCount)
		}
		return rowCounts
	}
	require.Equal(t, countRows(10), countRows(5000))
}

// BenchmarkPublish times the command that replaces an output. Run it with -benchtime 3x.
func BenchmarkPublish(b *testing.B) {
	for _, fileCount := range []int{10, 500_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			fixture := catalogtest.New(b)
			fixture.AddSites(3)
			p := session{Fixture: fixture, t: b}.switchUser("alice").startWatch("disk", "job", 0, 0)
			p.requireSeal(published, "/run/plt", p.stageManyFiles(fileCount))
			for b.Loop() {
				b.StopTimer()
				seal := p.stageManyFiles(fileCount)
				rowCount, err := p.Store.CountCommandRows(p.newSealCommand("/run/plt", seal))
				require.NoError(b, err)
				b.StartTimer()
				p.requireSeal(published, "/run/plt", seal)
				b.StopTimer()
				b.ReportMetric(float64(rowCount), "rows/op")
				b.StartTimer()
			}
		})
	}
}

func TestLargePartsMergeInBoundedCommands(t *testing.T) {
	catalog.SetMaxStepEntries(t, 50)
	s := startSession(t)
	first, second := s.startWatch("a", "job", 0, 2), s.startWatch("b", "job", 1, 2)
	first.requireSeal(sealed, "/run/plt", first.stageManyFiles(300))
	seal, stepCount := second.stageManyFiles(900), 0
	second.afterStep = func() {
		if stepCount++; stepCount == 1 {
			second.requireRejected(connect.CodeFailedPrecondition, catalogtest.NewFile(second.getStagedPath("/run/plt")+"/late", 0))
			require.Equal(t, pb.OutputState_OUTPUT_STATE_SEALING, second.listStagedOutputs()[0].GetState())
		}
	}
	second.requireSeal(published, "/run/plt", seal)
	require.Greater(t, stepCount, 900/51)
	tree, err := s.GetView().GetTree(s.getEntry("/run"))
	require.NoError(t, err)
	require.Equal(t, catalog.Totals{Files: 900, Directories: 2}, tree.Totals)
}

func TestClientComparesPartsWithOtherExtentBoundaries(t *testing.T) {
	t.Parallel()
	for isIdentical, expected := range map[bool]pb.OutputState{true: published, false: pb.OutputState_OUTPUT_STATE_FAILED} {
		s := startSession(t)
		first, second := s.startWatch("a", "job", 0, 2), s.startWatch("b", "job", 1, 2)
		first.mustSaveFile(catalogtest.NewFile(first.getStagedPath("/run/mesh"), 2))
		whole := catalogtest.NewFile(second.getStagedPath("/run/mesh"), 1)
		whole.Extents[0].Length, whole.Commit.Size = 2*catalogtest.ExtentLength, 2*catalogtest.ExtentLength
		second.mustSaveFile(whole)
		seal := &pb.Seal{EntryCount: 1, ByteCount: 2 * catalogtest.ExtentLength}
		first.requireSeal(sealed, "/run/mesh", seal)
		request := second.requireSeal(pb.OutputState_OUTPUT_STATE_SEALING, "/run/mesh", seal)
		require.EqualValues(t, s.getEntry(string(request.GetComparedPath())).Content, request.GetComparedContentId())
		second.requireSeal(expected, "/run/mesh", &pb.Seal{ComparedContentId: request.GetComparedContentId(), IsIdentical: isIdentical})
	}
}

func TestSealRequiresWhatTheSourceHas(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	seal := p.stage("/run/plt", "a=1")
	for _, wrong := range []*pb.Seal{{}, {EntryCount: 3, ByteCount: seal.GetByteCount()}, {EntryCount: 2, ByteCount: 1}} {
		_, err := p.trySeal("/run/plt", wrong)
		requireErrorCode(t, connect.CodeFailedPrecondition, err)
	}
	require.Empty(t, p.listTexts("/run"))
	require.EqualValues(t, connect.CodeFailedPrecondition, p.requestReceipt(p.getStagedPath("/run/plt")+"/a").GetErrorCode())
}

func TestOnlyItsUploadWritesAStagingDirectory(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	p := s.startWatch("disk", "job", 0, 0)
	p.stage("/run/plt", "a=1")
	stagedPath := p.getStagedPath("/run/plt") + "/b"
	s.mustSaveFile(newTextUpdate("/other", "1"))
	s.requireRejected(connect.CodeInvalidArgument, newTextUpdate(stagedPath, "1"))
	s.startPublisher("/run", "other", nil).requireRejected(connect.CodeInvalidArgument, newTextUpdate(stagedPath, "1"))
	requireErrorCode(t, connect.CodeInvalidArgument, s.moveTree("/other", stagedPath))
	p.requireRejected(connect.CodeInvalidArgument, newTextUpdate(p.getStagedPath("/outside"), "1"))
	id := []byte("job")
	for _, run := range []*pb.RunRequest{{AttemptId: id, Part: 2, PartCount: 2}, {PartCount: 2}, {AttemptId: id, PartCount: 1 << 20}} {
		_, err := s.tryPublisher("/new", "disk", run)
		requireErrorCode(t, connect.CodeInvalidArgument, err)
	}
}

func TestAtomicUploadLeavesNothingUnlessItPublishes(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.startPublisher("/data/set", "first", nil).publish("/data/set", "a=1", "b=1")
	getUsage := func() int64 {
		usage, err := s.GetView().GetOwnerUsage("alice")
		require.NoError(t, err)
		return usage
	}
	expectedKeys, expectedUsage := s.listSortKeys(), getUsage()
	for _, end := range []func(publisher){
		func(p publisher) { p.closeUpload(false) },
		func(p publisher) { require.NoError(t, p.abortRun("/data/set")) },
		func(p publisher) { p.AdvanceTime(1000 * time.Hour) },
	} {
		p := s.startPublisher("/data/set", "second", nil)
		p.stage("/data/set", "a=2")
		require.Greater(t, getUsage(), expectedUsage)
		require.Empty(t, s.listUnfinished())
		end(p)
		require.Equal(t, expectedKeys, s.listSortKeys())
		require.Equal(t, expectedUsage, getUsage())
	}
	interrupted := s.startPublisher("/data/set", "third", nil)
	seal := interrupted.stage("/data/set", "a=1")
	seal.Declaration = pb.WholeDeclaration_WHOLE_DECLARATION_ATOMIC
	interrupted.closeUpload(true)
	s.startPublisher("/data/set", "third", nil).requireSeal(published, "/data/set", seal)
	require.Equal(t, []string{"set/a=1"}, s.listTexts("/data"), "only an atomic upload publishes a subset")
	require.NoError(t, s.restore("/data/set", "/data/old"))
	require.Equal(t, "/data/old", s.getEntry("/data/old/b").GetOutputPath())
}

func TestOnlyAUsersOwnActChangesAPublishedOutput(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	p := s.startPublisher("/run", "disk", nil)
	for _, name := range []string{"put", "rm", "mv", "kept"} {
		p.publish("/run/"+name, "a=1", "b=1")
	}
	p.requireRejected(connect.CodeFailedPrecondition, newTextUpdate("/run/kept/a", "2"))
	p.requireRejected(connect.CodeFailedPrecondition,
		&pb.FileUpdate{Path: []byte("/run/kept"), Declaration: &pb.Declaration{Names: splitNames("c")}})
	resent := newTextUpdate("/run/kept/a", "1")
	resent.Commit.IsSameContent, resent.Commit.SameContentId = true, uint64(s.getEntry("/run/kept/a").Content)
	p.mustSaveFile(resent)
	require.Zero(t, p.requestReceipt("/run/kept/b").GetErrorCode())
	require.NoError(t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte("/run"), Recursive: true, ModeChanges: newModeAssignment(0o750)}))
	s.mustSaveFile(newTextUpdate("/run/put/c", "1"))
	require.NoError(t, s.removeTree("/run/rm/a"))
	require.NoError(t, s.moveTree("/run/mv/a", "/run/mv/c"))
	require.NoError(t, s.moveTree("/run", "/moved"))
	for name, expected := range map[string]string{"put": "", "rm": "", "mv": "", "kept": "/moved/kept"} {
		require.Equal(t, expected, s.getEntry("/moved/"+name+"/b").GetOutputPath(), name)
	}
}

func TestVersionInheritsAccessAndPolicyFromWhenItIsStaged(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.addGroup("team", "alice")
	first, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{Root: []byte("/"), Policy: &pb.Policy{PinnedSites: []string{"site-01"}}}, 1<<30)
	require.NoError(t, err)
	for _, name := range []string{"early", "late", "open"} {
		s.SaveFiles(s.ctx, first.GetToken(), newTextUpdate("/run/plt/"+name, "1"))
	}
	closeEntry := func(path string, mode uint32) {
		require.NoError(t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte(path), ModeChanges: newModeAssignment(mode), Group: new("team")}))
	}
	requireAccess := func(path string, mode uint32, group string) {
		t.Helper()
		entry := s.getEntry(path)
		require.Equal(t, fmt.Sprintf("%o %s", mode, group), fmt.Sprintf("%o %s", entry.Attributes.GetMode(), entry.Group), path)
	}
	closeEntry("/run/plt/early", 0o640)
	p := s.startWatch("disk", "job", 0, 0)
	pending := p.saveFile(&pb.FileUpdate{
		Path: []byte(p.getStagedPath("/run/plt") + "/early"), Extents: []*pb.StoredExtent{catalogtest.NewExtent(0, 1, 2, 3)},
		PendingMode: new(uint32(0o644)),
	})
	p.mustSaveFile(newDirectoryUpdate(p.getStagedPath("/run/plt"), 0o755))
	_, err = s.GetView().NewAccess(&pb.Caller{Name: "bob"}).RequireFile(exnode.ContentID(pending.GetContentId()))
	requireErrorCode(t, connect.CodePermissionDenied, err)
	p.saveFile(&pb.FileUpdate{Path: []byte(p.getStagedPath("/run/plt") + "/early"), Restart: true})

	seal := p.stage("/run/plt", "early=2", "late=2", "open=2")
	requireAccess(p.getStagedPath("/run/plt")+"/early", 0o640, "team")
	closeEntry("/run/plt/late", 0o600)
	closeEntry("/run/plt", 0o750)
	p.requireSeal(published, "/run/plt", seal)
	requireAccess("/run/plt", 0o750, "team")
	requireAccess("/run/plt/early", 0o640, "team")
	requireAccess("/run/plt/late", 0o600, "team")
	requireAccess("/run/plt/open", 0o644, "")
	content, err := s.GetView().RequireContent(s.getEntry("/run/plt/open").Content)
	require.NoError(t, err)
	require.Len(t, content.Policy.PinnedSites, 1)
}

func TestPublishingNeedsTheRightToRemoveThePredecessor(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	s.startPublisher("/shared/plt", "disk", nil).publish("/shared/plt", "a=1")
	other := s.switchUser("bob").startPublisher("/shared", "disk", &pb.RunRequest{AttemptId: []byte("job")})
	_, err := other.trySeal("/shared/plt", other.stage("/shared/plt", "a=2"))
	requireErrorCode(t, connect.CodePermissionDenied, err)
	own := s.startPublisher("/shared", "disk", &pb.RunRequest{AttemptId: []byte("job")})
	own.publish("/shared/chk", "a=1")
	other.publish("/shared/other", "a=2")
	own.requireFinish(runClosed)
	require.Equal(t, []string{"/shared"}, s.listUnfinished(), "each user has a run")
	other.requireFinish(runClosed)
	require.Equal(t, []string{".plt.~incomplete~/a=2", "chk/a=1", "other/a=2", "plt/a=1"}, s.listTexts("/shared"))
}

func TestPlainUploadClosesOnlyAPartialRun(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	partial := s.startPublisher("/run", "disk", &pb.RunRequest{})
	partial.mustSaveFile(newTextUpdate("/run/log", "1"))
	partial.publish("/run/plt", "a=1")
	require.Nil(t, s.startPublisher("/run", "early", nil).opened.GetRun(), "the partial upload is active")
	partial.completeUpload()
	require.Len(t, s.listMarks("/run/log"), 1)
	plain := s.startPublisher("/run", "disk", nil)
	require.Equal(t, runOpen, plain.opened.GetRun().GetState())
	plain.requireFinish(runClosed)
	plain.completeUpload()
	require.Empty(t, s.listUnfinished())

	watch := s.startWatch("disk", "job", 0, 0)
	watch.declare("/run/sub", &pb.Declaration{Names: splitNames("never saved")})
	watch.mustSaveFile(newTextUpdate("/run/sub/saved", "1"))
	for _, silence := range []time.Duration{time.Minute, 1000 * time.Hour} {
		s.AdvanceTime(silence)
		plain = s.startPublisher("/run", "disk", nil)
		require.Nil(t, plain.opened.GetRun())
		plain.declare("/run/sub", &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_CLOSED})
		plain.requireFinish(pb.RunState_RUN_STATE_UNSPECIFIED)
		plain.completeUpload()
		require.Equal(t, []string{"/run", "/run/sub"}, s.listUnfinished())
	}
	require.Empty(t, s.startWatch("other", "next", 0, 0).requireFinish(runClosed).GetDroppedPaths())
	require.Equal(t, []string{"/run/sub/never"}, s.listMissingPaths("/run"))
	require.NoError(t, s.abortRun("/run"))
	require.Empty(t, s.listUnfinished())
}

func TestSuspendedWatchPublishesNothingAfterItsSuccessor(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	suspended := s.startWatch("a", "first", 0, 0)
	suspended.stage("/run/plt", "a=old")
	request := &pb.RunRequest{AttemptId: []byte("first"), AttemptRevision: suspended.opened.GetRun().GetAttemptRevision()}
	s.AdvanceTime(time.Minute)
	successor := s.startWatch("b", "second", 0, 0)
	require.Len(t, successor.listStagedOutputs(), 1, "it takes over the staged data")
	successor.publish("/run/plt", "a=new")

	woken := s.startPublisher("/run", "a", request)
	woken.requireSeal(pb.OutputState_OUTPUT_STATE_BLOCKED, "/run/plt", woken.stage("/run/plt", "a=old"))
	successor.requireFinish(pb.RunState_RUN_STATE_CONTESTED)
	require.NoError(t, s.abortRun("/run"))
	_, err := s.tryPublisher("/run", "a", request)
	requireErrorCode(t, connect.CodeAborted, err)
	require.Equal(t, []string{".plt.~incomplete~/a=old", "plt/a=new"}, s.listTexts("/run"))
}

func TestRunFollowsItsDirectory(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	p := s.startWatch("disk", "job", 0, 0)
	p.mustSaveFile(newTextUpdate("/run/log", "1"))
	for _, directory := range []string{"/run/kept", "/run/removed"} {
		p.mustSaveFile(newDirectoryUpdate(directory, 0o750))
		p.stage(directory+"/plt", "a=1")
	}
	require.NoError(t, s.removeTree("/run/removed"))
	requireErrorCode(t, connect.CodeAborted, p.sendHeartbeat(false))
	require.NoError(t, s.removeTree("/run"))
	require.NoError(t, s.restore("/run", "/moved"))
	require.Len(t, s.listMarks("/moved/log"), 1)
	require.NoError(t, s.abortRun("/moved/log"))
	require.Empty(t, s.listMarks("/moved/log"))
	require.Equal(t, []string{"/moved", "/moved/kept"}, s.listUnfinished())

	s.startPublisher("/moved", "disk", &pb.RunRequest{AttemptId: []byte("next")}).requireFinish(runClosed)
	require.Equal(t, []string{"kept/.plt.~incomplete~/a=1", "log=1"}, s.listTexts("/moved"))
	require.NoError(t, s.restore("/run/removed", "/restored"))
	require.False(t, slices.ContainsFunc(listEntries(t, s.GetView()), catalog.Entry.IsStagingDirectory))
	require.NoError(t, s.purgeTree("/moved"))
	collectAllGarbage(t, s.Fixture)
}

func TestPublishingOutdatesNoListingOfOtherEntries(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	before := p.GetView().Revision()
	seal := p.stage("/run/plt", "a=1")
	changes, _ := p.GetView().ListChanges(before)
	require.False(t, slices.ContainsFunc(changes, catalog.Change.AffectsEntries))
	p.requireSeal(published, "/run/plt", seal)
	tree, err := p.GetView().GetTree(p.getEntry("/run"))
	require.NoError(t, err)
	require.LessOrEqual(t, max(tree.LastMove, tree.LastRemoval), before)

	p.publish("/run/plt", "b=1")
	tree, err = p.GetView().GetTree(p.getEntry("/run"))
	require.NoError(t, err)
	require.Equal(t, p.GetView().Revision(), tree.LastMove, "a listing in progress would mix the versions")
}

func TestStagedOutputsAreListedInPages(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	first, second := s.startWatch("a", "job", 0, 2), s.startWatch("b", "job", 1, 2)
	var commits, seals, ownCommits []*pb.FileUpdate
	for index := range 1500 {
		path := fmt.Sprintf("/run/%d/file%d", index%2, index)
		commits = append(commits, catalogtest.NewFile(first.getStagedPath(path), 0))
		seals = append(seals, &pb.FileUpdate{Path: []byte(path), Seal: &pb.Seal{EntryCount: 1}})
		if index < 1100 {
			ownCommits = append(ownCommits, catalogtest.NewFile(second.getStagedPath(path), 0))
		}
	}
	s.SaveFiles(s.ctx, first.token, append(commits, seals...)...)
	s.SaveFiles(s.ctx, second.token, ownCommits...)
	paths := map[string]bool{}
	outputs := second.listStagedOutputs()
	for _, output := range outputs {
		paths[string(output.GetPath())] = true
	}
	require.Equal(t, []int{1500, 1500}, []int{len(outputs), len(paths)})
}

func TestPrivateSubdirectoryOutlastsAVersionThatLacksIt(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	publishWithSubdirectory := func() {
		p := s.startPublisher("/out", "disk", nil)
		p.stage("/out")
		p.mustSaveFile(newDirectoryUpdate(p.getStagedPath("/out")+"/private", 0o755))
		p.mustSaveFile(newTextUpdate(p.getStagedPath("/out")+"/private/a", "1"))
		p.requireSeal(published, "/out", &pb.Seal{EntryCount: 3, ByteCount: catalogtest.ExtentLength, Declaration: bySignal})
	}
	publishWithSubdirectory()
	require.NoError(t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte("/out/private"), ModeChanges: newModeAssignment(0o700)}))
	for range 2 {
		s.startPublisher("/out", "disk", nil).publish("/out", "b=1")
	}
	require.NoError(t, s.emptyTrash("/out"))
	collectAllGarbage(t, s.Fixture)
	publishWithSubdirectory()
	require.EqualValues(t, 0o700, s.getEntry("/out/private").Attributes.GetMode())
	require.EqualValues(t, 0o755, s.getEntry("/out").Attributes.GetMode())
}

func TestMoveMergesNoPublishedOutputs(t *testing.T) {
	t.Parallel()
	p := startSession(t).startPublisher("/", "disk", nil)
	p.publish("/first/plt", "a=1")
	p.publish("/second/plt", "b=2")
	requireErrorCode(t, connect.CodeFailedPrecondition, p.moveTree("/second/plt", "/first/plt"))
	requireErrorCode(t, connect.CodeFailedPrecondition, p.moveTree("/second", "/first"))
	require.Equal(t, []string{"plt/a=1"}, p.listTexts("/first"))
}

func TestFileThatIsSentAgainAfterTheClosingReopensNothing(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	p.mustSaveFile(newTextUpdate("/run/log", "1"))
	p.publish("/run/plt", "a=1")
	p.requireFinish(runClosed)
	for _, path := range []string{"/run/log", "/run/plt/a"} {
		p.requireRejected(connect.CodeFailedPrecondition, newTextUpdate(path, "2"))
		resent := newTextUpdate(path, "1")
		resent.Commit.IsSameContent, resent.Commit.SameContentId = true, uint64(p.getEntry(path).Content)
		p.mustSaveFile(resent)
		require.Empty(t, p.listMarks(path))
	}
	p.completeUpload()
	require.Empty(t, p.listUnfinished())
}

func TestTwoPartsSendASharedFileAgain(t *testing.T) {
	t.Parallel()
	p := startSession(t).startWatch("disk", "job", 0, 0)
	p.publish("/run/plt", "Header=1")
	compared := p.getEntry("/run/plt/Header").Content
	newResend := func() *pb.FileUpdate {
		update := newTextUpdate("/run/plt/Header", "1")
		update.Commit.IsSameContent, update.Commit.SameContentId = true, uint64(compared)
		return update
	}
	for range 3 {
		p.mustSaveFile(newResend())
		require.Equal(t, "/run/plt", p.getEntry("/run/plt/Header").GetOutputPath())
	}
	p.publish("/run/plt", "Header=2")
	p.requireRejected(connect.CodeFailedPrecondition, newResend())
}
