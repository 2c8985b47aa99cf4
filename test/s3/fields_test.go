package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func testResponseFields(t *testing.T, f fixture) {
	c := f.plain
	failure := c.send("GET", "absent", "").requireError(404, "NoSuchKey")
	require.Regexp(t, "<RequestId>"+failure.header.Get("X-Amz-Request-Id")+"</RequestId>", failure.body)
	require.Contains(t, c.mustSend("GET", "?list-type=2&continuation-token=", "").body, "<ContinuationToken></ContinuationToken>")
	require.NotContains(t, c.mustSend("GET", "?list-type=2", "").body, "ContinuationToken")

	c.mustSend("PUT", "source", "part")
	_, target := c.createUpload("multipart")
	copyRange := func(text string) response {
		return c.send("PUT", target+"&partNumber=1", "", "X-Amz-Copy-Source", c.bucket+"/source", "X-Amz-Copy-Source-Range", text)
	}
	copyRange("bytes=0-4").requireError(416, "InvalidRange")
	for _, malformed := range []string{"0-2", "bytes=0-", "bytes=-2", "bytes=0--1"} {
		copyRange(malformed).requireError(400, "InvalidArgument")
	}
	copyRange("bytes=0-3").requireSuccess()
	c.completeUpload(target, "<Part><PartNumber>1</PartNumber><ETag>"+computeETag("part")+"</ETag></Part>").requireSuccess()
	require.Equal(t, "1", c.mustSend("HEAD", "multipart?partNumber=1", "").header.Get("X-Amz-Mp-Parts-Count"))
}
