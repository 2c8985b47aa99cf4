package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/consensus/raftlog"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/test/harness"
)

func TestManagerThatCannotApplyItsLogStillRenews(t *testing.T) {
	t.Parallel()
	const maxLease, requestIDLength = 6 * time.Second, 16
	c := harness.StartCluster(t, localcluster.Options{MaxLease: maxLease})
	putMarkerFile(c, "/kept")
	exNodePath := filepath.Join(t.TempDir(), "kept.exnode")
	c.MustRun("export", "/kept", exNodePath)
	command, err := proto.Marshal(&pb.Command{Format: 1000})
	require.NoError(t, err)

	c.Kill(c.Managers()...)
	for _, manager := range c.Managers() {
		log, err := raftlog.Open(filepath.Join(manager.DataDirectory(), "raft", "log"), 0, raftlog.Options{})
		require.NoError(t, err)
		last := log.LastPosition()
		entry := &raftpb.Entry{Term: new(log.HardState().GetTerm() + 1), Index: new(last.GetIndex() + 1), Data: append(make([]byte, requestIDLength), command...)}
		require.NoError(t, log.Append(&raftpb.HardState{Term: entry.Term, Commit: entry.Index}, []*raftpb.Entry{entry}))
		require.NoError(t, log.Close())
	}
	c.Start(c.Managers()...)
	time.Sleep(2 * maxLease)
	harness.WaitUntil(t, "a manager names its fault", func() bool {
		return strings.Contains(c.Run("ls", "--timeout", "1s").RequireExitCode(7).Stderr, "only renews leases, because its data directory is behind the log")
	})
	c.MustRun("get", "--exnode", exNodePath, filepath.Join(t.TempDir(), "kept"))
}
