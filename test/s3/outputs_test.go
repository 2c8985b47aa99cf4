package s3

import (
	"io/fs"
	"net/url"
	"testing"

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
	c.send("DELETE", "", "").requireError(409, "BucketNotEmpty") // it has the ordinary directory that the last version replaced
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

	f.cli.MustRun("put", source, root)
	c.requireKeys("", "analysis/zarr.json", unfinished[0], unfinished[1], unfinished[2], "plt1/header", unfinished[3])
	for _, key := range unfinished {
		c.requireContent(key, "")
	}
}
