package download

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

func TestGetReproducesATree(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const extentSize = fetch.MaxRequestBytes + 100
		expected, byteCount := map[string][]byte{}, int64(0)
		for index, size := range []int{0, 1, exnode.BlockSize + 1, extentSize - 1, extentSize, extentSize + 1} {
			name := fmt.Sprintf("sub/\xff%d%s", index, strings.Repeat("n", exnode.MaxNameLength-2))
			expected[name] = fetchtest.GenerateData(index, size)
			byteCount += f.saveFile("/run/"+name, expected[name], extentSize).Size
		}
		f.saveEntry("/run/empty", exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o555, ModTime: time.Unix(7, 0)})
		f.saveEntry("/run/link", exnode.Attributes{Type: exnode.TypeSymlink, LinkTarget: "../dangling", ModTime: time.Unix(9, 0)})

		for _, transferredBytes := range []int64{byteCount, 0} {
			result, err := f.getRun(Options{})
			require.NoError(t, err)
			require.Equal(t, Result{Files: 6, Bytes: byteCount, TransferredBytes: transferredBytes}, result)
			f.requireLocalFiles(expected)
			for remotePath, file := range f.files {
				info, err := os.Lstat(f.localRoot + strings.TrimPrefix(remotePath, "/run"))
				require.NoError(t, err)
				require.True(t, file.ModTime.Equal(info.ModTime()), remotePath)
				require.True(t, file.Type == exnode.TypeSymlink || file.Mode == info.Mode().Perm(), remotePath)
			}
		}
		require.Equal(t, byteCount, f.GetTraffic(f.Depots...).ByteCount)
	})
}

func TestGetReplacesAFileThatDiffersOnlyInContent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, content := range []string{"same start, old end", "same start, new end"} {
			f.saveFile("/run/a", []byte(content), 4)
			_, err := f.getRun(Options{})
			require.NoError(t, err)
			f.requireLocalFiles(map[string][]byte{"a": []byte(content)})
		}
	})
}

func TestGetOfOneFileResolvesItsDestination(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := []byte("data")
		f.saveFile("/run/a", data, 64)
		for _, suffix := range []string{"/renamed", "", "/new/"} {
			_, err := f.engine.Get(t.Context(), "/run/a", f.localRoot+suffix, Options{})
			require.NoError(t, err)
		}
		require.NoError(t, syscall.Mkfifo(f.localRoot+"/pipe", 0o600))
		_, err := f.engine.Get(t.Context(), "/run/a", f.localRoot+"/pipe", Options{})
		require.ErrorContains(t, err, "use cat")
		_, err = f.engine.Get(t.Context(), "/absent", f.localRoot+"/absent", Options{})
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
		require.NoDirExists(t, f.localRoot+"/absent")
		f.requireLocalFiles(map[string][]byte{"renamed": data, "a": data, "new/a": data})
	})
}

func TestGetNamesEveryMissingExtentAndDeliversOtherFiles(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := fetchtest.GenerateData(1, 1000)
		large, small := f.saveFile("/run/a", data, 100), f.saveFile("/run/b", data, 1000)
		f.saveFile("/run/c", data, 100)
		for _, extent := range []exnode.Extent{large.extents[2], large.extents[3], large.extents[9], small.extents[0]} {
			f.FreeReplicas(extent.Replicas...)
		}
		result, err := f.getRun(Options{})
		var missing *exnode.MissingExtentsError
		require.ErrorAs(t, err, &missing)
		require.Equal(t, []exnode.MissingExtent{{Path: "/run/a", Offset: 200, Length: 100}, {Path: "/run/a", Offset: 300, Length: 100}, {Path: "/run/a", Offset: 900, Length: 100}, {Path: "/run/b", Offset: 0, Length: 1000}}, missing.Extents)
		require.ErrorContains(t, err, `"/run/a" offset 200 length 200`)
		require.EqualValues(t, 1, result.Files)
		require.FileExists(t, f.localRoot+"/c")
		require.NoFileExists(t, f.localRoot+"/a")
		require.NoFileExists(t, f.localRoot+"/b")
	})
}

func TestResumeNeverMixesContents(t *testing.T) {
	original := fetchtest.GenerateData(1, 1000)
	for name, test := range map[string]struct {
		current          []byte
		transferredBytes int64
	}{
		"same content":      {original, 200},
		"same size":         {fetchtest.GenerateData(2, 1000), 1000},
		"prefix of the old": {original[:300], 100},
		"single extent":     {original[500:550], 50},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.FreeReplicas(f.saveFile("/run/a", original, 100).extents[5].Replicas...)
				_, err := f.getRun(Options{})
				require.Error(t, err)
				partials, _ := filepath.Glob(f.localRoot + "/.depotfs-*")
				require.Len(t, partials, 1)
				damaged, err := os.ReadFile(partials[0])
				require.NoError(t, err)
				damaged[150] ^= 1
				require.NoError(t, os.WriteFile(partials[0], damaged, 0o600))

				f.saveFile("/run/a", test.current, 100)
				result, err := f.getRun(Options{})
				require.NoError(t, err)
				require.Equal(t, test.transferredBytes, result.TransferredBytes)
				f.requireLocalFiles(map[string][]byte{"a": test.current})
			})
		})
	}
}

