package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

type uploadingCluster struct {
	fakeCluster
	upload client.Upload
}

func (c uploadingCluster) ListUploads(context.Context, string) ([]client.Upload, error) {
	return []client.Upload{c.upload}, nil
}

func renderWithUpload(upload client.Upload, url string) string {
	response := httptest.NewRecorder()
	newPageHandler(uploadingCluster{upload: upload}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, url, nil))
	return response.Body.String()
}

func TestReservationOfAStreamIsNotShownAsItsTotal(t *testing.T) {
	body := renderWithUpload(client.Upload{Root: "/stream", SentBytes: 5, DoneBytes: 5, RemainingBytes: 2}, "/")
	require.Contains(t, body, ">5 B")
	require.NotContains(t, body, "<p>of ")
}

func TestLinkOfAnArrivingFileNamesItsUpload(t *testing.T) {
	upload := client.Upload{Root: "/file", Owner: "alice", State: exnode.UploadActive}
	require.Contains(t, renderWithUpload(upload, "/files?path=/file"), "upload by alice: active")
	require.NotContains(t, renderWithUpload(upload, "/files?path=/other"), "alice")
}

func TestFindBelowAFileFails(t *testing.T) {
	require.Contains(t, fakeCluster{paths: []string{"/file"}}.getPage(t, "files?find=/file/x", http.StatusNotFound), "is not a directory")
}
