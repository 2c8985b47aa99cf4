package catalog_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const ampleSiteBytes = 1 << 40

func newRuleRequest(root, site string, includes ...string) *pb.AddRuleRequest {
	return &pb.AddRuleRequest{Scope: &pb.RuleScope{Path: []byte(root), Site: site, Includes: pbconv.ConvertStrings[[]byte](includes)}}
}

func (s session) tryAddRule(request *pb.AddRuleRequest) (uint64, error) {
	result, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_AddRule{AddRule: request}})
	return result.GetAddRule().GetId(), err
}

func (s session) addRule(request *pb.AddRuleRequest) uint64 {
	s.t.Helper()
	id, err := s.tryAddRule(request)
	require.NoError(s.t, err)
	return id
}

func (s session) removeRule(id uint64) error {
	return s.propose(&pb.Command{Operation: &pb.Command_RemoveRule{RemoveRule: &pb.RemoveRuleRequest{Id: id}}})
}

// advanceRuleScans gives each scan one step, and returns their number.
func (s session) advanceRuleScans() (stepCount int) {
	view := s.OpenLocalView()
	defer view.Close()
	for _, task := range collectAll(s.t, view.ScanTasks(0, true)) {
		if task.GetState() == pb.TaskState_TASK_STATE_APPLYING {
			operation := &pb.Command_AdvanceTask{AdvanceTask: &pb.AdvanceTaskCommand{Id: task.GetId()}}
			s.MustPropose(s.t.Context(), &pb.Command{Space: s.NewSpace(ampleSiteBytes), Operation: operation})
			stepCount++
		}
	}
	return stepCount
}

func (s session) finishRuleScans() {
	for stepCount := 1; stepCount > 0; {
		stepCount = s.advanceRuleScans()
	}
}

// saveWithSpace saves files of one extent as a manager does, with an estimate of the space.
func (s session) saveWithSpace(paths ...string) {
	s.t.Helper()
	var updates []*pb.FileUpdate
	for _, path := range paths {
		updates = append(updates, catalogtest.NewFile(path, 1))
	}
	command := s.NewSaveCommand(s.ctx, s.token, updates...)
	command.Space = s.NewSpace(ampleSiteBytes)
	for _, result := range s.MustPropose(s.ctx, command).GetSaveFiles().GetResults() {
		require.NotZero(s.t, result.GetVersion(), result)
	}
}

func (s session) getContent(path string) catalog.Content {
	s.t.Helper()
	content, err := s.GetView().RequireContent(s.getEntry(path).Content)
	require.NoError(s.t, err)
	return content
}

func (s session) requirePlacement(path string, expectedTarget int, expectedPins ...exnode.Site) {
	s.t.Helper()
	policy := s.getContent(path).Policy
	require.ElementsMatch(s.t, expectedPins, policy.PinnedSites, path)
	require.Equal(s.t, expectedTarget, policy.TargetReplicas, path)
}

func (s session) getRule(id uint64) *pb.RuleInfo {
	rules, err := s.GetView().ListRules(nil)
	require.NoError(s.t, err)
	if index := slices.IndexFunc(rules, func(rule *pb.RuleInfo) bool { return rule.GetId() == id }); index >= 0 {
		return rules[index]
	}
	return nil
}

func (s session) requireGap(id uint64, expectedReason pb.RuleGap_Reason, expectedPath string, expectedCount int64) {
	s.t.Helper()
	gaps := s.getRule(id).GetGaps()
	require.Len(s.t, gaps, 1)
	require.Equal(s.t, []any{expectedReason, expectedPath, expectedCount},
		[]any{gaps[0].GetReason(), string(gaps[0].GetFirstPath()), gaps[0].GetEntries()})
}

