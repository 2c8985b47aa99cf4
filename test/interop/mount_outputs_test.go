//go:build interop

package interop

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/harness"
)

// readOutput returns the content of each file of the directory at localPath, which it opens once.
func readOutput(localPath string) (contents map[string]string, _ error) {
	root, err := os.OpenRoot(localPath)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	contents = map[string]string{}
	return contents, fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = root.ReadFile(name)
			contents[name] = string(content)
		}
		return err
	})
}

func TestMountShowsOneVersionOfAnOutputAtATime(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	describeVersion := func(version string) map[string]string {
		return map[string]string{"header": version, "level/cell": version, "level/only-" + version: version}
	}
	publishVersion := func(version int) (source string) {
		source = t.TempDir()
		require.NoError(t, os.Mkdir(source+"/level", 0o755))
		for name, content := range describeVersion(strconv.Itoa(version)) {
			require.NoError(t, os.WriteFile(source+"/"+name, []byte(content), 0o644))
		}
		cluster.MustRun("put", "--atomic", source, "/run/plt")
		return source
	}
	publishVersion(0)
	mount := startMount(t, cluster.User)

	ctx, stopReader := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer stopReader()
	reader.Go(func() {
		for ctx.Err() == nil {
			if names, err := os.ReadDir(mount.directory); assert.NoError(t, err) {
				assert.Equal(t, "[d plt/]", fmt.Sprint(names), "staged entries are not listed, and the output is never absent")
			}
			if contents, err := readOutput(mount.directory + "/plt"); err == nil { // an open directory fails once it is replaced
				assert.Equal(t, describeVersion(contents["header"]), contents)
			}
		}
	})
	for version := 1; version <= 10 && !t.Failed(); version++ {
		require.NoError(t, sampledata.CompareContents(publishVersion(version), mount.directory+"/plt"))
	}
	stopReader()
	reader.Wait()
	mount.stop()
}

func TestMountReadsTheFilesOfARunOnceItCloses(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	unfinished := []string{"run.log", "cube/zarr.json", "cube/rho/zarr.json"}
	for _, name := range append(unfinished, "plt1/header") {
		harness.WriteRandomFile(t, source+"/"+name, 1)
	}
	cluster.MustRun("put", "--partial", "--output", "rename:plt*", source, "/run")
	mount := startMount(t, cluster.User)
	for _, name := range unfinished {
		requirePlaceholder(t, mount.directory+"/"+name)
	}
	require.NoError(t, sampledata.CompareContents(source+"/plt1", mount.directory+"/plt1"))
	cluster.MustRun("put", source, "/run")
	require.NoError(t, sampledata.CompareContents(source, mount.directory))
	mount.stop()
}
