package upload

import (
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

var errStillUnfinished = errors.New("is still unfinished")

func (o *operation) isOtherActiveUpload(upload *pb.UploadInfo) bool {
	return upload.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE && exnode.UploadID(upload.GetId()) != o.session.GetUploadID()
}

// reportUnfinished follows the completion of the upload. A watch answers for its whole run, and the last shard for the
// whole tree, so they fail if that is still unfinished.
func (o *operation) reportUnfinished() error {
	if status := o.session.GetRunStatus(); status.GetState() == pb.RunState_RUN_STATE_OPEN {
		o.sendNotice(fmt.Sprintf("this part is saved, and %s stays unfinished until %d more have succeeded", o.root,
			status.GetUnfinishedPartCount()))
		return nil
	} else if o.mustFinishRoot() {
		return o.checkFinished()
	} else if !o.wasUnfinished || o.ctx.Value(batchKey{}) != nil {
		return nil
	}
	if err := o.checkFinished(); errors.Is(err, errStillUnfinished) { // after another error, readers see the marks in any case
		o.sendNotice(errors.Unwrap(err).Error())
	}
	return nil
}

func (o *operation) mustFinishRoot() bool {
	return o.options.Watch != nil || o.options.Shard.IsDivided()
}

// checkFinished fails with errStillUnfinished if the root has marks, although the operation has saved all that it had.
func (o *operation) checkFinished() error {
	root, err := o.reader.Stat(o.ctx, o.root, false)
	if err != nil || len(root.Tree.Unfinished) == 0 {
		return err
	}
	listed, err := o.cluster.Uploads.ListUploads(o.ctx, &pb.ListUploadsRequest{Path: []byte(o.root), IncludeMissing: true})
	if err != nil {
		return err
	} else if index := slices.IndexFunc(listed.GetUploads(), o.isOtherActiveUpload); index >= 0 && o.mustFinishRoot() {
		o.sendNotice(fmt.Sprintf("%s %v: upload %d by %s is running", o.root, errStillUnfinished, listed.GetUploads()[index].GetId(), listed.GetUploads()[index].GetOwner()))
		return nil
	}
	reason := fmt.Sprintf(`more is to come from %s, whose run a put with "--watch --until-file ." would close`, root.Tree.Unfinished[0])
	if missing := listed.GetMissingPaths(); len(missing) > 0 {
		reason = fmt.Sprintf("entries that an upload has declared are missing, such as %q", missing)
	}
	return connect.NewError(connect.CodeAborted, fmt.Errorf("%s %w: %s; to accept it as it is, run: depotfs uploads abort %q", o.root, errStillUnfinished, reason, o.root))
}
