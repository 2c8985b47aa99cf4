package s3

import (
	"net/url"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func testSymlinksAreListedInKeyOrder(t *testing.T, f fixture) {
	source := t.TempDir()
	// The files sort between a symlink and its key, and the last hides a symlink.
	keys := []string{"r/a-1", "r/a.b/c", "r/a.s", "r/z.rclonelink"}
	for _, key := range keys {
		harness.WriteRandomFile(t, source+"/"+key, 1)
	}
	for _, name := range []string{"r/a", "r/a-", "r/a.b/c-", "r/a.rclonelink", "r/y", "r/z"} {
		require.NoError(t, os.Symlink("a.b", source+"/"+name))
		keys = append(keys, name+".rclonelink")
	}
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	f.cli.MustRun("put", source, "/"+f.plain.bucket)
	for _, prefix := range []string{"", "r/", "r/a", "r/a.", "r/a.rclonelink", "r/a-1/", "r/y.r"} {
		for _, delimiter := range []string{"", "/", "."} {
			for _, pageSize := range []int{1, 2, 1000} {
				query := url.Values{"prefix": {prefix}, "delimiter": {delimiter}, "max-keys": {strconv.Itoa(pageSize)}}
				require.Equal(t, listExpectedKeys(keys, prefix, delimiter, ""), f.plain.listAllPages(query), query)
			}
		}
	}
	for _, key := range keys {
		f.plain.mustSend("DELETE", key, "")
	}
	f.plain.requireKeys("")
	f.plain.mustSend("DELETE", "", "")
}

func testSymlinkIsAnObjectThatContainsItsTarget(t *testing.T, f fixture) {
	const key, target = "latest.rclonelink", "../chk_1"
	c, source := f.plain, t.TempDir()
	require.NoError(t, os.Symlink(target, source+"/latest"))
	f.cli.MustRun("put", source, "/"+c.bucket)
	c.requireContent(key, target)
	require.Equal(t, computeETag(target), c.mustSend("HEAD", key, "").header.Get("ETag"))
	require.Equal(t, computeETag(target), c.listPage("").Contents[0].ETag)
	require.Equal(t, "chk", c.mustSend("GET", key, "", "Range", "bytes=3-5").body)
	c.mustSend("PUT", "copy", "", "X-Amz-Copy-Source", c.bucket+"/"+key)
	c.requireContent("copy", target)

	c.send("PUT", key, "other", "If-None-Match", "*").requireError(412, "PreconditionFailed")
	c.send("DELETE", key, "", "If-Match", computeETag("other")).requireError(412, "PreconditionFailed")
	c.requireContent(key, target)
	c.mustSend("DELETE", key, "", "If-Match", computeETag(target))
	c.requireKeys("", "copy")
}

func testKeysThroughASymlinkAreNotAbsent(t *testing.T, f fixture) {
	c, source := f.plain, t.TempDir()
	harness.WriteRandomFile(t, source+"/42/plots/a", 1)
	require.NoError(t, os.Symlink("42", source+"/latest"))
	f.cli.MustRun("put", source, "/"+c.bucket)
	for _, target := range []string{"?list-type=2&prefix=latest/", "?list-type=2&prefix=latest/plots/", "latest/plots/a"} {
		c.send("GET", target, "").requireError(409, "KeyPathConflict")
	}
	c.requireKeys("prefix=latest/absent/")
	c.send("GET", "latest/plots/absent", "").requireError(404, "NoSuchKey")
}
