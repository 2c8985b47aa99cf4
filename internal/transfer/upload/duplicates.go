package upload

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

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
