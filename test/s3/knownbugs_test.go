package s3

import (
	"net/url"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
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

func testListingOfATreeWithASymlinkIsComplete(t *testing.T, f fixture) {
	source := t.TempDir()
	require.NoError(t, os.Symlink("chk_1", source+"/latest"))
	f.cli.MustRun("put", source, "/"+f.plain.bucket+"/run")
	knownbug.ExpectFailure(t, len(f.plain.listAllPages(url.Values{})) > 0, "an S3 copy of a tree omits its symlinks with no error")
}
