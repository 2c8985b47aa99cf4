package download

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

func (f *fixture) getTar(remotePath string, options Options) ([]byte, error) {
	var archive bytes.Buffer
	_, err := f.engine.GetTar(f.t.Context(), remotePath, &archive, options)
	return archive.Bytes(), err
}

func extractTar(t *testing.T, archive []byte) (directory string, _ error) {
	command := exec.CommandContext(t.Context(), "tar", "-xpf", "-")
	command.Dir, command.Stdin = t.TempDir(), bytes.NewReader(archive)
	return command.Dir, command.Run()
}

func TestTarKeepsBytesAttributesAndNames(t *testing.T) {
	var archive []byte
	expected := map[string][]byte{
		"large": fetchtest.GenerateData(1, fetch.SectionBytes+fetch.MaxRequestBytes+7), "empty": {},
		"latin-\xe9": fetchtest.GenerateData(2, 512),
		strings.Repeat("n", 200) + "/" + strings.Repeat("é", 100): fetchtest.GenerateData(3, 1000),
	}
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for name, data := range expected {
			f.saveFile("/run/"+name, data, fetch.SectionBytes+1000)
		}
		f.saveEntry("/run/link", exnode.Attributes{Type: exnode.TypeSymlink, LinkTarget: "latin-\xe9"})
		f.saveEntry("/run/directory", exnode.Attributes{Type: exnode.TypeDirectory, Mode: 0o710, ModTime: time.Unix(1e8, 9)})
		var err error
		archive, err = f.getTar("/run", Options{})
		require.NoError(t, err)
	})
	directory, err := extractTar(t, archive)
	require.NoError(t, err)
	expected["link"] = expected["latin-\xe9"]
	for name, data := range expected {
		actual, err := os.ReadFile(filepath.Join(directory, "run", name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, actual), name)
	}
	for name, attributes := range map[string]exnode.Attributes{
		"large": {Mode: 0o440, ModTime: time.Unix(1e9, 5)}, "directory": {Mode: os.ModeDir | 0o710, ModTime: time.Unix(1e8, 9)},
	} {
		info, err := os.Stat(filepath.Join(directory, "run", name))
		require.NoError(t, err)
		require.Equal(t, attributes, exnode.Attributes{Mode: info.Mode(), ModTime: info.ModTime()})
	}
}

func TestTarHasOnlySelectedEntriesAndTheirParents(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range []string{"a/chk", "b/plt", "b/plt.tmp", "c/chk"} {
			f.saveFile("/run/"+name, []byte(name), 64)
		}
		archive, err := f.getTar("/run", Options{Include: []string{"plt*"}, Exclude: []string{"*.tmp"}})
		require.NoError(t, err)
		var names []string
		reader := tar.NewReader(bytes.NewReader(archive))
		for header, err := reader.Next(); !errors.Is(err, io.EOF); header, err = reader.Next() {
			require.NoError(t, err)
			names = append(names, header.Name)
		}
		require.Equal(t, []string{"run/", "run/b/", "run/b/plt"}, names)
	})
}

func TestTarProgramRejectsTheArchiveOfEveryFailure(t *testing.T) {
	archives := map[string][]byte{}
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.FreeReplicas(f.saveFile("/lastblock/file", fetchtest.GenerateData(1, 1010), 1000).extents[1].Replicas...)
		f.CorruptBlock(f.saveFile("/corrupt/a", fetchtest.GenerateData(2, 512), 512).extents[0].Replicas[0], 0)
		f.FreeReplicas(f.files["/corrupt/a"].extents[0].Replicas[1:]...)
		f.saveFile("/corrupt/b", []byte("b"), 64)
		f.saveFile("/unmatched/file", []byte("data"), 64)
		for root, options := range map[string]Options{
			"/lastblock": {}, "/corrupt": {}, "/absent": {}, "/unmatched": {Include: []string{"file", "x"}},
		} {
			archive, err := f.getTar(root, options)
			require.Error(t, err, root)
			archives[root] = archive
		}
	})
	for root, archive := range archives {
		_, err := extractTar(t, archive)
		require.ErrorAs(t, err, new(*exec.ExitError), root)
	}
}

func TestTarReadsAheadOfABlockedOutputOnlyUpToItsLimit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file := f.saveFile("/run/file", fetchtest.GenerateData(1, fetch.MaxRequestBytes), fetch.MaxRequestBytes)
		for extent := file.extents[0]; file.Size < 2*maxTarQueueBytes; file.Size += extent.Length {
			extent.Offset = file.Size
			file.extents = append(file.extents, extent)
		}
		reader, writer := io.Pipe()
		go func() {
			time.Sleep(time.Minute)
			synctest.Wait()
			_ = reader.Close()
		}()
		_, err := f.engine.GetTar(t.Context(), "/run", writer, Options{})
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Greater(t, f.GetTraffic(f.Depots...).ByteCount, int64(fetch.SectionBytes))
		require.LessOrEqual(t, f.GetTraffic(f.Depots...).ByteCount, int64(320<<20), "the rest of the process takes up to 192 MiB")
	})
}

func TestTarHasWholeRecordsNoOwnerAndOnlyValidPaxRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFile("/run/latin-\xe9", []byte("data"), 64)
		archive, err := f.getTar("/run", Options{})
		require.NoError(t, err)
		require.Zero(t, len(archive)%10240)
		reader := tar.NewReader(bytes.NewReader(archive))
		for header, err := reader.Next(); !errors.Is(err, io.EOF); header, err = reader.Next() {
			require.NoError(t, err)
			require.Zero(t, header.Uid|header.Gid)
			require.NotContains(t, header.PAXRecords, "path")
		}
	})
}
