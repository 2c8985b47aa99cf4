package s3

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/test/harness"
)

// publishOutput saves a directory with files of the given names as the output "plt".
func (f fixture) publishOutput(t *testing.T, names ...string) {
	source := t.TempDir()
	for _, name := range names {
		harness.WriteRandomFile(t, source+"/"+name, 1)
	}
	f.cli.MustRun("put", "--atomic", source, "/"+f.plain.bucket+"/plt")
}

func testWriteInsideAnOutputMakesItAnOrdinaryDirectory(t *testing.T, f fixture) {
	c := f.plain
	isOutput := func() bool {
		entry, err := f.client.Stat(t.Context(), "/"+c.bucket+"/plt")
		require.NoError(t, err)
		return entry.OutputPath == entry.Path
	}
	f.publishOutput(t, "a", "old/a")
	f.publishOutput(t, "a", "new/a")
	c.requireKeys("", "plt/a", "plt/new/a")
	require.True(t, isOutput())

	c.mustSend("PUT", "plt/new/b", "added")
	c.requireKeys("", "plt/a", "plt/new/a", "plt/new/b")
	require.False(t, isOutput())

	f.publishOutput(t, "a", "b")
	c.mustSend("DELETE", "plt/absent", "")
	require.True(t, isOutput())
	c.mustSend("DELETE", "plt/a", "")
	c.requireKeys("", "plt/b")
	require.False(t, isOutput())
	c.mustSend("DELETE", "plt/b", "")
	c.mustSend("DELETE", "", "")
}

// The store stands for one that the job is still writing. Its metadata fails, so no reader gets to an absent chunk or array.
func testOnlyPublishedOutputsOfAnOpenRunCanBeRead(t *testing.T, f fixture) {
	c, source, root := f.plain, t.TempDir(), "/"+f.plain.bucket
	unfinished := []string{"cube/.zgroup", "cube/rho/.zarray", "cube/rho/0", "table/part.0.parquet"}
	for _, name := range append(unfinished, "plt1/header") {
		harness.WriteRandomFile(t, source+"/"+name, 0)
	}
	f.cli.MustRun("put", "--partial", "--output", "rename:plt*", source, root)
	files := f.client.FS(t.Context(), root)
	for _, key := range unfinished {
		require.Contains(t, c.listAllPages(url.Values{}), key)
		c.requirePlaceholder(key)
		_, err := files.Open(key)
		require.ErrorAs(t, err, new(*client.UnfinishedError), key)
	}
	c.requireKeys("prefix=plt", "plt1/header")
	c.requireContent("plt1/header", "")
	_, err := fs.ReadFile(files, "plt1/header")
	require.NoError(t, err)
	c.mustSend("PUT", "analysis/zarr.json", "{}")
	c.requireContent("analysis/zarr.json", "{}")

	saved, err := f.client.Stat(t.Context(), root+"/"+unfinished[0])
	require.NoError(t, err)
	f.cli.MustRun("put", source, root)
	revealed, err := f.client.StatInPlace(t.Context(), saved.Path)
	require.NoError(t, err)
	require.Greater(t, revealed.GetChangeTime(), saved.GetChangeTime(), "an incremental backup must try the file again")
	c.requireKeys("", "analysis/zarr.json", unfinished[0], unfinished[1], unfinished[2], "plt1/header", unfinished[3])
	for _, key := range unfinished {
		c.requireContent(key, "")
	}
}

// With a directory for each file, a page of keys takes more than one page of the catalog.
func testPageShowsOneVersionOfAnOutput(t *testing.T, f fixture) {
	const fileCount = 100
	sources := []string{t.TempDir(), t.TempDir()}
	for version, source := range sources {
		for index := range fileCount {
			harness.WriteRandomFile(t, fmt.Sprintf("%s/%03d/0", source, index), 0)
			require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%03d/0", source, index), []byte("ab")[:1+version], 0o644))
		}
	}
	f.cli.MustRun("put", "--atomic", sources[0], "/"+f.plain.bucket+"/plt")
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for range 3 {
		readers.Go(func() {
			for !isDone.Load() {
				objects := f.plain.listPage(fmt.Sprint("max-keys=", fileCount)).Contents
				assert.Equal(t, objects[0].ETag, objects[len(objects)-1].ETag)
			}
		})
	}
	for index := range 5 {
		f.cli.MustRun("put", "--atomic", sources[(index+1)%2], "/"+f.plain.bucket+"/plt")
	}
}
