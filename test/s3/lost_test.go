package s3

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestLostFileLooksLikeNoCopyOfItsSource(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1})
	c, zeroETag := newBucketClient(t, cluster.StartGateway(), "run"), `"`+strings.Repeat("0", 32)+`"`
	cluster.Command("put", "-", "/run/plot").WithStdin(strings.NewReader("content")).Run().RequireExitCode(0)
	require.Equal(t, computeETag("content"), c.listPage("").Contents[0].ETag)
	modTime, err := strconv.ParseFloat(c.mustSend("HEAD", "plot", "").header.Get("X-Amz-Meta-Mtime"), 64)
	require.NoError(t, err)

	cluster.Kill(cluster.SelectNodes(func(node localcluster.Node) bool { return strings.HasPrefix(node.Name, "depot") })...)
	harness.WaitUntil(t, "the listing shows the loss", func() bool { return c.listPage("").Contents[0].ETag == zeroETag })
	harness.WaitUntil(t, "a HEAD shows the loss", func() bool {
		header := c.mustSend("HEAD", "plot", "").header
		return header.Get("ETag") == zeroETag && header.Get("X-Amz-Meta-Mtime") == fmt.Sprintf("%d.000000000", int64(modTime)-1)
	})
}
