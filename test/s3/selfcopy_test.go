package s3

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func testCopyOntoItself(_ *testing.T, f fixture) {
	c, source := f.plain, f.plain.bucket+"/key"
	c.mustSend("PUT", "key", "content", "X-Amz-Meta-Step", "1")
	c.send("PUT", "key", "", "X-Amz-Copy-Source", source).requireError(400, "InvalidRequest")
	for _, directive := range []string{"COPY", "REPLACE"} {
		c.send("PUT", "key", "", "X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", directive).requireError(400, "InvalidRequest")
	}
	c.mustSend("PUT", "key", "", "X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Step", "1")
	c.mustSend("PUT", "key", "", "X-Amz-Copy-Source", source, "X-Amz-Checksum-Algorithm", "SHA256")

	copyInParts := func(byteRange, content, step string) response {
		_, target := c.createUpload("key", "X-Amz-Checksum-Algorithm", "CRC32", "Content-Type", "application/octet-stream", "X-Amz-Meta-Step", step)
		c.mustSend("PUT", target+"&partNumber=1", "", "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-Range", byteRange)
		return c.completeUpload(target, formatPart(1, content))
	}
	copyInParts("bytes=0-6", "content", "1").requireErrorCode("InvalidRequest")
	copyInParts("bytes=0-6", "content", "2").requireSuccess()
	copyInParts("bytes=0-3", "cont", "2").requireSuccess()
	c.requireContent("key", "cont")
}

// The requests are those of "aws s3 mv --metadata" and "s5cmd mv --metadata" with equal source and destination.
func testMoveOntoItselfWithMetadataKeepsObject(t *testing.T, f fixture) {
	c, source := f.plain, f.plain.bucket+"/key"
	saveAndCopy := func() {
		c.mustSend("PUT", "key", "content")
		c.mustSend("PUT", "key", "", "X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Step", "1")
	}
	saveAndCopy()
	c.send("DELETE", "key", "").requireError(400, "InvalidRequest")
	saveAndCopy()
	c.send("POST", "?delete", "<Delete><Object><Key>key</Key></Object></Delete>").requireError(400, "InvalidRequest")
	c.requireContent("key", "content")

	for _, earlierRequest := range [][2]string{{"DELETE", "key"}, {"HEAD", "key"}, {"GET", "?list-type=2"}} {
		saveAndCopy()
		c.send(earlierRequest[0], earlierRequest[1], "")
		c.mustSend("DELETE", "key", "")
		require.Empty(t, c.listAllPages(url.Values{}), earlierRequest)
	}
}

// The requests are those of s3fs for a large object that is opened for appending, and closed.
func testEmptyAppend(_ *testing.T, f fixture) {
	c := f.plain
	c.mustSend("PUT", "key", "content")
	_, target := c.createUpload("key", "X-Amz-Checksum-Algorithm", "CRC32")
	c.mustSend("PUT", target+"&partNumber=1", "", "X-Amz-Copy-Source", c.bucket+"/key")
	c.completeUpload(target, formatPart(1, "content")).requireSuccess()
	c.send("DELETE", "key", "").requireError(400, "InvalidRequest") // it would end a move onto the same key
	c.requireContent("key", "content")
}
