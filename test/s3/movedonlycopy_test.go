package s3

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
	"github.com/suvela/depotfs/test/harness"
)

func TestOverwriteKeepsAnOnlyCopyAfterAnS3Move(t *testing.T) {
	t.Parallel()
	user, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}).User, t.TempDir()
	c := newBucketClient(t, user.StartGateway(), "runs")
	harness.WriteRandomFile(t, source+"/control", 10)
	harness.WriteRandomFile(t, source+"/source", 10)
	user.MustRun("put", source, "/runs/42", "--remove-source")
	c.mustSend("PUT", "42/moved", "", "X-Amz-Copy-Source", "runs/42/source")
	c.mustSend("DELETE", "42/source", "")

	c.mustSend("PUT", "42/control", "new")
	c.mustSend("PUT", "42/moved", "new")

	require.Len(t, c.listAllPages(url.Values{"prefix": {"42/control"}}), 2)
	knownbug.ExpectFailure(t, len(c.listAllPages(url.Values{"prefix": {"42/moved"}})) == 2, "an overwrite sends an only copy to the trash after an S3 move")
}