func TestGetRestartsAReplacedFileAndReportsARemovedOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		replacement := fetchtest.GenerateData(2, 1000)
		f.saveFile("/run/a", fetchtest.GenerateData(1, 1000), 100)
		f.saveFile("/run/b", replacement, 100)
		f.SetBehavior(fetchtest.Behavior{BlockTime: 10 * time.Millisecond}, f.Depots...)
		time.AfterFunc(55*time.Millisecond, func() {
			f.saveFile("/run/a", replacement, 100)
			f.removeFile("/run/b")
		})
		_, err := f.getRun(Options{})
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
		f.requireLocalFiles(map[string][]byte{"a": replacement})
	})
}

func TestCancelledGetPublishesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFile("/run/a", fetchtest.GenerateData(1, 1000), 100)
		f.SetBehavior(fetchtest.Behavior{BlockTime: 10 * time.Millisecond}, f.Depots...)
		ctx, cancel := context.WithTimeout(t.Context(), 55*time.Millisecond)
		defer cancel()
		_, err := f.engine.Get(ctx, "/run", f.localRoot, Options{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoFileExists(t, f.localRoot+"/a")

		var progress Progress
		f.SetBehavior(fetchtest.Behavior{BlockTime: countDelay / 4}, f.Depots...)
		result, err := f.getRun(Options{OnProgress: func(latest Progress) { progress = latest }})
		require.NoError(t, err)
		require.EqualValues(t, 500, result.TransferredBytes)
		require.Equal(t, Progress{Files: 1, TotalFiles: 1, Bytes: 1000, TotalBytes: 1000}, progress)
	})
}

func TestPatternsAreRelativeToTheRootAndMustMatch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := []byte("a")
		for _, name := range []string{"a.h5", "tmp", "plots/b.h5", "plots/tmp/c.h5"} {
			f.saveFile("/run/"+name, data, 64)
		}
		result, err := f.getRun(Options{Include: []string{"/run/*.h5", "./plots", "tmp", "absent"}, Exclude: []string{"tmp/"}})
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
		require.ErrorContains(t, err, `"absent" matches nothing`)
		require.EqualValues(t, 3, result.Files)
		f.requireLocalFiles(map[string][]byte{"a.h5": data, "tmp": data, "plots/b.h5": data})
	})
}

func TestIncludeCreatesOnlyTheDirectoriesThatItNeeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFile("/run/plots/a.h5", []byte("a"), 64)
		f.saveFile("/run/logs/b.log", []byte("b"), 64)
		_, err := f.getRun(Options{Include: []string{"*.h5"}})
		require.NoError(t, err)
		f.requireLocalFiles(map[string][]byte{"plots/a.h5": []byte("a")})
		require.NoDirExists(t, f.localRoot+"/logs")
		info, err := os.Stat(f.localRoot + "/plots")
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o750), info.Mode().Perm())
	})
}

func TestExportedTreeDownloadsWithoutACatalog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := fetchtest.GenerateData(1, 1000)
		f.saveFile("/run/sub/a", data, 64)
		var exported bytes.Buffer
		_, err := f.engine.Export(t.Context(), &exported, exnode.PortableHeader{Root: "/run"})
		require.NoError(t, err)
		portable, err := exnode.OpenPortable(bytes.NewReader(exported.Bytes()))
		require.NoError(t, err)
		f.SetBehavior(fetchtest.Behavior{IsUnreachable: true}, f.Depots[:2]...)
		_, err = NewEngine(Config{Depots: f.Network, Timeout: testTimeout, Network: f.NewLinkNetwork(t.Context(), "")}).GetPortable(t.Context(), portable, f.localRoot, Options{})
		require.NoError(t, err)
		f.requireLocalFiles(map[string][]byte{"sub/a": data})
	})
}

func TestGetContinuesAfterItsPartialFileIsRemoved(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := fetchtest.GenerateData(1, 1000)
		f.saveFile("/run/a", data, 100)
		var removal sync.Once
		f.engine.syncer = observedSyncer{onSync: func(name string) { removal.Do(func() { _ = os.Remove(f.localRoot + "/" + name) }) }}
		result, err := f.getRun(Options{})
		require.NoError(t, err)
		require.Equal(t, Result{Files: 1, Bytes: 1000, TransferredBytes: 1000}, result)
		f.requireLocalFiles(map[string][]byte{"a": data})
	})
}
