package upload

import (
	"sync/atomic"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// progressCounter holds the progress that heartbeats report. It takes no lock, so that a blocked OnProgress cannot delay a heartbeat.
type progressCounter struct {
	doneBytes, totalBytes, storedBytes atomic.Int64
}

// encodeProgress returns nil until the upload has found or stored a byte.
func (c *progressCounter) encodeProgress() *pb.UploadProgress {
	progress := &pb.UploadProgress{DoneBytes: c.doneBytes.Load(), TotalBytes: c.totalBytes.Load(), StoredBytes: c.storedBytes.Load()}
	if progress.GetDoneBytes() == 0 && progress.GetTotalBytes() == 0 {
		return nil
	}
	return progress
}
