package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func TestRestoresThatNoDepotAnswersChooseDistinctEpochs(t *testing.T) {
	t.Parallel()
	const restoreCount = 17 // one more than the epochs among which such a restore chooses
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1})
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	membershipPath, firstIndexes := filepath.Join(string(manager.Directory), "membership"), map[uint64]bool{}
	c.Kill(c.Depots()...)
	for range restoreCount {
		c.Wipe(manager)
		require.NoError(t, os.Remove(membershipPath))
		c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
		content, err := os.ReadFile(membershipPath)
		require.NoError(t, err)
		file := &pb.RaftMembershipFile{}
		require.NoError(t, protojson.Unmarshal(content, file))
		firstIndexes[file.GetMembership().GetIndex()] = true
	}
	knownbug.ExpectFailure(t, len(firstIndexes) == restoreCount, "two restores that no depot answers can choose the same epoch")
}
