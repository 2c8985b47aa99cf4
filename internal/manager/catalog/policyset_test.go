package catalog_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// setPolicy runs a task until it has changed its files, on sites with siteCapacity bytes.
func (s session) setPolicy(path string, change *pb.PolicyChange, siteCapacity int64) error {
	request := &pb.StartTaskRequest{Kind: pb.TaskKind_TASK_KIND_POLICY, Path: []byte(path), Change: change}
	result, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_StartTask{StartTask: request}})
	if err != nil {
		return err
	}
	advance, space := &pb.AdvanceTaskCommand{Id: result.GetTaskId()}, s.NewSpace(siteCapacity)
	for _, site := range space.GetSites() {
		advance.OnlineSites = append(advance.OnlineSites, site.GetSite())
	}
	_, err = s.Propose(s.t.Context(), &pb.Command{Space: space, Operation: &pb.Command_AdvanceTask{AdvanceTask: advance}})
	checkInvariants(s.t, s.GetView())
	return err
}

func (s session) setRetention(path string, retention time.Duration) error {
	return s.setPolicy(path, &pb.PolicyChange{RetentionNanos: new(int64(retention))}, 1<<20)
}

func TestRetentionCanBeSetShortenedAndRemoved(t *testing.T) {
	s := startSession(t)
	for _, name := range []string{"long", "never", "short"} {
		s.saveFileWithMode("/run/"+name, 0o644)
	}
	requireErrorCode(t, connect.CodePermissionDenied, s.switchUser("bob").setRetention("/run", time.Second))
	requireErrorCode(t, connect.CodeInvalidArgument, s.setRetention("/run", -time.Second))
	require.NoError(t, s.setRetention("/run", time.Hour))
	require.NoError(t, s.setRetention("/run/short", time.Minute))
	require.NoError(t, s.setRetention("/run/never", 0))
	s.expireAfter(2 * time.Minute)
	require.Equal(t, []string{"/run/short"}, s.listTrash())
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/run/", "/run/never"}, s.listSortKeys())
}

func TestOutputExpiresWithItsLastFileAndIsRestoredWhole(t *testing.T) {
	s := startSession(t)
	s.startWatch("disk", "attempt", 0, 1).publish("/run/plt", "a=1", "b=2", "c=3")
	requireErrorCode(t, connect.CodeFailedPrecondition, s.setRetention("/run/plt/a", time.Minute))
	require.NoError(t, s.setRetention("/run", time.Minute))
	s.renewRetention("/run/plt/b", time.Hour)
	whole := s.listTexts("/run/plt")
	s.expireAfter(2 * time.Minute)
	require.Equal(t, whole, s.listTexts("/run/plt"))

	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/run/"}, s.listSortKeys())
	require.NoError(t, s.restore("/run/plt", ""))
	s.expireAfter(time.Hour)
	require.Equal(t, whole, s.listTexts("/run/plt"))
	require.Equal(t, "/run/plt", s.getEntry("/run/plt/a").GetOutputPath())
}

func TestOutputOutlivesAnOutdatedPlanAndStaysWithAPermanentFile(t *testing.T) {
	s := startSession(t)
	s.startWatch("disk", "attempt", 0, 1).publish("/run/plt", "a=1", "b=2")
	require.NoError(t, s.setRetention("/run", time.Minute))
	s.AdvanceTime(2 * time.Minute)
	outdated := s.planExpiry()
	s.renewRetention("/run/plt/b", 0)
	s.MustPropose(t.Context(), outdated)
	s.expireAfter(time.Hour)
	require.Len(t, s.listTexts("/run/plt"), 2)
}

// startExpiringPublisher opens an upload of /run whose files get retention.
func (s session) startExpiringPublisher(retention time.Duration) publisher {
	response, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{
		Root: []byte("/run"), Source: []byte("disk"), Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true, Policy: &pb.Policy{RetentionNanos: int64(retention)},
	}, 1<<40)
	require.NoError(s.t, err)
	s.token = response.GetToken()
	s.mustSaveFile(newDirectoryUpdate("/run", 0o755))
	return publisher{session: s, opened: response, afterStep: func() {}}
}

func TestStagedFilesDoNotExpire(t *testing.T) {
	s := startSession(t)
	p := s.startExpiringPublisher(time.Millisecond)
	seal := p.stage("/run/plt", "a=1")
	s.expireAfter(2 * time.Second)
	p.requireSeal(pb.OutputState_OUTPUT_STATE_PUBLISHED, "/run/plt", seal)
	s.expireAfter(2 * time.Minute)
	require.Equal(t, []string{"/run/plt"}, s.listTrash())
}

func TestNewMinimumKeepsAddedReplicasAndPassesAdmission(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/file", 1))
	reader := s.switchUser("bob")
	require.NoError(t, reader.requestPolicy(&pb.PolicyChange{Sites: []string{"site-04"}}))
	for _, step := range []struct{ k, expectedTarget, expectedReaderCopies int }{{2, 3, 1}, {1, 2, 1}, {4, 4, 0}, {3, 3, 0}} {
		require.NoError(t, s.setPolicy("/file", &pb.PolicyChange{MinReplicas: uint32(step.k)}, 1<<20))
		content, err := s.GetView().RequireContent(s.getEntry("/file").Content)
		require.NoError(t, err)
		require.Equal(t, []int{step.k, step.expectedTarget}, []int{content.Policy.MinReplicas, content.Policy.TargetReplicas})
		require.EqualValues(t, step.expectedReaderCopies*catalogtest.ExtentLength, s.getUsage("bob"))
		require.EqualValues(t, catalogtest.ExtentLength, s.getUsage("alice"))
	}
	requireErrorCode(t, connect.CodeResourceExhausted, s.setPolicy("/file", &pb.PolicyChange{MinReplicas: 100}, 1<<20))
	requireErrorCode(t, connect.CodeResourceExhausted, s.setPolicy("/file", &pb.PolicyChange{MinReplicas: 5}, catalogtest.ExtentLength/2))
	require.NoError(t, s.setPolicy("/file", &pb.PolicyChange{MinReplicas: 2}, catalogtest.ExtentLength/2), "a full pool allows a lower k")
}
