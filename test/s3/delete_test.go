package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func testConditionalDeletes(t *testing.T, f fixture) {
	const past = "Sat, 01 Jan 2000 00:00:00 GMT"
	c := f.plain
	deleteInBatch := func(conditions string) response {
		return c.send("POST", "?delete", "<Delete><Object><Key>key</Key>"+conditions+"</Object></Delete>")
	}
	c.mustSend("PUT", "key", "content")
	for _, conditions := range []string{
		"<Size>8</Size>", "<Size>0</Size>", `<ETag>"0"</ETag>`, "<ETag>" + computeETag("content") + "</ETag><Size>8</Size>",
		"<LastModifiedTime>" + past + "</LastModifiedTime>", "<LastModifiedTime>2000-01-01T00:00:00Z</LastModifiedTime>",
	} {
		require.Contains(t, deleteInBatch(conditions).body, "<Code>PreconditionFailed</Code>", conditions)
	}
	deleteInBatch("<Size>large</Size>").requireError(400, "InvalidArgument")
	deleteInBatch("<LastModifiedTime>yesterday</LastModifiedTime>").requireError(400, "InvalidArgument")
	deleteInBatch("<Color>red</Color>").requireError(400, "MalformedXML")
	for name, value := range map[string]string{"X-Amz-If-Match-Size": "8", "X-Amz-If-Match-Last-Modified-Time": past, "If-Unmodified-Since": past} {
		c.send("DELETE", "key", "", name, value).requireError(412, "PreconditionFailed")
	}
	c.send("PUT", "key", "other", "If-Unmodified-Since", past).requireError(412, "PreconditionFailed")
	c.requireContent("key", "content")

	modTime, err := http.ParseTime(c.mustSend("HEAD", "key", "").header.Get("Last-Modified"))
	require.NoError(t, err)
	for range 2 { // a retry finds the key absent
		require.Contains(t, deleteInBatch("<Size>7</Size><LastModifiedTime>"+modTime.Format(time.RFC3339)+"</LastModifiedTime>").body, "<Deleted>")
		c.requireKeys("")
	}
}
