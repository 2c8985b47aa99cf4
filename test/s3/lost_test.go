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
	c.mustSend("PUT", "undated", "content")
	c.mustSend("PUT", "with-time", "content", "X-Amz-Meta-Mtime", "1000.5")

	cluster.Kill(cluster.SelectNodes(func(node localcluster.Node) bool { return strings.HasPrefix(node.Name, "depot") })...)
	harness.WaitUntil(t, "the listing shows the loss", func() bool { return c.listPage("").Contents[0].ETag == zeroETag })
	harness.WaitUntil(t, "a HEAD shows the loss", func() bool {
		header := c.mustSend("HEAD", "plot", "").header
		return header.Get("ETag") == zeroETag && header.Get("X-Amz-Meta-Mtime") == fmt.Sprintf("%d.000000000", int64(modTime)-1)
	})
	for key, isExpected := range map[string]func(float64) bool{
		"undated":   func(seconds float64) bool { return seconds > modTime-2 },
		"with-time": func(seconds float64) bool { return seconds == 999 },
	} {
		harness.WaitUntil(t, "a HEAD shows the masked time of "+key, func() bool {
			header := c.mustSend("HEAD", key, "").header
			seconds, _ := strconv.ParseFloat(header.Get("X-Amz-Meta-Mtime"), 64)
			return header.Get("ETag") == zeroETag && isExpected(seconds)
		})
	}
}