func TestRulePinsPresentAndFutureMatchesUntilItExpires(t *testing.T) {
	alice := startSession(t)
	bob := alice.switchUser("bob")
	alice.saveWithSpace("/runs/1/plt1/data", "/runs/1/chk1", "/other/plt1")
	request := newRuleRequest("/runs", "site-04", "plt*")
	request.LifetimeNanos = int64(time.Minute)
	id := bob.addRule(request)
	bob.finishRuleScans()
	conditionVersion := alice.getContent("/runs/1/plt1/data").PolicyVersion
	require.Less(t, uint64(conditionVersion), id, "a rule must not fail a conditional write")

	alice.saveWithSpace("/runs/2/plt2", "/runs/2/chk2", "/runs/1/plt1/data")
	for _, path := range []string{"/runs/1/plt1/data", "/runs/2/plt2"} {
		alice.requirePlacement(path, 4, "site-04")
	}
	for _, path := range []string{"/runs/1/chk1", "/runs/2/chk2", "/other/plt1"} {
		alice.requirePlacement(path, 3)
	}
	require.EqualValues(t, 2, bob.getRule(id).GetPinnedFiles())
	require.EqualValues(t, 2*catalogtest.ExtentLength, bob.getUsage("bob"))
	require.EqualValues(t, 5*catalogtest.ExtentLength, bob.getUsage("alice"))
	require.Equal(t, id, bob.addRule(request), "the same rule is only extended")

	bob.AdvanceTime(3 * time.Second) // two slow ticks, of which the first was in flight, count the time before the command
	bob.AdvanceTime(3 * time.Second)
	bob.AdvanceTime(time.Minute - time.Second)
	bob.finishRuleScans()
	alice.requirePlacement("/runs/2/plt2", 4, "site-04")
	bob.AdvanceTime(time.Second)
	bob.finishRuleScans()
	alice.requirePlacement("/runs/2/plt2", 3)
	require.Zero(t, bob.getUsage("bob"))
	require.Zero(t, bob.GetView().CountRules())
}

func TestRulesAndPinsDoNotTrimEachOther(t *testing.T) {
	alice := startSession(t)
	bob, carol := alice.switchUser("bob"), alice.switchUser("carol")
	alice.saveWithSpace("/file")
	first, second := bob.addRule(newRuleRequest("/", "site-04")), carol.addRule(newRuleRequest("/file", "site-04"))
	bob.finishRuleScans()
	alice.requirePlacement("/file", 4, "site-04")

	require.NoError(t, alice.requestPolicy(&pb.PolicyChange{Sites: []string{"site-05"}}))
	alice.requirePlacement("/file", 5, "site-04", "site-05")
	require.NoError(t, alice.requestPolicy(&pb.PolicyChange{Trim: true, Sites: []string{"site-05"}}))
	require.NoError(t, alice.requestPolicy(&pb.PolicyChange{Trim: true}))
	alice.requirePlacement("/file", 4, "site-04")

	requireErrorCode(t, connect.CodePermissionDenied, alice.removeRule(first))
	require.NoError(t, bob.removeRule(first))
	bob.finishRuleScans()
	alice.requirePlacement("/file", 4, "site-04")

	require.NoError(t, bob.requestPolicy(&pb.PolicyChange{Sites: []string{"site-04"}}))
	alice.requirePlacement("/file", 4, "site-04")
	require.NoError(t, carol.removeRule(second))
	bob.finishRuleScans()
	require.Equal(t, []exnode.Site{"site-04"}, alice.getContent("/file").Policy.PinnedSites)
}

func TestRuleYieldsToAnExclusion(t *testing.T) {
	alice := startSession(t)
	alice.saveWithSpace("/file")
	id := alice.switchUser("bob").addRule(newRuleRequest("/", "site-04"))
	alice.finishRuleScans()
	require.NoError(t, alice.requestPolicy(&pb.PolicyChange{Trim: true, Sites: []string{"site-04"}}))
	alice.requirePlacement("/file", 3)
	alice.requireGap(id, pb.RuleGap_REASON_EXCLUDED, "/file", 1)
	require.Zero(t, alice.getUsage("bob"))
}

func TestRuleBeyondQuotaOrSpaceFailsNoUpload(t *testing.T) {
	alice := startSession(t)
	alice.addGroup("users", "bob")
	bob := alice.switchUser("bob")
	setQuota := func(fileCount int64) {
		request := &pb.SetQuotaRequest{Name: "bob", QuotaBytes: fileCount * catalogtest.ExtentLength}
		alice.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: request}})
		alice.AdvanceTime(time.Second)
	}
	setQuota(2)
	id := bob.addRule(newRuleRequest("/runs", "site-04"))
	bob.finishRuleScans()
	alice.saveWithSpace("/runs/1", "/runs/2", "/runs/3", "/runs/4")
	alice.requireGap(id, pb.RuleGap_REASON_QUOTA, "/runs/3", 2)
	require.Empty(t, alice.GetView().ListRuleHints(catalog.Upload{Root: "/runs"}))

	setQuota(100)
	space := alice.NewSpace(ampleSiteBytes)
	for _, site := range space.GetSites() {
		if site.GetSite() == "site-04" {
			site.CapacityBytes = 3 * catalogtest.ExtentLength
		}
	}
	tasks := collectAll(t, alice.GetView().ScanTasks(0, true))
	operation := &pb.Command_AdvanceTask{AdvanceTask: &pb.AdvanceTaskCommand{Id: tasks[len(tasks)-1].GetId()}}
	alice.MustPropose(t.Context(), &pb.Command{Space: space, Operation: operation})
	alice.requireGap(id, pb.RuleGap_REASON_SPACE, "/runs/4", 1)

	alice.AdvanceTime(time.Minute)
	alice.finishRuleScans()
	require.Empty(t, alice.getRule(id).GetGaps())
	alice.requirePlacement("/runs/4", 4, "site-04")
	require.Len(t, collectAll(t, alice.GetView().ScanTasks(0, false)), 1, "rescans leave no history")
}

