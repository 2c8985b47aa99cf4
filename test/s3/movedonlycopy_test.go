package s3

import (
	"net/url"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestOverwriteKeepsAnOnlyCopyAfterAnS3Move(t *testing.T) {
	t.Parallel()
	user, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}).User, t.TempDir()
	c := newBucketClient(t, user.StartGateway(), "runs")
	for _, name := range []string{"control", "source", "parts-source", "checkpoint"} {
		require.NoError(t, os.WriteFile(source+"/"+name, []byte("only copy"), 0o644))
	}
	user.MustRun("put", source, "/runs/42", "--remove-source")
	moveObject := func(from, to string) {
		c.mustSend("PUT", "42/"+to, "", "X-Amz-Copy-Source", "runs/42/"+from)
		c.mustSend("DELETE", "42/"+from, "")
	}
	moveObject("source", "moved-once")
	moveObject("moved-once", "moved")
	c.mustSend("PUT", "42/moved", "", "X-Amz-Copy-Source", "runs/42/moved", "X-Amz-Metadata-Directive", "REPLACE",
		"Content-Type", "text/plain")
	_, target := c.createUpload("42/multipart")
	c.mustSend("PUT", target+"&partNumber=1", "", "X-Amz-Copy-Source", "runs/42/parts-source")
	c.completeUpload(target, "<Part><PartNumber>1</PartNumber><ETag>"+computeETag("only copy")+"</ETag></Part>").requireSuccess()
	c.mustSend("DELETE", "42/parts-source", "")
	c.mustSend("PUT", "42/temporary", "", "X-Amz-Copy-Source", "runs/42/checkpoint")
	moveObject("temporary", "latest") // its original stays

	partial := newBucketClient(t, user.StartGateway("--partial"), "runs") // it lists kept versions
	for name, expectedCount := range map[string]int{"control": 1, "moved": 1, "multipart": 1, "latest": 0} {
		c.mustSend("PUT", "42/"+name, "new")
		c.mustSend("PUT", "42/"+name, "newer")
		require.Len(t, partial.listAllPages(url.Values{"prefix": {"42/." + name + ".~"}}), expectedCount, name)
	}
}

func TestKeptVersionsDifferFromNumberedBackups(t *testing.T) {
	t.Parallel()
	user, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}).User, t.TempDir()
	c := newBucketClient(t, user.StartGateway(), "runs")
	partial := newBucketClient(t, user.StartGateway("--partial"), "runs")
	c.mustSend("PUT", "", "")
	for _, name := range []string{"a", "b"} {
		require.NoError(t, os.WriteFile(source+"/"+name, []byte("only copy"), 0o644))
	}
	user.MustRun("put", source, "/runs/42", "--remove-source")
	for _, key := range []string{"42/a", "42/b", "42/.profile.~12~"} {
		c.mustSend("PUT", key, "new")
	}
	keptKeys := partial.listPage("prefix=42/.").decodeKeys(t)[:2]
	user.MustRun("mv", "/runs/"+keptKeys[1], "/runs/42/.renamed.~13~")
	c.requireKeys("", "42/.profile.~12~", "42/.renamed.~13~", "42/a", "42/b")

	for _, key := range []string{"42/a", "42/b", "42/.renamed.~13~", "42/.profile.~12~"} {
		c.send("DELETE", "", "").requireErrorCode("BucketNotEmpty")
		c.mustSend("DELETE", key, "")
	}
	partial.requireKeys("", keptKeys[0])
	partial.send("DELETE", "", "").requireErrorCode("BucketNotEmpty")
	c.mustSend("DELETE", "", "")
	user.MustRun("trash", "restore", "/runs/"+keptKeys[0])
}
