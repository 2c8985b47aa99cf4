package s3

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func testLastModifiedIsArrivalTime(t *testing.T, f fixture) {
	source, root, modTime := t.TempDir()+"/file", "/"+f.plain.bucket, time.Unix(1_000_000_000, 5)
	harness.WriteRandomFile(t, source, 1)
	require.NoError(t, os.Chtimes(source, modTime, modTime))
	for _, command := range [][]string{
		{"put", source, root + "/staging/file"}, {"mv", root + "/staging/file", root + "/staging/key"}, {"mv", root + "/staging", root + "/final"},
	} {
		startTime := time.Now()
		f.cli.MustRun(command...)
		entry, err := f.client.Stat(t.Context(), root+"/"+f.plain.listPage("").decodeKeys(t)[0])
		require.NoError(t, err)
		require.WithinRange(t, entry.GetArrivalTime(), startTime, time.Now(), command)
		listed := decodeBody[struct {
			LastModified time.Time `xml:"Contents>LastModified"`
		}](f.plain.mustSend("GET", "", ""))
		require.Equal(t, entry.GetArrivalTime().Unix(), listed.LastModified.Unix(), command)
	}
	date := modTime.Add(time.Hour).UTC().Format(http.TimeFormat)
	require.Equal(t, "1000000000.000000005", f.plain.mustSend("GET", "final/key", "", "If-Modified-Since", date).header.Get("X-Amz-Meta-Mtime"))
	f.plain.send("PUT", "final/key", "", "If-Unmodified-Since", date).requireError(412, "PreconditionFailed")
}
