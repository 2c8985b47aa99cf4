//go:build interop

package interop

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/harness"
)

func (f destinationFixture) testShardsWithoutLocks(t *testing.T) {
	sizes := map[string]int{"large": 16 << 20, "sub/large": 9 << 20, "read-only/": 0o555, "read-only/large": 16 << 20}
	for index := range 40 {
		sizes[fmt.Sprint("sub/", index)] = 1000
	}
	tree, output := f.exportTree(t, "shards", sizes), mountNetworkFileSystem(t, 1<<30)+"/run"
	var downloads []*harness.Command
	for index := range 4 {
		downloads = append(downloads, f.cluster.ForTest(t).Command("get", "/shards", output, "--shard", fmt.Sprint(index, "/4")).Start())
	}
	for _, download := range downloads {
		download.Wait().RequireExitCode(0)
	}
	runProgram(t, "diff", "--recursive", "--brief", tree.source, output)

	// An ordinary user's shards, one after another, each find the directory read-only.
	output = makeDirectory(t, 0o777) + "/run"
	for index := range 3 {
		f.newDownload(t, firstUser, tree, output, "--shard", fmt.Sprint(index, "/3")).Run().RequireExitCode(0)
	}
	require.NoError(t, sampledata.Compare(tree.source, output))
}
