package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/base/platform/platformtest"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/test/harness"
)

// smallDiskSize is too small for Pebble to preallocate its logs, so the first new page fails on a full disk.
const smallDiskSize = 8 << 20

// moveToDisks restarts each of the managers on a file system of its own, and returns their roots.
func moveToDisks(t *testing.T, c *harness.Cluster, sizeBytes int64, managers ...localcluster.Node) (disks []string) {
	for _, manager := range managers {
		disk := platformtest.MountFileSystem(t, sizeBytes)
		c.Stop(manager)
		require.NoError(t, os.CopyFS(filepath.Join(disk, "data"), os.DirFS(manager.DataDirectory())))
		c.Wipe(manager)
		require.NoError(t, os.Symlink(filepath.Join(disk, "data"), manager.DataDirectory()))
		disks = append(disks, disk)
	}
	c.Start(managers...)
	c.WaitUntilReady()
	return disks
}

// createSymlinks returns a directory of links whose targets are long and do not compress.
func createSymlinks(t *testing.T, seed string, count int) string {
	directory := t.TempDir()
	for index := range count {
		target := fmt.Sprintf("%x", sampledata.GenerateBytes(fmt.Sprint(seed, index), 2000))
		require.NoError(t, os.Symlink(target, filepath.Join(directory, fmt.Sprint(index))))
	}
	return directory
}

func TestManagerWithAFullDiskLeavesAndRejoinsOnceThereIsSpace(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Managers: 4})
	manager := c.Managers()[0]
	disk := moveToDisks(t, c, smallDiskSize, manager)[0]
	metrics := c.ScrapeMetrics(manager)
	require.EqualValues(t, smallDiskSize, metrics["depotfs_manager_disk_size_bytes"])
	require.Positive(t, metrics["depotfs_manager_disk_free_bytes"])

	var paths []string
	putNextFile := func() {
		paths = append(paths, fmt.Sprint("/file-", len(paths)))
		putMarkerFile(c, paths[len(paths)-1])
	}
	putNextFile()
	filler := platformtest.FillFileSystem(t, disk)
	fullPattern := regexp.MustCompile(`"ERROR".*"directory":"` + regexp.QuoteMeta(manager.DataDirectory()) + `".*no space left on device`)
	harness.WaitUntil(t, "a write has failed", func() bool {
		putNextFile()
		return fullPattern.MatchString(c.ReadLog(manager))
	})
	putNextFile()

	require.NoError(t, os.Remove(filler))
	waitForVoters(t, c, c.Managers())
	c.Stop(c.Managers()[1]) // so that the quorum needs the recovered manager
	putNextFile()
	for _, path := range paths {
		requireMarkerFile(t, c, path)
	}
}

func TestManagersThatCannotWriteStillRenew(t *testing.T) {
	t.Parallel()
	const maxLease = 6 * time.Second
	c := harness.StartCluster(t, localcluster.Options{MaxLease: maxLease})
	disks := moveToDisks(t, c, smallDiskSize, c.Managers()...)
	putMarkerFile(c, "/kept")
	putMarkerFile(c, "/removed")
	for _, disk := range disks {
		require.NoError(t, os.WriteFile(filepath.Join(disk, "filler"), make([]byte, smallDiskSize*5/8), 0o600))
	}
	var refusal harness.Result
	harness.WaitUntil(t, "growth is refused", func() bool {
		refusal = c.Command("put", "--timeout", "3s", "-", "/refused").WithStdin(strings.NewReader("text")).Run()
		return refusal.ExitCode == 4
	})
	require.Contains(t, refusal.Stderr, "too little disk space is left at manager-0")
	c.MustRun("rm", "/removed")

	var fillers []string
	for _, disk := range disks {
		fillers = append(fillers, platformtest.FillFileSystem(t, disk), filepath.Join(disk, "filler"))
	}
	c.Kill(c.Managers()...)
	c.Start(c.Managers()...)
	time.Sleep(2 * maxLease)
	require.Contains(t, c.Run("ls", "--timeout", "1s").RequireExitCode(7).Stderr, "only renews leases, because its data directory is unwritable")

	for _, filler := range fillers {
		require.NoError(t, os.Remove(filler))
	}
	waitForVoters(t, c, c.Managers())
	requireMarkerFile(t, c, "/kept")
	putMarkerFile(c, "/new")
}

