package dashboard

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

func (c fakeCluster) ListUploads(context.Context, string) (uploads []client.Upload, err error) {
	for _, path := range c.paths {
		uploads = append(uploads, client.Upload{Root: path, Site: exnode.Site(path), State: exnode.UploadActive, SentBytes: 1})
	}
	return uploads, c.err
}

func TestUploadRateCoversTheRecentWindow(t *testing.T) {
	var tracker uploadTracker
	var rates []int64
	for index, sentBytes := range []int64{900, 1200, 1200, 1200} {
		upload := client.Upload{State: exnode.UploadActive, SentBytes: sentBytes, Age: time.Duration(index) * 15 * time.Second}
		rates = append(rates, tracker.recordUploads([]client.Upload{upload}).Summaries[0].Rate)
	}
	require.Equal(t, []int64{0, 20, 10, 0}, rates)
}
