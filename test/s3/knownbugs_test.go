package s3

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

// The requests are those of a program's own move with equal source and destination. "rclone move"
// between two remotes of one gateway finds the destination up to date, and sends only the deletion.
func testMoveOfOtherClientsKeepsObject(t *testing.T, f fixture) {
	c := f.plain
	c.mustSend("PUT", "key", "content")
	c.mustSend("PUT", "key", "", "X-Amz-Copy-Source", c.bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Step", "1")
	c.mustSend("DELETE", "key", "")
	knownbug.ExpectFailure(t, slices.Contains(c.listAllPages(url.Values{}), "key"), "a move onto the same key by another client deletes the object")
}

func testPagedListingShowsUploadThatBeginsDuringIt(t *testing.T, f fixture) {
	c, source := f.plain, t.TempDir()
	c.mustSend("PUT", "run/a", "")
	c.mustSend("PUT", "run/b", "")
	token := c.listPage("list-type=2&max-keys=1").NextContinuationToken
	harness.WriteRandomFile(t, source+"/c", 1)
	f.cli.MustRun("put", "--partial", source, "/"+c.bucket+"/run")
	keys := c.listAllPages(url.Values{"list-type": {"2"}, "continuation-token": {token}})
	require.Subset(t, keys, []string{"run/b", "run/c"})
	hasMarker := slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, "UNFINISHED") })
	knownbug.ExpectFailure(t, hasMarker, "a paged listing has files of an unfinished upload and no marker")
}
