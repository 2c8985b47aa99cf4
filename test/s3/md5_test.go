package s3

import (
	"crypto/md5"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func testMD5OfOtherFiles(t *testing.T, f fixture) {
	const content = "part"
	c, directory := f.plain, "/"+f.plain.bucket
	f.cli.Command("put", "-", directory+"/stream").WithStdin(strings.NewReader(content)).Run().RequireExitCode(0)
	require.Equal(t, computeETag(content), c.mustSend("HEAD", "stream", "").header.Get("ETag"))

	longContent := strings.Repeat("x", 200<<20+1) // its upload may give up the MD5
	options := client.PutStreamOptions{Options: client.PutOptions{Replicas: 1}}
	_, err := f.client.PutStream(t.Context(), strings.NewReader(longContent), directory+"/long", options)
	require.NoError(t, err)
	if header, sum := c.mustSend("HEAD", "long", "").header, md5.Sum([]byte(longContent)); header.Get("ETag") != computeETag(longContent) {
		require.Equal(t, base64.StdEncoding.EncodeToString(sum[:]), header.Get("X-Amz-Meta-Md5chksum"))
	}

	_, err = f.client.PutStream(t.Context(), strings.NewReader(content), directory+"/earlier", client.PutStreamOptions{SkipMD5: true})
	require.NoError(t, err)
	earlierETag := c.listPage("").Contents[0].ETag
	require.Regexp(t, `^"[0-9a-f]{32}-1"$`, earlierETag, "clients must not take the ETag for an MD5")
	_, target := c.createUpload("multipart")
	c.mustSend("PUT", target+"&partNumber=1", content)
	c.completeUpload(target, "<Part><PartNumber>1</PartNumber><ETag>"+computeETag(content)+"</ETag></Part>").requireSuccess()
	multipartHeader := c.mustSend("GET", "multipart", "").header
	multipartETag := multipartHeader.Get("ETag")
	require.Empty(t, multipartHeader.Get("X-Amz-Meta-Md5chksum"), "a download waits for no MD5")

	require.Empty(t, c.mustSend("HEAD", "earlier", "", "User-Agent", "aws-sdk-cpp/1.11").header.Get("X-Amz-Meta-Md5chksum"), "pyarrow waits for no MD5")

	header, sum := c.mustSend("HEAD", "earlier", "").header, md5.Sum([]byte(content))
	require.Equal(t, base64.StdEncoding.EncodeToString(sum[:]), header.Get("X-Amz-Meta-Md5chksum"))
	require.Equal(t, earlierETag, header.Get("ETag"))
	require.Equal(t, earlierETag, c.listPage("").Contents[0].ETag)
	require.Equal(t, earlierETag, c.mustSend("GET", "earlier", "", "If-Match", earlierETag).header.Get("ETag"))
	header = c.mustSend("HEAD", "multipart", "").header
	require.Equal(t, multipartETag, header.Get("ETag"))
	require.Equal(t, base64.StdEncoding.EncodeToString(sum[:]), header.Get("X-Amz-Meta-Md5chksum"))
}

// s3fs appends by saving a longer content with the headers that it has read.
func testStaleMD5IsDropped(t *testing.T, f fixture) {
	const md5Header = "X-Amz-Meta-Md5chksum"
	c, sum := f.plain, md5.Sum([]byte("first"))
	stated := base64.StdEncoding.EncodeToString(sum[:])
	saveInParts := func(content string) {
		_, target := c.createUpload("log", "X-Amz-Checksum-Algorithm", "CRC32", md5Header, stated)
		c.mustSend("PUT", target+"&partNumber=1", content)
		c.completeUpload(target, formatPart(1, content)).requireSuccess()
	}
	for _, save := range []func(content string){saveInParts, func(content string) { c.mustSend("PUT", "log", content, md5Header, stated) }} {
		for range 2 {
			save("first")
			require.Equal(t, stated, c.mustSend("HEAD", "log", "").header.Get(md5Header))
		}
		for _, content := range []string{"first, second", "FIRST"} {
			save("first")
			c.mustSend("HEAD", "log", "")
			save(content)
			changedSum := md5.Sum([]byte(content))
			if header := c.mustSend("HEAD", "log", "").header; header.Get("ETag") == computeETag(content) {
				require.Empty(t, header.Get(md5Header))
			} else {
				require.Equal(t, base64.StdEncoding.EncodeToString(changedSum[:]), header.Get(md5Header))
			}
		}
	}
}

func testMD5ForAUserWhoMayNotStoreIt(t *testing.T, f fixture) {
	const content = "content"
	root, sum := "/"+f.plain.bucket, md5.Sum([]byte(content))
	_, err := f.client.PutStream(t.Context(), strings.NewReader(content), root+"/data", client.PutStreamOptions{SkipMD5: true})
	require.NoError(t, err)
	f.cli.MustRun("chmod", "-R", "a+rX", root)
	reader := f.cli.LogInNewUser("md5-reader")
	skipping := newBucketClient(t, reader.StartGateway("--skip-md5"), f.plain.bucket)
	require.Empty(t, skipping.mustSend("HEAD", "data", "").header.Get("X-Amz-Meta-Md5chksum"))

	c := newBucketClient(t, reader.StartGateway(), f.plain.bucket)
	for range 2 {
		header := c.mustSend("HEAD", "data", "").header
		require.Equal(t, base64.StdEncoding.EncodeToString(sum[:]), header.Get("X-Amz-Meta-Md5chksum"))
		require.Equal(t, c.listPage("").Contents[0].ETag, header.Get("ETag"))
		skipping.mustSend("GET", "data", "", "If-Match", header.Get("ETag"))
	}
}

// Only a read of the whole object can have stored its MD5.
func testFirstHeadReadsNoContent(t *testing.T, f fixture) {
	remotePath := "/" + f.plain.bucket + "/checkpoint"
	content := strings.NewReader(strings.Repeat("x", 9<<20))
	_, err := f.client.PutStream(t.Context(), content, remotePath, client.PutStreamOptions{SkipMD5: true})
	require.NoError(t, err)
	f.plain.mustSend("HEAD", "checkpoint", "")
	entry, err := f.client.Stat(t.Context(), remotePath)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, entry.Checksums.MD5 == "", "the first HEAD of an object without an MD5 waits for a read of all of it")
}
