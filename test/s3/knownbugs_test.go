package s3

import (
	"net/url"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func testListingOfATreeWithASymlinkIsComplete(t *testing.T, f fixture) {
	source := t.TempDir()
	require.NoError(t, os.Symlink("chk_1", source+"/latest"))
	f.cli.MustRun("put", source, "/"+f.plain.bucket+"/run")
	knownbug.ExpectFailure(t, len(f.plain.listAllPages(url.Values{})) > 0, "an S3 copy of a tree omits its symlinks with no error")
}
