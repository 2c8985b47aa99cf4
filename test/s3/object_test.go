package s3

import (
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func testSizes(t *testing.T, f fixture) {
	for _, size := range []int{0, 1, 1<<20 - 1, 1 << 20, 1<<20 + 1, 8<<20 - 1, 8 << 20, 8<<20 + 1} {
		key, content := fmt.Sprintf("%d.bin", size), generateContent(size)
		require.Equal(t, computeETag(content), f.plain.mustSend("PUT", key, content).header.Get("ETag"))
		f.secure.requireContent(key, content)
		require.True(t, content == f.cli.MustRun("cat", "/sizes/"+key).Stdout)
		require.Equal(t, size, f.plain.listPage("prefix=" + key).Contents[0].Size)
	}
	const extentBoundary, largestSize = 4 << 20, 8<<20 + 1
	key, content := fmt.Sprintf("%d.bin", largestSize), generateContent(largestSize)
	f.plain.mustSend("PUT", key, content)
	byteRange := fmt.Sprintf("bytes=%d-", extentBoundary+1)
	require.True(t, content[extentBoundary+1:] == f.plain.mustSend("GET", key, "", "Range", byteRange).body)
	require.True(t, content == f.plain.mustSend("GET", key, "", "Range", byteRange, "If-Range", `"other"`).body)

	before := f.plain.listPage("")
	f.cli.MustRun("augment", "/sizes", "--replicas", "4")
	f.cli.MustRun("trim", "/sizes")
	require.Equal(t, before, f.plain.listPage(""))
}

// putChunked sends content as current AWS clients do over HTTPS: aws-chunked, with a checksum trailer.
func (c bucketClient) putChunked(target, content, checksum string) response {
	body := fmt.Sprintf("1\r\n%s\r\n%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", content[:1], len(content)-1, content[1:], checksum)
	return c.send("PUT", target, body, payloadHashHeader, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding", "aws-chunked",
		"X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length", fmt.Sprint(len(content)))
}

func testChecksums(t *testing.T, f fixture) {
	f.secure.putChunked("existing", "original", computeCRC32("original")).requireSuccess()
	header := f.plain.mustSend("HEAD", "existing", "", "X-Amz-Checksum-Mode", "ENABLED").header
	require.Equal(t, computeCRC32("original"), header.Get("X-Amz-Checksum-Crc32"))
	require.Empty(t, header.Get("Content-Encoding"))
	partial := f.plain.mustSend("GET", "existing", "", "X-Amz-Checksum-Mode", "ENABLED", "Range", "bytes=1-2")
	require.Empty(t, partial.header.Get("X-Amz-Checksum-Crc32"))

	for _, content := range []string{"short", generateContent(9 << 20)} {
		for _, key := range []string{"existing", "new"} {
			f.secure.putChunked(key, content, computeCRC32("other")).requireError(400, "BadDigest")
			f.plain.send("PUT", key, content, "X-Amz-Checksum-Crc32", computeCRC32("other")).requireError(400, "BadDigest")
			f.plain.send("PUT", key, content, "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==").requireError(400, "BadDigest")
			f.plain.send("PUT", key, content, payloadHashHeader, fmt.Sprintf("%064d", 0)).requireError(400, "XAmzContentSHA256Mismatch")
		}
	}
	f.plain.requireKeys("", "existing")
	f.plain.requireContent("existing", "original")
}

func testCommandLineFiles(t *testing.T, f fixture) {
	source := t.TempDir()
	content := harness.WriteRandomFile(t, source+"/plots/1", 1000)
	require.NoError(t, os.Symlink("1", source+"/plots/latest"))
	f.cli.MustRun("put", source, "/command-line-files", "--extent-size", "256")
	f.plain.requireKeys("", "plots/1", "plots/latest.rclonelink")
	f.plain.requireContent("plots/1", string(content))
	f.plain.send("GET", "plots/latest", "").requireError(404, "NoSuchKey")

	etag := f.plain.listPage("").Contents[0].ETag
	require.Equal(t, computeETag(string(content)), etag)
	f.cli.MustRun("augment", "/command-line-files")
	require.Equal(t, etag, f.secure.mustSend("HEAD", "plots/1", "").header.Get("ETag"))
	require.NoError(t, os.WriteFile(source+"/plots/1", make([]byte, 1000), 0o644))
	f.cli.MustRun("put", source, "/command-line-files")
	f.plain.send("GET", "plots/1", "", "If-Match", etag).requireError(412, "PreconditionFailed")
}

func testConditionalReads(t *testing.T, f fixture) {
	const content = "0123456789"
	f.plain.mustSend("PUT", "key", content)
	etag, modified := computeETag(content), f.plain.mustSend("HEAD", "key", "").header.Get("Last-Modified")
	earlier := time.Now().Add(-24 * time.Hour).UTC().Format(http.TimeFormat)
	for _, test := range []struct {
		headers            []string
		status             int
		body, contentRange string
	}{
		{[]string{"Range", "bytes=2-4"}, 206, "234", "bytes 2-4/10"},
		{[]string{"Range", "bytes=-3"}, 206, "789", "bytes 7-9/10"},
		{[]string{"Range", "bytes=8-99", "If-Range", etag}, 206, "89", "bytes 8-9/10"},
		{[]string{"Range", "bytes=8-", "If-Range", `"other"`}, 200, content, ""},
		{[]string{"Range", "bytes=10-"}, 416, "", ""},
		{[]string{"If-Match", `"other", ` + etag, "If-Unmodified-Since", earlier}, 200, content, ""},
		{[]string{"If-Match", `"other"`}, 412, "", ""},
		{[]string{"If-Unmodified-Since", earlier}, 412, "", ""},
		{[]string{"If-Unmodified-Since", modified}, 200, content, ""},
		{[]string{"If-None-Match", etag, "If-Modified-Since", earlier}, 304, "", ""},
		{[]string{"If-Modified-Since", modified}, 304, "", ""},
		{[]string{"If-Modified-Since", earlier}, 200, content, ""},
	} {
		actual := f.plain.send("GET", "key", "", test.headers...)
		require.Equal(t, test.status, actual.status, test.headers)
		require.Equal(t, test.status, f.plain.send("HEAD", "key", "", test.headers...).status, test.headers)
		require.Equal(t, test.contentRange, actual.header.Get("Content-Range"), test.headers)
		if test.status < 400 {
			require.Equal(t, test.body, actual.body, test.headers)
		}
	}
}

func testConditionalWrites(t *testing.T, f fixture) {
	f.plain.send("PUT", "key", "", "If-Match", "*").requireError(404, "NoSuchKey")
	condition := []string{"If-None-Match", "*"}
	for round := range 3 {
		var writers sync.WaitGroup
		var successCount atomic.Int32
		for index, writer := range []bucketClient{f.plain, f.secure, f.plain, f.secure} {
			writers.Go(func() {
				if result := writer.send("PUT", "key", fmt.Sprint(round, index), condition...); result.status == 200 {
					successCount.Add(1)
				} else {
					result.requireError(412, "PreconditionFailed")
				}
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, successCount.Load())
		condition = []string{"If-Match", f.plain.mustSend("HEAD", "key", "").header.Get("ETag")}
	}
	f.plain.send("DELETE", "key", "", "If-Match", `"other"`).requireError(412, "PreconditionFailed")
	f.plain.mustSend("DELETE", "key", "", condition...)
	f.plain.requireKeys("")
}

func testCopy(t *testing.T, f fixture) {
	for _, content := range []string{"", generateContent(2 << 20)} {
		requireObject := func(key, contentType, step string) {
			f.secure.requireContent(key, content)
			header := f.secure.mustSend("HEAD", key, "").header
			require.Equal(t, []string{computeETag(content), contentType, step}, []string{header.Get("ETag"), header.Get("Content-Type"), header.Get("X-Amz-Meta-Step")})
		}
		source := escapeKey("a b+c")
		f.plain.mustSend("PUT", source, content, "Content-Type", "image/fits", "X-Amz-Meta-Step", "1  é")
		f.plain.mustSend("PUT", "copy", "", "X-Amz-Copy-Source", "copy/"+source)
		f.plain.mustSend("PUT", source, "", "X-Amz-Copy-Source", "/copy/"+source, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Step", "2")
		requireObject(source, "application/octet-stream", "2")
		f.secure.mustSend("DELETE", source, "")
		requireObject("copy", "image/fits", "1  é")
		requireObject("copy?response-content-type=text%2Fplain", "text/plain", "1  é")
	}
	f.plain.send("PUT", "other", "", "X-Amz-Copy-Source", "copy/absent").requireError(404, "NoSuchKey")
	f.plain.send("PUT", "other", "", "X-Amz-Copy-Source", "copy/copy", "X-Amz-Copy-Source-If-None-Match", "*").requireError(412, "PreconditionFailed")
	f.plain.send("PUT", "copy", "", "X-Amz-Copy-Source", "copy/copy", "If-None-Match", "*").requireError(412, "PreconditionFailed")
	f.plain.send("PUT", "other/", "", "X-Amz-Copy-Source", "copy/copy").requireError(400, "InvalidArgument")
	f.plain.send("PUT", "copy/child", "", "X-Amz-Copy-Source", "copy/copy").requireError(409, "KeyPathConflict")
	f.plain.requireKeys("", "copy")
}

func testUnsupported(_ *testing.T, f fixture) {
	f.plain.mustSend("PUT", "key", "original", "X-Amz-Acl", "private")
	for _, request := range [][]string{
		{"PUT", "key?acl"}, {"PUT", "key?tagging"}, {"PUT", "key?partNumber=1"}, {"DELETE", "key?tagging"}, {"DELETE", "key?versionId=1"},
		{"POST", "key?restore"}, {"GET", "?versions"}, {"PUT", "?versioning"}, {"DELETE", "?policy"},
		{"PUT", "key", "X-Amz-Acl", "public-read"}, {"PUT", "key", "X-Amz-Server-Side-Encryption", "AES256"}, {"PUT", "key", "X-Amz-Write-Offset-Bytes", "8"},
	} {
		f.plain.send(request[0], request[1], "", request[2:]...).requireError(501, "NotImplemented")
	}
	f.plain.requireContent("key", "original")
}
