package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// Only a tail, NAME.~from-OFFSET~, stays in the trash for the latest backup. An overwritten version expires.
func TestMergeOfALogWithOnlyShortExtentsLeavesATail(t *testing.T) {
	t.Parallel()
	user := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}).User
	source, content := t.TempDir()+"/log", strings.Repeat("1234567\n", 300*1024/8)
	require.NoError(t, os.WriteFile(source, []byte(content), 0o644))
	user.MustRun("put", source, "/log", "--extent-size", "1KiB") // the extents of 300 appends
	content += "last line\n"
	require.NoError(t, os.WriteFile(source, []byte(content), 0o644))

	user.MustRun("put", source, "/log")

	require.Contains(t, user.MustRun("trash", "ls").Stdout, "/log.~from-1024~")
	require.Equal(t, content, user.MustRun("cat", "/log").Stdout)
}

func TestTailThatARestoredBackupListsOutlastsTheTrash(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, DepotsPerSite: 1, Managers: 1, Replicas: 1, RepairWindow: time.Second})
	source, content := t.TempDir()+"/log", strings.Repeat("1234567\n", 300*1024/8)
	require.NoError(t, os.WriteFile(source, []byte(content), 0o644))
	c.MustRun("put", source, "/log", "--extent-size", "1KiB")
	backupPath, manager := writeBackup(t, c), c.Managers()[0]
	c.Wipe(manager)
	c.MustRun("catalog", "restore", "--dir", string(manager.Directory), backupPath)
	c.Start(manager)
	harness.WaitUntil(t, "the hold is released", func() bool { return c.Run("catalog", "release").ExitCode == 0 })
	require.NoError(t, os.WriteFile(source, []byte(content+"last line\n"), 0o644))
	c.MustRun("put", source, "/log")
	putMarkerFile(c, "/removed-later")
	c.MustRun("rm", "/removed-later")

	harness.WaitUntil(t, "the later item has expired", func() bool { return !strings.Contains(c.MustRun("trash", "ls").Stdout, "/removed-later") })

	require.Contains(t, c.MustRun("trash", "ls").Stdout, "/log.~from-1024~")
}
