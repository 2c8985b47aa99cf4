package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	// rateWindow spans several refreshes, because progress comes in whole extents.
	rateWindow     = 30 * time.Second
	maxUploadCount = 100
)

var uploadStateOrder = []exnode.UploadState{exnode.UploadActive, exnode.UploadInterrupted, exnode.UploadEnded}

type uploadSummary struct {
	client.Upload
	Rate    int64 // bytes per second; valid if HasRate
	HasRate bool
}

type uploadList struct {
	Summaries    []uploadSummary
	OmittedCount int
	Error        error
}

// uploadTracker derives rates from successive listings, because managers report only totals.
type uploadTracker struct {
	mutex   sync.Mutex
	samples map[exnode.UploadID][]client.Upload // within rateWindow, oldest first
}

// recordUploads lists the active uploads first, and within each state the newest.
func (t *uploadTracker) recordUploads(uploads []client.Upload) uploadList {
	slices.SortFunc(uploads, func(a, b client.Upload) int {
		return cmp.Or(slices.Index(uploadStateOrder, a.State)-slices.Index(uploadStateOrder, b.State), cmp.Compare(b.ID, a.ID))
	})
	list := uploadList{OmittedCount: max(0, len(uploads)-maxUploadCount)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.samples
	t.samples = map[exnode.UploadID][]client.Upload{}
	for _, upload := range uploads[:len(uploads)-list.OmittedCount] {
		samples := slices.DeleteFunc(previous[upload.ID], func(sample client.Upload) bool {
			return upload.Age-sample.Age > rateWindow || sample.SentBytes > upload.SentBytes
		})
		summary := uploadSummary{Upload: upload}
		if summary.HasRate = upload.State == exnode.UploadActive && len(samples) > 0 && upload.Age > samples[0].Age; summary.HasRate {
			summary.Rate = int64(float64(upload.SentBytes-samples[0].SentBytes) / (upload.Age - samples[0].Age).Seconds())
		}
		t.samples[upload.ID], list.Summaries = append(samples, upload), append(list.Summaries, summary)
	}
	return list
}

// checkUnsavedUpload returns an error that describes the upload whose root is the absent remotePath, if there is one.
func (h *pageHandler) checkUnsavedUpload(ctx context.Context, remotePath string) error {
	uploads, err := h.cluster.ListUploads(ctx, remotePath)
	for _, upload := range slices.Backward(uploads) {
		if upload.Root == remotePath {
			return fmt.Errorf("%w: %q appears once all of it is saved; upload by %s: %s", client.ErrNotFound, remotePath, upload.Owner, upload.State)
		}
	}
	return err
}
