// Package killedput leaves a tree with declared names that are not saved, for the tests of readers in place.
package killedput

import (
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// FileSize is that of each source file. At the put's rate, one takes longer than any test.
const FileSize = 1 << 20

// Declare writes the files with the given names below source, and kills a put of source once it has declared them all.
// The same put without a limit then finishes the tree.
func Declare(t *testing.T, cluster *harness.Cluster, source, remoteRoot string, names ...string) {
	for _, name := range names {
		harness.WriteRandomFile(t, path.Join(source, name), FileSize)
	}
	put, reader := cluster.ForTest(t).Command("put", "--bwlimit", "1KB", source, remoteRoot).Start(), cluster.NewClient("site-01")
	harness.WaitUntil(t, "the put has declared its files", func() bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			entry, _ := reader.StatInPlace(t.Context(), path.Join(remoteRoot, name))
			return !entry.IsPlaceholder()
		})
	})
	require.NoError(t, put.Process.Kill())
	put.Wait()
}
