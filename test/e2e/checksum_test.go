package e2e

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestChecksumsAreComputedOnce(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{}), t.TempDir()
	var expectedSHA256, expectedMD5 string
	for _, file := range []struct {
		name, format string
		size         int
	}{{"a\\b\nc", "\\%x  a\\\\b\\nc\n", 10}, {"empty", "%x  empty\n", 0}, {"sub/large file", "%x  sub/large file\n", 8<<20 - 1}} {
		content := harness.WriteRandomFile(t, source+"/"+file.name, file.size)
		expectedSHA256 += fmt.Sprintf(file.format, sha256.Sum256(content))
		expectedMD5 += fmt.Sprintf(file.format, md5.Sum(content))
	}
	require.NoError(t, os.Symlink("sub", source+"/link"))
	for _, remotePath := range []string{"/run", "/unread"} {
		cluster.MustRun("put", source, remotePath, "--extent-size", "1MiB")
	}
	cluster.Run("checksum", "/run", "--algorithm", "crc32").RequireExitCode(2)
	cluster.Run("checksum", "/absent").RequireExitCode(3)

	colleague := harness.NewUser(t, "")
	colleague.MustRun("login", strings.TrimSpace(cluster.MustRun("user", "add", "colleague", "--site", "site-02").Stdout))
	cluster.MustRun("chmod", "-R", "a+rX", "/unread")
	result := colleague.MustRun("checksum", "/unread")
	require.Equal(t, expectedSHA256, result.Stdout)
	require.Contains(t, result.Stderr, "3 files were not stored")

	require.Equal(t, expectedSHA256, cluster.MustRun("checksum", "/run/").Stdout)
	replacement := harness.WriteRandomFile(t, source+"/replacement", 10)
	cluster.MustRun("put", source+"/empty", "/single")
	cluster.MustRun("checksum", "/single")
	cluster.MustRun("put", source+"/replacement", "/single")
	require.Equal(t, fmt.Sprintf("%x  single\n", sha256.Sum256(replacement)), cluster.MustRun("checksum", "/single").Stdout)

	appended := []byte(string(replacement) + "more")
	require.NoError(t, os.WriteFile(source+"/replacement", appended, 0o644))
	cluster.MustRun("put", source+"/replacement", "/single")

	cluster.MustRun("mv", "/run", "/moved")
	cluster.Kill(cluster.Depots()...)
	require.Equal(t, expectedSHA256, cluster.MustRun("checksum", "/moved").Stdout)
	require.Regexp(t, "^[0-9a-f]{64}  large file\n$", cluster.MustRun("checksum", "/moved/link").Stdout)
	require.Equal(t, expectedMD5, cluster.MustRun("checksum", "/unread", "--algorithm", "MD5").Stdout, "put records the MD5")
	require.Equal(t, fmt.Sprintf("%x  single\n", md5.Sum(appended)), cluster.MustRun("checksum", "/single", "--algorithm", "md5").Stdout)
	require.Contains(t, cluster.Run("checksum", "/unread", "--timeout", "3s").RequireExitCode(5).Stdout, "  empty\n")
}