func TestRuleFollowsItsOwnersAccess(t *testing.T) {
	alice := startSession(t)
	alice.addGroup("team", "alice", "bob")
	alice.saveWithSpace("/runs/1/secret-name")
	id := alice.switchUser("bob").addRule(newRuleRequest("/runs", "site-04"))
	requirePins := func(expectedTarget int, expectedPins ...exnode.Site) {
		t.Helper()
		alice.finishRuleScans()
		alice.AdvanceTime(5 * time.Second)
		alice.finishRuleScans()
		alice.requirePlacement("/runs/1/secret-name", expectedTarget, expectedPins...)
	}
	requirePins(4, "site-04")
	alice.mustSetMode("/runs/1", 0o711, "")
	requirePins(3)
	alice.requireGap(id, pb.RuleGap_REASON_PERMISSION, "/runs/1", 1)

	alice.mustSetMode("/runs/1", 0o750, "team")
	requirePins(4, "site-04")
	require.Empty(t, alice.getRule(id).GetGaps())
	for _, isMember := range []bool{false, true} {
		request := &pb.ChangeUserGroupRequest{Group: "team", Users: []string{"bob"}, Remove: !isMember}
		alice.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: request}})
		if isMember {
			requirePins(4, "site-04")
		} else {
			requirePins(3)
		}
	}
	revocation := &pb.RevokePrincipalRequest{Name: "bob", ExpectedRoles: []string{"user"}}
	require.NoError(t, alice.propose(&pb.Command{Operation: &pb.Command_RevokePrincipal{RevokePrincipal: revocation}}))
	requirePins(3)
	require.Nil(t, alice.getRule(id))
}

func TestRuleWithoutFutureFilesStaysWithItsFiles(t *testing.T) {
	alice := startSession(t)
	alice.saveWithSpace("/run/old")
	request := newRuleRequest("/run", "site-04")
	request.OmitsFutureFiles = true
	id := alice.addRule(request)
	alice.finishRuleScans()
	alice.saveWithSpace("/run/new")
	require.NoError(t, alice.moveTree("/run", "/renamed"))
	alice.finishRuleScans()
	alice.requirePlacement("/renamed/old", 4, "site-04")
	alice.requirePlacement("/renamed/new", 3)
	require.NoError(t, alice.removeRule(id))
	alice.finishRuleScans()
	alice.requirePlacement("/renamed/old", 3)
}

func TestRulePinsStagedAndPublishedOutputs(t *testing.T) {
	alice := startSession(t)
	watch := alice.startWatch("source", "attempt", 0, 1)
	alice.switchUser("bob").addRule(newRuleRequest("/run", "site-04", "plt*"))
	alice.finishRuleScans()
	seal := watch.stage("/run/plt1", "data=1")
	alice.finishRuleScans()
	alice.requirePlacement(watch.getStagedPath("/run/plt1")+"/data", 4, "site-04")
	watch.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, "/run/plt1", seal)
	watch.publish("/run/plt2", "data=2")
	watch.publish("/run/chk2", "data=3")
	alice.finishRuleScans()
	alice.requirePlacement("/run/plt1/data", 4, "site-04")
	alice.requirePlacement("/run/plt2/data", 4, "site-04")
	alice.requirePlacement("/run/chk2/data", 3)
}

func TestRuleScanTakesBoundedStepsAndSeesMoves(t *testing.T) {
	const fileCount = 4000
	alice := startSession(t)
	var paths []string
	for index := range fileCount {
		paths = append(paths, fmt.Sprintf("/runs/%d/%d", 1+index%4, index))
	}
	alice.saveWithSpace(paths...)
	id := alice.addRule(newRuleRequest("/runs", "site-04"))
	alice.advanceRuleScans()
	require.Less(t, alice.getRule(id).GetPinnedFiles(), int64(fileCount/2))
	require.NoError(t, alice.moveTree("/runs/4", "/runs/0"))
	require.NoError(t, alice.moveTree("/runs/1", "/outside"))
	alice.finishRuleScans()
	require.EqualValues(t, fileCount*3/4, alice.getRule(id).GetPinnedFiles())
}

