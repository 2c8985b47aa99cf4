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
	// minOutageDelay exceeds the time that the first requests of a watch take without an outage, even with an election.
	minOutageDelay = 8 * time.Second
	// catalogTimeResolution is the most by which the catalog understates the age of an upload.
	catalogTimeResolution = time.Second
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
		} else if o.onIdle != nil {
			o.onIdle()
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
	if o.options.Watch != nil {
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
	reason := fmt.Sprintf("more is to come from %s", root.Tree.Unfinished[0])
	if missing := listed.GetMissingPaths(); len(missing) > 0 {
		reason = fmt.Sprintf("entries that an upload has declared are missing, such as %q", missing)
	}
	return connect.NewError(connect.CodeAborted, fmt.Errorf("%s %w: %s; to accept it as it is, run: depotfs uploads abort %q", o.root, errStillUnfinished, reason, o.root))
}

// recordEarlierUploads does nothing after the first session.
func (w *watch) recordEarlierUploads() error {
	if w.earlierUploads != nil {
		return nil
	}
	listed, err := w.cluster.Uploads.ListUploads(w.ctx, &pb.ListUploadsRequest{Path: []byte(w.root)})
	if err != nil {
		return err
	}
	delay := time.Since(w.startTime)
	recentIDs, err := w.selectRecentlyOpenedIDs(listed.GetUploads())
	if err != nil {
		return err
	}
	w.setEarlierUploads(listed.GetUploads(), delay)
	for _, id := range recentIDs {
		delete(w.earlierUploads, id)
	}
	return nil
}

// selectRecentlyOpenedIDs returns the other running uploads that were opened or resumed within the time that setEarlierUploads
// allows. The age of a resumed one, as in a resubmitted job, counts from its first opening.
func (w *watch) selectRecentlyOpenedIDs(uploads []*pb.UploadInfo) ([]uint64, error) {
	if w.minAge <= catalogTimeResolution || !slices.ContainsFunc(uploads, w.isOtherActiveUpload) {
		return nil, nil
	}
	changes, err := w.cluster.Files.PollChanges(w.ctx, &pb.PollChangesRequest{Path: []byte(w.root), AgeNanos: int64(w.minAge - catalogTimeResolution)})
	if isOutage(err) {
		return nil, err
	} else if changes.GetPastRevision() == 0 {
		return nil, nil
	}
	return selectUploadIDs(uploads, func(upload *pb.UploadInfo) bool {
		return w.isOtherActiveUpload(upload) && upload.GetOpenRevision() > changes.GetPastRevision()
	}), nil
}

// setEarlierUploads takes the first listing, and the time that the watch has waited for it. After an
// outage, an upload that still counts as running may have stopped at any time since the watch began.
// One that also began within w.minAge is another host of this job, even if it stops before its next request.
func (w *watch) setEarlierUploads(uploads []*pb.UploadInfo, delay time.Duration) {
	w.earlierUploads = map[uint64]int64{}
	for _, upload := range uploads {
		isRecent := time.Duration(upload.GetAgeNanos())+catalogTimeResolution <= w.minAge
		if delay < minOutageDelay && !isRecent || upload.GetState() != pb.UploadState_UPLOAD_STATE_ACTIVE {
			w.earlierUploads[upload.GetId()] = getLastRequestTime(upload)
		}
	}
}
