package s3

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c bucketClient) listBuckets(query string) []string {
	c.bucket = ""
	return decodeBody[struct {
		Names []string `xml:"Buckets>Bucket>Name"`
	}](c.mustSend("GET", "?"+query, "")).Names
}

func testBuckets(t *testing.T, f fixture) {
	require.Equal(t, []string{"buckets"}, f.plain.listBuckets("prefix=buck"))
	f.plain.send("PUT", "", "").requireError(409, "BucketAlreadyOwnedByYou")
	for _, key := range []string{"a/b/key", "marker/"} {
		f.plain.mustSend("PUT", key, "")
		f.plain.send("DELETE", "", "").requireError(409, "BucketNotEmpty")
		f.plain.mustSend("DELETE", key, "")
	}
	emptyTree := t.TempDir()
	require.NoError(t, os.MkdirAll(emptyTree+"/a/b", 0o755))
	f.cli.MustRun("put", emptyTree, "/buckets")
	_, target := f.plain.createUpload("key", "X-Amz-Checksum-Algorithm", "CRC32")
	f.plain.mustSend("DELETE", "", "")

	f.plain.mustSend("PUT", target+"&partNumber=1", "part") // parts are outside the bucket
	f.plain.completeUpload(target, formatPart(1, "part")).requireError(404, "NoSuchBucket")
	for _, request := range [][2]string{{"GET", ""}, {"GET", "?prefix=a%2F%2F"}, {"DELETE", ""}, {"GET", "key"}, {"PUT", "key"}, {"PUT", "marker/"}, {"DELETE", "key"}, {"POST", "key?uploads"}} {
		f.secure.send(request[0], request[1], "").requireError(404, "NoSuchBucket")
	}
	for _, size := range []int{1, 1 << 20, 1<<20 + 1} { // up to 1 MiB, only the commit checks the bucket
		f.secure.send("PUT", "key", generateContent(size)).requireError(404, "NoSuchBucket")
	}
	require.Empty(t, f.plain.listBuckets("prefix=buck"))
	for _, f.plain.bucket = range []string{".s3-multipart", "..", "a%20b"} {
		f.plain.send("GET", "", "").requireError(400, "InvalidBucketName")
		f.plain.send("PUT", "key", "").requireError(400, "InvalidBucketName")
	}
}

func testKeys(_ *testing.T, f fixture) {
	for _, key := range []string{"/a", "a//b", "a//", ".", "a/./b", "../escaped", "a\x00b", strings.Repeat("n", 256), strings.Repeat("n/", 2048)} {
		f.plain.send("PUT", escapeKey(key), "").requireError(400, "InvalidArgument")
	}
	f.plain.send("PUT", "marker/", "content").requireError(400, "InvalidArgument")
	keys := []string{"\x01\n", " a+b%20&<>?#;=", "...", "directory/file", "é/☃", "\xff"}
	for _, key := range keys {
		f.plain.mustSend("PUT", escapeKey(key), key)
		f.plain.requireContent(escapeKey(key), key)
	}
	for _, key := range []string{"directory", "directory/file/", "directory/file/child"} {
		f.plain.send("PUT", key, "").requireError(409, "KeyPathConflict")
		f.plain.send("GET", key, "").requireError(404, "NoSuchKey")
		f.plain.mustSend("DELETE", key, "")
	}
	f.plain.requireKeys("", keys...)
	f.plain.send("GET", "", "").requireError(400, "InvalidArgument") // not every key is valid in XML
}

