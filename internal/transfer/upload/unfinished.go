package upload

import (
	"fmt"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// maxInterruptionWait exceeds the silence after which the catalog takes an upload for interrupted.
	maxInterruptionWait = 15 * time.Second
	uploadPollInterval  = 250 * time.Millisecond
)

// reportUnfinished says why a root is still unfinished, if it is, although the operation has saved all that it had.
func (o *operation) reportUnfinished() error {
	idleNanos := map[uint64]int64{} // by upload
	for deadline := time.Now().Add(maxInterruptionWait); ; {
		root, err := o.reader.Stat(o.ctx, o.root, false)
		if err != nil || len(root.Tree.Unfinished) == 0 {
			return err
		}
		listed, err := o.cluster.Uploads.ListUploads(o.ctx, &pb.ListUploadsRequest{Path: []byte(o.root), IncludeMissing: true})
		if err != nil {
			return err
		}
		// A watch that was killed a moment ago still counts as active. The catalog closes its run unless it sends a heartbeat.
		isUndecided := false
		for _, upload := range listed.GetUploads() {
			isSilent := upload.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE && upload.GetIdleNanos() >= idleNanos[upload.GetId()]
			isUndecided, idleNanos[upload.GetId()] = isUndecided || isSilent && string(upload.GetRoot()) == o.root, upload.GetIdleNanos()
		}
		if isUndecided && time.Now().Before(deadline) && wait.Sleep(o.ctx, uploadPollInterval) == nil {
			continue
		}
		reason := fmt.Sprintf("more is to come from %s", root.Tree.Unfinished[0])
		if missing := listed.GetMissingPaths(); len(missing) > 0 {
			reason = fmt.Sprintf("entries that another upload has declared are missing, such as %q", missing)
		}
		o.sendNotice(fmt.Sprintf("%s is still unfinished: %s; to accept it as it is, run: depotfs uploads abort %q", o.root, reason, o.root))
		return nil
	}
}
