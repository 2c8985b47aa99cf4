package dashboard

import (
	"cmp"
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
	TotalBytes int64
	Rate       int64 // bytes per second; valid if HasRate
	HasRate    bool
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
		summary := uploadSummary{Upload: upload, TotalBytes: upload.SentBytes + upload.RemainingBytes}
		if summary.HasRate = upload.State == exnode.UploadActive && len(samples) > 0 && upload.Age > samples[0].Age; summary.HasRate {
			summary.Rate = int64(float64(upload.SentBytes-samples[0].SentBytes) / (upload.Age - samples[0].Age).Seconds())
		}
		t.samples[upload.ID], list.Summaries = append(samples, upload), append(list.Summaries, summary)
	}
	return list
}
