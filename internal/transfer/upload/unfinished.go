package upload

import (
	"cmp"
	"fmt"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// maxInterruptionWait exceeds the silence after which the catalog takes an upload for interrupted, even if an election delays that.
	maxInterruptionWait = time.Minute
	uploadPollInterval  = 250 * time.Millisecond
)

func (o *operation) isOtherUpload(upload *pb.UploadInfo) bool {
	return upload.GetId() != uint64(o.session.GetUploadID())
}

// isOtherHost reports whether upload has saved the same root during this Put, and so is no earlier job.
func (p *pipeline) isOtherHost(upload *pb.UploadInfo) bool {
	return p.isOtherUpload(upload) && string(upload.GetRoot()) == p.root && upload.GetLastRequestVersion() > uint64(p.startVersion)
}

// listSettledUploads lists the uploads at and below remotePath, once each other one at the root has sent
// a request or counts as interrupted. One that was killed a moment ago would still be listed as active.
func (o *operation) listSettledUploads(remotePath string) (*pb.ListUploadsResponse, error) {
	firstVersions := map[uint64]uint64{} // of the last request, by upload
	for deadline := time.Now().Add(maxInterruptionWait); ; {
		listed, err := o.cluster.Uploads.ListUploads(o.ctx, &pb.ListUploadsRequest{Path: []byte(remotePath), IncludeMissing: true})
		isUndecided := false
		for _, upload := range listed.GetUploads() {
			id := upload.GetId()
			firstVersions[id] = cmp.Or(firstVersions[id], upload.GetLastRequestVersion())
			isAlive := !o.isOtherUpload(upload) || upload.GetLastRequestVersion() > firstVersions[id]
			isUndecided = isUndecided || !isAlive && upload.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE && string(upload.GetRoot()) == o.root
		}
		if !isUndecided || time.Now().After(deadline) || wait.Sleep(o.ctx, uploadPollInterval) != nil {
			return listed, err
		} else if o.onIdle != nil {
			o.onIdle()
		}
	}
}

// reportUnfinished says why a root is still unfinished, if it is, although the operation has saved all that it had.
func (o *operation) reportUnfinished() error {
	if root, err := o.reader.Stat(o.ctx, o.root, false); err != nil || len(root.Tree.Unfinished) == 0 {
		return err
	}
	listed, listErr := o.listSettledUploads(o.root) // the catalog closes the run of one that stays silent
	root, err := o.reader.Stat(o.ctx, o.root, false)
	if err = cmp.Or(listErr, err); err != nil || len(root.Tree.Unfinished) == 0 {
		return err
	}
	reason := fmt.Sprintf("more is to come from %s", root.Tree.Unfinished[0])
	if missing := listed.GetMissingPaths(); len(missing) > 0 {
		reason = fmt.Sprintf("entries that another upload has declared are missing, such as %q", missing)
	}
	o.sendNotice(fmt.Sprintf("%s is still unfinished: %s; to accept it as it is, run: depotfs uploads abort %q", o.root, reason, o.root))
	return nil
}

// checkOtherHosts leaves the run unfinished if another upload of its root has failed during the watch. Only a later job continues that one.
func (w *watch) checkOtherHosts() error {
	listed, err := w.listSettledUploads(w.root)
	for _, upload := range listed.GetUploads() {
		if upload.GetState() == pb.UploadState_UPLOAD_STATE_INTERRUPTED && w.isOtherHost(upload) {
			w.leavesRootOpen = true
			w.sendNotice(fmt.Sprintf("%s stays unfinished until a later put, because upload %d by %s has stopped during this watch", w.root, upload.GetId(), upload.GetOwner()))
		}
	}
	return err
}
