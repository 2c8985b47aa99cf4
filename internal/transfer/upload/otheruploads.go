package upload

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file reports the other uploads at the root: those that duplicate this one, and those that leave it unfinished.

// duplicateCheckDelay spares a short Put the request, and lets the commands that one script has started open their uploads.
// A Put that is only slow because the managers are busy must not add to their load, so it also needs enough left to send.
const duplicateCheckDelay, minDuplicateBytes, minDuplicateFiles = 2 * time.Second, 8 << 20, 1024

// reportTakeover follows the opening of the session. root is the destination before that.
func (p *pipeline) reportTakeover(root exnode.File) {
	if slices.ContainsFunc(root.Tree.Unfinished, func(mark exnode.UnfinishedMark) bool {
		return mark.Upload == p.session.GetUploadID() && mark.State == exnode.UploadActive
	}) {
		p.sendNotice(fmt.Sprintf("the same put of %s is running, or has just been killed; this one takes over from it", p.root))
	}
}

// startDuplicateCheck says so if an earlier upload of the same user is saving the same root. Parts and shards expect that.
func (p *pipeline) startDuplicateCheck() (stop func()) {
	if p.isSharded() || p.options.PartCount > 0 || len(p.upload.Selection) > 0 {
		return func() {}
	}
	var checker sync.WaitGroup
	checker.Go(func() {
		for isDue := false; !isDue; { // a slow scan finds the work late
			if wait.Sleep(p.ctx, duplicateCheckDelay) != nil {
				return
			}
			at := p.getProgress()
			isDue = p.watch != nil || at.TotalBytes-at.Bytes >= minDuplicateBytes || at.TotalFiles-at.Files >= minDuplicateFiles
		}
		listed, _ := p.cluster.Uploads.ListUploads(p.ctx, &pb.ListUploadsRequest{Path: []byte(p.root)}) // only the notice depends on it
		uploads := listed.GetUploads()
		ownIndex := slices.IndexFunc(uploads, func(upload *pb.UploadInfo) bool { return upload.GetId() == uint64(p.session.GetUploadID()) })
		for _, other := range uploads[:max(0, ownIndex)] {
			if p.isOtherActiveUpload(other) && string(other.GetRoot()) == p.root && other.GetOwner() == uploads[ownIndex].GetOwner() {
				p.sendNotice(fmt.Sprintf("your upload %d of %s is running too; hosts that read the same source each send all of it, "+
					"unless they have --shard I/N", other.GetId(), p.root))
				return
			}
		}
	})
	return func() {
		p.cancel(nil)
		checker.Wait()
	}
}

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
