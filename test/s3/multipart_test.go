package s3

import (
	"crypto/md5"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
)

// createUpload returns an upload's ID, and the target of its requests.
func (c bucketClient) createUpload(key string, headers ...string) (uploadID, target string) {
	uploadID = decodeBody[struct {
		ID string `xml:"UploadId"`
	}](c.mustSend("POST", key+"?uploads", "", headers...)).ID
	return uploadID, key + "?uploadId=" + uploadID
}

func formatPart(number int, content string) string {
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><ChecksumCRC32>%s</ChecksumCRC32></Part>", number, computeETag(content), computeCRC32(content))
}

func (c bucketClient) completeUpload(target, parts string, headers ...string) response {
	return c.send("POST", target, "<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>", headers...)
}

func (f fixture) listUploadFiles(t *testing.T, uploadID string) (entries []client.Entry) {
	for entry, err := range f.client.List(t.Context(), "/.s3-multipart", client.ListOptions{Recursive: true}) {
		require.NoError(t, err)
		if strings.Contains(entry.Path, uploadID) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func testMultipart(t *testing.T, f fixture) {
	first, last := generateContent(5<<20), "last"
	f.plain.mustSend("PUT", "source", "<"+last+">")
	uploadID, target := f.plain.createUpload("run/key", "X-Amz-Meta-Step", "7", "X-Amz-Checksum-Algorithm", "CRC32", "X-Amz-Checksum-Type", "FULL_OBJECT")
	f.plain.mustSend("PUT", target+"&partNumber=10000", "", "X-Amz-Copy-Source", "multipart/source", "X-Amz-Copy-Source-Range", "bytes=1-4")
	f.plain.mustSend("PUT", target+"&partNumber=1", "replaced")
	f.plain.mustSend("PUT", target+"&partNumber=2", "unused")
	f.secure.putChunked(target+"&partNumber=1", first, computeCRC32(first)).requireSuccess()
	f.secure.putChunked(target+"&partNumber=1", "corrupt", computeCRC32(first)).requireError(400, "BadDigest")
	f.plain.send("PUT", "other?partNumber=1&uploadId="+uploadID, "").requireError(404, "NoSuchUpload")
	f.plain.requireKeys("delimiter=/", "source")
	require.NotContains(t, f.plain.listBuckets(""), ".s3-multipart")
	for _, entry := range f.listUploadFiles(t, uploadID) {
		require.Positive(t, entry.Policy.Retention, "%s must expire if the upload is abandoned", entry.Path)
	}
	type partList struct {
		Numbers     []int `xml:"Part>PartNumber"`
		IsTruncated bool
	}
	require.Equal(t, partList{[]int{1, 2}, true}, decodeBody[partList](f.secure.mustSend("GET", target+"&max-parts=2", "")))
	require.Equal(t, partList{[]int{10000}, false}, decodeBody[partList](f.secure.mustSend("GET", target+"&part-number-marker=2", "")))

	parts := formatPart(1, first) + formatPart(10000, last)
	f.secure.completeUpload(target, "").requireError(400, "MalformedXML")
	f.secure.completeUpload(target, formatPart(1, "replaced")).requireError(400, "InvalidPart")
	f.secure.completeUpload(target, formatPart(3, last)).requireError(400, "InvalidPart")
	f.secure.completeUpload(target, formatPart(10000, last)+formatPart(1, first)).requireError(400, "InvalidPartOrder")
	f.secure.completeUpload(target, formatPart(2, "unused")+formatPart(10000, last)).requireError(400, "EntityTooSmall")
	f.secure.completeUpload(target, parts, "X-Amz-Checksum-Crc32", computeCRC32(first)).requireError(400, "BadDigest")
	f.plain.requireKeys("", "source")

	firstMD5, lastMD5 := md5.Sum([]byte(first)), md5.Sum([]byte(last))
	etag := fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstMD5[:], lastMD5[:]...)))
	for _, gateway := range []bucketClient{f.secure, f.plain} { // the second is a retry
		completed := gateway.completeUpload(target, parts, "X-Amz-Checksum-Crc32", computeCRC32(first+last)).requireSuccess()
		require.Equal(t, etag, decodeBody[struct{ ETag string }](completed).ETag)
	}
	f.plain.requireContent("run/key", first+last)
	for _, method := range []string{"HEAD", "GET"} {
		header := f.plain.mustSend(method, "run/key", "").header
		require.Equal(t, []string{etag, "7"}, []string{header.Get("ETag"), header.Get("X-Amz-Meta-Step")})
	}
	require.Equal(t, etag, f.plain.listPage("prefix=run").Contents[0].ETag)
	require.Empty(t, f.listUploadFiles(t, uploadID))
	entry, err := f.client.Stat(t.Context(), "/multipart/run/key")
	require.NoError(t, err)
	require.Zero(t, entry.Policy.Retention, "the object must not expire with its parts")
	f.cli.MustRun("verify", "/multipart")
}

func testMultipartAbort(t *testing.T, f fixture) {
	listUploads := func(query string) []string {
		return decodeBody[struct {
			IDs []string `xml:"Upload>UploadId"`
		}](f.secure.mustSend("GET", "?uploads&"+query, "")).IDs
	}
	lastID, _ := f.plain.createUpload("z")
	firstID, target := f.plain.createUpload("key")
	secondID, secondTarget := f.plain.createUpload("key")
	require.Equal(t, []string{firstID, secondID, lastID}, listUploads(""))
	require.Equal(t, []string{secondID}, listUploads("max-uploads=1&key-marker=key&upload-id-marker="+firstID))

	f.plain.mustSend("PUT", target+"&partNumber=1", "content")
	f.plain.mustSend("PUT", secondTarget+"&partNumber=1", "", "X-Amz-Checksum-Crc32", computeCRC32(""))
	f.secure.mustSend("DELETE", target, "")
	require.Empty(t, f.listUploadFiles(t, firstID))
	f.plain.send("PUT", target+"&partNumber=1", "content").requireError(404, "NoSuchUpload")
	f.plain.completeUpload(target, formatPart(1, "content")).requireError(404, "NoSuchUpload")
	f.plain.send("DELETE", "key?uploadId=..%2Fparts", "").requireError(404, "NoSuchUpload")

	f.plain.completeUpload(secondTarget, formatPart(1, "")).requireSuccess()
	f.plain.requireContent("key", "")
	require.Equal(t, []string{lastID}, listUploads(""))
}