func TestInvalidRulesAreRejected(t *testing.T) {
	alice := startSession(t)
	alice.saveWithSpace("/private/file")
	alice.mustSetMode("/private", 0o700, "")
	bob := alice.switchUser("bob")
	for expectedCode, requests := range map[connect.Code][]*pb.AddRuleRequest{
		connect.CodeInvalidArgument: {
			{}, newRuleRequest("runs", "site-01"), newRuleRequest("/", "site-01", "["), newRuleRequest("/", "site-01", strings.Repeat("{a,b}", 10)),
			{Scope: newRuleRequest("/", "site-01").GetScope(), LifetimeNanos: -1},
		},
		connect.CodeNotFound: {
			newRuleRequest("/", "nowhere"), {Scope: newRuleRequest("/absent", "site-01").GetScope(), OmitsFutureFiles: true},
		},
		connect.CodePermissionDenied: {newRuleRequest("/private", "site-01"), newRuleRequest("/private/absent", "site-01")},
	} {
		for _, request := range requests {
			_, err := bob.tryAddRule(request)
			requireErrorCode(t, expectedCode, err)
		}
	}
	for index := range 128 {
		bob.addRule(newRuleRequest(fmt.Sprint("/runs/", index), "site-01"))
	}
	_, err := bob.tryAddRule(newRuleRequest("/runs", "site-01"))
	requireErrorCode(t, connect.CodeResourceExhausted, err)
}

func chooseRulePath(random *rand.Rand, maxDepth int) string {
	names := []string{"/"}
	for range 1 + random.IntN(maxDepth) {
		names = append(names, []string{"a", "b", "plt"}[random.IntN(3)])
	}
	return path.Join(names...)
}

// TestRulePinsMatchTheirDefinition interleaves random commands with single steps of the scans.
func TestRulePinsMatchTheirDefinition(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, alice := rand.New(rand.NewPCG(seed, seed)), startSession(t)
			bob := alice.switchUser("bob")
			choosePath := func(maxDepth int) string { return chooseRulePath(random, maxDepth) }
			rules := map[uint64]*pb.RuleScope{}
			for step := range 300 {
				switch random.IntN(12) { // most commands may be rejected
				case 0:
					request := newRuleRequest(choosePath(2), fmt.Sprint("site-0", 1+random.IntN(5)), []string{"plt*", "*"}[random.IntN(2)])
					if id, err := bob.tryAddRule(request); err == nil {
						rules[id] = request.GetScope()
					}
				case 1:
					if ids := slices.Sorted(maps.Keys(rules)); len(ids) > 2 {
						id := ids[random.IntN(len(ids))]
						require.NoError(t, bob.removeRule(id))
						delete(rules, id)
					}
				case 2, 3:
					_ = alice.moveTree(choosePath(3), choosePath(3))
				case 4:
					_ = alice.removeTree(choosePath(3))
				case 5:
					_ = alice.restore(choosePath(3), []string{"", choosePath(3)}[random.IntN(2)])
				case 6:
					mode := []uint32{0o755, 0o755, 0o711, 0o700}[random.IntN(4)]
					_ = alice.changeAccess(&pb.ChangeAccessRequest{Path: []byte(choosePath(3)), ModeChanges: newModeAssignment(mode)})
				case 7:
					alice.advanceRuleScans()
				default:
					command := alice.NewSaveCommand(alice.ctx, alice.token, catalogtest.NewFile(choosePath(4), 1))
					command.Space = alice.NewSpace(ampleSiteBytes)
					alice.MustPropose(alice.ctx, command)
				}
				if step%(10+90*int(seed%2)) == 9 { // a long interval makes scans merge
					alice.finishRuleScans()
					requireExpectedRulePins(t, alice.GetView(), rules)
				}
			}
		})
	}
}

// requireExpectedRulePins takes bob's rules, each with the pattern "plt*" or "*".
func requireExpectedRulePins(t *testing.T, view *catalog.View, rules map[uint64]*pb.RuleScope) {
	require.Equal(t, len(rules), view.CountRules())
	bob := view.NewAccess(&pb.Caller{Name: "bob"})
	for _, entry := range slices.DeleteFunc(listEntries(t, view), func(entry catalog.Entry) bool { return !entry.IsFile() }) {
		var expected, actual []uint64
		for id, scope := range rules {
			root := string(scope.GetPath())
			isCovered := exnode.IsWithin(entry.Path, root) &&
				(entry.Path == root || string(scope.GetIncludes()[0]) == "*" || strings.Contains(entry.Path[len(root):], "/plt"))
			for ancestorPath := entry.Path; isCovered && exnode.IsWithin(ancestorPath, root); ancestorPath = path.Dir(ancestorPath) {
				ancestor, err := bob.RequireEntry(ancestorPath)
				isCovered = err == nil && bob.MayRead(ancestor)
			}
			if isCovered {
				expected = append(expected, id)
			}
		}
		content, err := view.RequireContent(entry.Content)
		require.NoError(t, err)
		for _, pin := range content.RulePins {
			actual = append(actual, pin.GetRuleId())
			require.Contains(t, content.Policy.PinnedSites, exnode.Site(pin.GetSite()))
		}
		require.ElementsMatch(t, expected, actual, entry.Path)
		require.Equal(t, fmt.Sprint(exnode.Policy{MinReplicas: 3, TargetReplicas: 3}), fmt.Sprint(content.Policy.WithoutRules()))
	}
}