func TestFloodOfEntriesIsRefusedBeforeManagersDisksFill(t *testing.T) {
	if !*runLongTests {
		t.Skip("needs -long")
	}
	c := harness.StartCluster(t, localcluster.Options{})
	moveToDisks(t, c, 1<<30, c.Managers()...)
	putMarkerFile(c, "/kept")
	source := createSymlinks(t, "flood", 20_000)
	var result harness.Result
	for round := 0; result.ExitCode == 0; round++ {
		result = c.Run("put", source, fmt.Sprint("/flood/", round))
		t.Logf("round %d: %.0f MiB free", round, c.ScrapeMetrics(c.Managers()[0])["depotfs_manager_disk_free_bytes"]/(1<<20))
	}
	require.Contains(t, result.RequireExitCode(4).Stderr, "the catalog is full")
	for _, manager := range c.Managers() {
		require.NotContains(t, c.ReadLog(manager), "no space left on device")
	}
	requireMarkerFile(t, c, "/kept")
}

func TestManagerWithADamagedFileIsRebuiltFromTheOthers(t *testing.T) {
	t.Parallel()
	const linkCount = 300
	c := harness.StartCluster(t, localcluster.Options{Sites: 4, Managers: 4})
	c.MustRun("put", createSymlinks(t, "links", linkCount), "/links")
	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content
	}
	flipBit := func(path string, offset int) error {
		content := readFile(path)
		content[offset] ^= 1
		return os.WriteFile(path, content, 0o600)
	}
	for index, damage := range []struct {
		pattern string
		apply   func(paths []string) error
	}{
		{"MANIFEST-*", func(paths []string) error { return flipBit(slices.Max(paths), len(readFile(slices.Max(paths)))-1) }},
		{"marker.manifest.*", func(paths []string) error { return os.Remove(paths[0]) }},
		{"MANIFEST-*", func(paths []string) error { return os.Remove(slices.Max(paths)) }},
		{"*.sst", func(paths []string) error {
			path := slices.MaxFunc(paths, func(a, b string) int { return cmp.Compare(len(readFile(a)), len(readFile(b))) })
			return flipBit(path, len(readFile(path))/2)
		}},
	} {
		manager := c.Managers()[index]
		c.Stop(manager)
		c.Start(manager) // which writes the catalog to a table
		putMarkerFile(c, fmt.Sprint("/after-the-table-", index))
		waitForVoters(t, c, c.Managers())
		c.Stop(manager)
		paths, err := filepath.Glob(filepath.Join(manager.DataDirectory(), "catalog", damage.pattern))
		require.NoError(t, err)
		require.NoError(t, damage.apply(paths))
		c.Start(manager)
		harness.WaitUntil(t, "the manager is rebuilt after damage to "+damage.pattern, func() bool {
			require.Equal(t, linkCount, strings.Count(c.AdminAt(manager.Site).MustRun("ls", "--json", "/links").Stdout, "\n"))
			return strings.Contains(c.ReadLog(manager), "the damaged catalog is replaced")
		})
		waitForVoters(t, c, c.Managers())
	}
	require.Equal(t, linkCount, strings.Count(c.MustRun("ls", "--json", "/links").Stdout, "\n"), "every copy is a rebuilt one")
}

// An earlier release stored no digest, so only the other managers can show that its rows are incomplete.
func TestCatalogThatDiffersFromTheMajoritysIsRebuilt(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{})
	putMarkerFile(c, "/file")
	manager := c.Managers()[0]
	c.AdminAt(manager.Site).MustRun("stat", "/file")
	c.Stop(manager)
	db, err := pebble.Open(filepath.Join(manager.DataDirectory(), "catalog"), &pebble.Options{})
	require.NoError(t, err)
	stateKey, depotIndexStart, depotIndexEnd := []byte("m"), []byte("i"), []byte("j")
	value, closer, err := db.Get(stateKey)
	require.NoError(t, err)
	state := &pb.StateRecord{}
	require.NoError(t, cmp.Or(proto.Unmarshal(value, state), closer.Close()))
	state.RowDigest = nil
	value, err = proto.Marshal(state)
	require.NoError(t, cmp.Or(err, db.Set(stateKey, value, pebble.Sync), db.DeleteRange(depotIndexStart, depotIndexEnd, pebble.Sync), db.Close()))

	c.Start(manager)
	harness.WaitUntil(t, "the manager is rebuilt", func() bool { return strings.Contains(c.ReadLog(manager), "the damaged catalog is replaced") })
	require.Contains(t, c.ReadLog(manager), "the catalog differs from that of")
	for _, other := range c.Managers()[1:] {
		require.NotContains(t, c.ReadLog(other), "damaged")
	}
}