func testDirectories(t *testing.T, f fixture) {
	for _, key := range []string{"implicit/a/b", "kept/a/b", "kept/", "unmarked/", "unmarked/a"} {
		f.plain.mustSend("PUT", key, "", "X-Amz-Meta-Key", key)
	}
	require.Equal(t, "kept/", f.plain.mustSend("GET", "kept/", "").header.Get("X-Amz-Meta-Key"))
	f.plain.send("GET", "implicit/", "").requireError(404, "NoSuchKey")

	var objects strings.Builder
	for _, key := range []string{"implicit/a/b", "kept/a/b", "unmarked/", "absent", "a//b"} {
		fmt.Fprintf(&objects, "<Object><Key>%s</Key></Object>", key)
	}
	result := decodeBody[struct {
		Deleted []string `xml:"Deleted>Key"`
		Failed  []string `xml:"Error>Key"`
	}](f.plain.mustSend("POST", "?delete", "<Delete>"+objects.String()+"</Delete>"))
	require.Len(t, result.Deleted, 4)
	require.Equal(t, []string{"a//b"}, result.Failed)
	f.plain.requireKeys("", "kept/", "unmarked/a")
	f.plain.requireKeys("delimiter=/&prefix=kept/", "kept/")

	f.plain.mustSend("DELETE", "unmarked/a", "")
	f.plain.requireKeys("delimiter=/", "kept/")
	f.plain.mustSend("DELETE", "kept/", "")
	require.Empty(t, f.cli.MustRun("ls", "/directories").Stdout)
}

// listExpectedKeys is the definition of an S3 listing, on sorted keys.
func listExpectedKeys(keys []string, prefix, delimiter, startAfter string) (expected []string) {
	for _, key := range keys {
		suffix, hasPrefix := strings.CutPrefix(key, prefix)
		if group, _, found := strings.Cut(suffix, delimiter); found && delimiter != "" {
			key = prefix + group + delimiter
		}
		if hasPrefix && key > startAfter {
			expected = append(expected, key)
		}
	}
	return slices.Compact(expected)
}

// listAllPages follows a listing of either version to its end.
func (c bucketClient) listAllPages(query url.Values) (keys []string) {
	for {
		page := c.listPage(query.Encode())
		keys = append(keys, slices.Sorted(slices.Values(page.decodeKeys(c.t)))...)
		if !page.IsTruncated {
			return keys
		}
		require.Equal(c.t, query.Get("max-keys"), fmt.Sprint(len(page.decodeKeys(c.t))), "a truncated page must be full")
		require.Less(c.t, len(keys), 100, "the listing does not end")
		if query.Has("list-type") {
			query.Set("continuation-token", page.NextContinuationToken)
		} else {
			query.Set("marker", unescapeKey(c.t, page.NextMarker))
		}
	}
}

func testListing(t *testing.T, f fixture) {
	keys := []string{"a!", "a.b/", "a.b/a", "a/", "a/a", "a/a.b", "a/a0/b", "a/b/", "a/b/a/b", "a/b0", "a0", "ab/", "ab/a/a", "b", "b a+b", "b.a/b.a", "ba/b/", "é/a"}
	require.True(t, slices.IsSorted(keys))
	random := rand.New(rand.NewPCG(25, 0))
	for _, index := range random.Perm(len(keys)) {
		f.plain.mustSend("PUT", escapeKey(keys[index]), "")
	}
	chooseValue := func(values ...string) string { return values[random.IntN(len(values))] }
	generateBound := func() string {
		key := chooseValue(keys...)
		return chooseValue("", key[:random.IntN(len(key)+1)]+chooseValue("", "", "", "", "/", ".", "\x00", "\xff"))
	}
	for range 400 {
		prefix, delimiter, startAfter := generateBound(), chooseValue("", "/", "/", ".", "b", "/a"), generateBound()
		query := url.Values{"prefix": {prefix}, "delimiter": {delimiter}, "max-keys": {chooseValue("1", "1", "3", "1000")}}
		query.Set(chooseValue("marker", "start-after"), startAfter)
		if query.Has("start-after") {
			query.Set("list-type", "2")
		}
		description := query.Encode()
		require.Equal(t, listExpectedKeys(keys, prefix, delimiter, startAfter), f.plain.listAllPages(query), description)
	}
	require.Equal(t, listing{}, f.plain.listPage("max-keys=0"))
}