func TestMergedScansSkipUnchangedTrees(t *testing.T) {
	const fileCount, moveCount = 20_000, 40
	alice := startSession(t)
	var paths []string
	for index := range fileCount {
		paths = append(paths, fmt.Sprint("/runs/old/", index))
	}
	for index := range moveCount {
		paths = append(paths, fmt.Sprintf("/incoming/%d/level/plt", index))
	}
	alice.saveWithSpace(paths...)
	id := alice.addRule(newRuleRequest("/runs", "site-04", "plt"))
	alice.finishRuleScans()
	for index := range moveCount {
		require.NoError(t, alice.moveTree(fmt.Sprint("/incoming/", index), fmt.Sprint("/runs/", index)))
	}
	for range 2 { // the first scan, and one for all the others
		require.Equal(t, 1, alice.advanceRuleScans())
	}
	require.False(t, alice.getRule(id).GetIsScanning())
	require.EqualValues(t, moveCount, alice.getRule(id).GetPinnedFiles())
}

func TestRestoreKeepsOnlyTheRulePinsThatFit(t *testing.T) {
	for _, isQuota := range []bool{false, true} {
		alice, bob := startWithQuota(t)
		alice.AddSites(8)
		space := alice.NewSpace(ampleSiteBytes)
		id := bob.addRule(newRuleRequest("/", "site-04"))
		alice.saveWithSpace("/run/file")
		require.NoError(t, alice.removeTree("/run"))
		alice.saveWithSpace("/later")
		if !isQuota {
			alice.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: &pb.SetQuotaRequest{Name: "bob"}}})
			index := slices.IndexFunc(space.GetSites(), func(site *pb.ClusterSpace_Site) bool { return site.GetSite() == "site-04" })
			space.Sites[index].CapacityBytes = catalogtest.ExtentLength
		}
		operation := &pb.Command_RestoreTrash{RestoreTrash: &pb.RestoreTrashRequest{Path: []byte("/run")}}
		alice.MustPropose(alice.ctx, &pb.Command{Space: space, Operation: operation})
		require.EqualValues(t, 1, alice.getRule(id).GetPinnedFiles())
		require.NoError(t, alice.removeTree("/later"))
		alice.finishRuleScans()
		alice.requirePlacement("/run/file", 4, "site-04")
	}
}

func TestRulesSurviveASnapshot(t *testing.T) {
	alice := startSession(t)
	alice.saveWithSpace("/runs/plt1")
	alice.addRule(newRuleRequest("/runs", "site-04", "plt*"))
	require.NoError(t, alice.Store.Restore(bytes.NewReader(encodeSnapshot(t, alice.Store))))
	alice.finishRuleScans()
	alice.saveWithSpace("/runs/plt2", "/runs/chk2")
	alice.requirePlacement("/runs/plt1", 4, "site-04")
	alice.requirePlacement("/runs/plt2", 4, "site-04")
	alice.requirePlacement("/runs/chk2", 3)
}

func TestRuleTaskIsNotDoneWithoutAllOfItsFiles(t *testing.T) {
	alice, bob := startWithQuota(t)
	alice.saveWithSpace("/runs/1")
	runTask := func() *pb.TaskRecord {
		id := bob.addRule(newRuleRequest("/runs", "site-04"))
		bob.finishRuleScans()
		task, err := bob.GetView().RequireTask(bob.getRule(id).GetTaskId())
		require.NoError(t, err)
		return task
	}
	for range 2 { // the repeated rule finds its pin in place
		task := runTask()
		require.Equal(t, pb.TaskState_TASK_STATE_RUNNING, task.GetState())
		require.Len(t, collectAll(t, bob.GetView().ScanTaskContents(task, 0)), 1)
	}
	alice.saveWithSpace("/runs/2")
	require.Equal(t, pb.TaskState_TASK_STATE_FAILED, runTask().GetState())
}
