package upload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// maxInterruptionWait exceeds the silence after which the catalog takes an upload for interrupted, even if an election delays that.
	maxInterruptionWait = time.Minute
	uploadPollInterval  = 250 * time.Millisecond
)

var errStillUnfinished = errors.New("is still unfinished")

// listSettledUploads lists the uploads at and below remotePath, once each other one at the root has sent
// a request or counts as interrupted. One that was killed a moment ago would still be listed as active.
func (o *operation) listSettledUploads(remotePath string) (*pb.ListUploadsResponse, error) {
	firstTimes := map[uint64]int64{} // of getLastRequestTime, by upload
	for deadline := time.Now().Add(maxInterruptionWait); ; {
		listed, err := o.cluster.Uploads.ListUploads(o.ctx, &pb.ListUploadsRequest{Path: []byte(remotePath), IncludeMissing: true})
		isUndecided := false
		for _, upload := range listed.GetUploads() {
			id := upload.GetId()
			if _, isKnown := firstTimes[id]; !isKnown {
				firstTimes[id] = getLastRequestTime(upload)
			}
			isAlive := o.isOwnUpload(upload) || getLastRequestTime(upload) > firstTimes[id]
			isUndecided = isUndecided || !isAlive && upload.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE && string(upload.GetRoot()) == o.root
		}
		if !isUndecided || time.Now().After(deadline) || wait.Sleep(o.ctx, uploadPollInterval) != nil {
			return listed, err
		}
	}
}

func (o *operation) isOwnUpload(upload *pb.UploadInfo) bool {
	return exnode.UploadID(upload.GetId()) == o.session.GetUploadID()
}

func (o *operation) isOtherActiveUpload(upload *pb.UploadInfo) bool {
	return upload.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE && !o.isOwnUpload(upload)
}

// getLastRequestTime returns the catalog's nanoseconds from the first opening of an upload to its last request.
func getLastRequestTime(upload *pb.UploadInfo) int64 {
	return upload.GetAgeNanos() - upload.GetIdleNanos()
}

// reportUnfinished follows the completion of the upload. A watch answers for its whole run, and so fails if that is still unfinished.
func (o *operation) reportUnfinished() error {
	if status := o.session.GetRunStatus(); status.GetState() == pb.RunState_RUN_STATE_OPEN {
		o.sendNotice(fmt.Sprintf("this part is saved, and %s stays unfinished until %d more have succeeded", o.root, status.GetUnfinishedPartCount()))
		return nil
	} else if o.options.Watch != nil {
		return o.checkFinished()
	} else if !o.wasUnfinished {
		return nil
	}
	if err := o.checkFinished(); errors.Is(err, errStillUnfinished) { // after another error, readers see the marks in any case
		o.sendNotice(errors.Unwrap(err).Error())
	}
	return nil
}

// checkFinished fails with errStillUnfinished if the root has marks, although the operation has saved all that it had.
func (o *operation) checkFinished() error {
	if root, err := o.reader.Stat(o.ctx, o.root, false); err != nil || len(root.Tree.Unfinished) == 0 {
		return err
	}
	listed, listErr := o.listSettledUploads(o.root) // the catalog closes the run of one that stays silent
	root, err := o.reader.Stat(o.ctx, o.root, false)
	if err = cmp.Or(listErr, err); err != nil || len(root.Tree.Unfinished) == 0 {
		return err
	} else if index := slices.IndexFunc(listed.GetUploads(), o.isOtherActiveUpload); index >= 0 && o.options.Watch != nil {
		o.sendNotice(fmt.Sprintf("%s %v: upload %d by %s is running", o.root, errStillUnfinished, listed.GetUploads()[index].GetId(), listed.GetUploads()[index].GetOwner()))
		return nil
	}
	reason := fmt.Sprintf(`more is to come from %s, whose run a put with "--watch --until-file ." would close`, root.Tree.Unfinished[0])
	if missing := listed.GetMissingPaths(); len(missing) > 0 {
		reason = fmt.Sprintf("entries that an upload has declared are missing, such as %q", missing)
	}
	return connect.NewError(connect.CodeAborted, fmt.Errorf("%s %w: %s; to accept it as it is, run: depotfs uploads abort %q", o.root, errStillUnfinished, reason, o.root))
}
