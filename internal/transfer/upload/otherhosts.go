package upload

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// Each other watch of the root may have a part of an output. So a watch that has finished its own part holds the output open until
// all the others have begun theirs and no name is missing, or until they have ended. The last one to finish closes it for all.
// A host without a part says so; see emptyparts.go.

// heldOutputsInterval is the period in which a watch with held outputs looks for hosts that have ended.
const heldOutputsInterval = time.Second

// listOtherHosts returns the other uploads of the root that have a mark on it, in any state.
func (w *watch) listOtherHosts() ([]*pb.UploadInfo, error) {
	if w.options.Watch.ByAge { // each file is an output of its own
		return nil, nil
	}
	listed, err := w.cluster.Uploads.ListUploads(w.ctx, &pb.ListUploadsRequest{Path: []byte(w.root)})
	hosts := slices.DeleteFunc(listed.GetUploads(), func(upload *pb.UploadInfo) bool { return w.isOwnUpload(upload) || string(upload.GetRoot()) != w.root })
	if len(hosts) == 0 {
		return nil, err
	}
	roots, err := w.statPaths(w.ctx, []string{""}, false)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(hosts, func(upload *pb.UploadInfo) bool {
		return !hasMarkOf(roots[0].Tree.Unfinished, upload.GetId())
	}), nil
}

func selectUploadIDs(uploads []*pb.UploadInfo, isSelected func(*pb.UploadInfo) bool) (ids []uint64) {
	for _, upload := range uploads {
		if isSelected(upload) {
			ids = append(ids, upload.GetId())
		}
	}
	return ids
}

// hasStoppedDuringWatch tells a host that has failed from an earlier job. It remembers the result, because an interrupted upload ends when it expires.
func (w *watch) hasStoppedDuringWatch(upload *pb.UploadInfo) bool {
	if upload.GetState() == pb.UploadState_UPLOAD_STATE_ENDED {
		return w.stoppedUploads[upload.GetId()] && upload.GetHasOpenRoot()
	}
	lastRequestTime, isEarlier := w.earlierUploads[upload.GetId()]
	w.stoppedUploads[upload.GetId()] = upload.GetState() == pb.UploadState_UPLOAD_STATE_INTERRUPTED && (!isEarlier || getLastRequestTime(upload) > lastRequestTime)
	return w.stoppedUploads[upload.GetId()]
}

// selectAwaitedIDs returns the hosts that may have an unsaved part of output: the running ones, and the stopped ones unless their last part in its series was empty.
func (w *watch) selectAwaitedIDs(output string, hosts []*pb.UploadInfo) []uint64 {
	return selectUploadIDs(hosts, func(host *pb.UploadInfo) bool {
		return w.isOtherActiveUpload(host) || w.hasStoppedDuringWatch(host) && !slices.Contains(w.emptyParts.hostIDs[getSeriesPrefix(output)], host.GetId())
	})
}

// keepUnknownNames takes declarations of a walk. It leaves what a host that has stopped has not declared, such as the files of an output that it had only created.
func (w *watch) keepUnknownNames(d *declarations, hosts []*pb.UploadInfo) {
	if slices.ContainsFunc(hosts, w.hasStoppedDuringWatch) {
		for _, directory := range d.ordered {
			directory.IsComplete = false
		}
	}
}

// holdOutput takes an output whose own part is finished and confirmed. It closes it unless it must wait for one of awaitedIDs.
func (w *watch) holdOutput(output string, awaitedIDs []uint64) error {
	isExtended, err := w.checkExtension(output)
	if err != nil {
		return err
	} else if !isExtended {
		w.recordParticipants(output, awaitedIDs)
	}
	w.heldOutputs[output] = awaitedIDs
	if requiredIDs := w.selectRequiredIDs(output, awaitedIDs); len(requiredIDs) > 0 {
		listed, err := w.cluster.Uploads.ListUploads(w.ctx, &pb.ListUploadsRequest{Path: []byte(w.getRemotePath(output)), IncludeMissing: true})
		begunIDs := selectUploadIDs(listed.GetUploads(), func(upload *pb.UploadInfo) bool { return slices.Contains(requiredIDs, upload.GetId()) })
		if err != nil || len(begunIDs) < len(requiredIDs) || len(listed.GetMissingPaths()) > 0 {
			w.reportAwaitedHosts(output, requiredIDs, begunIDs)
			return ignoreInaccessible(err)
		}
	}
	d, hasOtherParts := newDeclarations(map[string]bool{}), false
	for remote, err := range w.reader.List(w.ctx, w.getRemotePath(output), listing.Options{Brief: true, Recursive: true, IncludeRoot: true}) {
		if ignoreInaccessible(err) != nil {
			return err
		}
		if remote.Type == exnode.TypeDirectory && len(remote.Tree.GetDirectMarks()) > 0 {
			directory := d.getDirectory(w.getRelativePath(remote.Path))
			directory.Expectation, directory.OtherUploadIDs = pb.Expectation_EXPECTATION_CLOSED, awaitedIDs
		} else if err == nil && remote.Type != exnode.TypeDirectory && !hasOtherParts {
			relativePath := w.getRelativePath(remote.Path)
			hasOtherParts = !w.isFormerFile(relativePath) && !w.hasLocalFile(relativePath)
		}
	}
	w.emptyParts.recordOtherHosts(output, awaitedIDs, hasOtherParts || isExtended)
	if err = w.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}); err == nil { // a rejection only leaves a mark
		w.recordParticipants(output, awaitedIDs)
		delete(w.reopenedOutputs, output)
		delete(w.heldOutputs, output)
	}
	return err
}

// reportAwaitedHosts names each host once.
func (w *watch) reportAwaitedHosts(output string, awaitedIDs, begunIDs []uint64) {
	for _, id := range awaitedIDs {
		if !slices.Contains(begunIDs, id) && w.markReported(fmt.Sprint("awaited upload ", id)) {
			w.sendNotice(fmt.Sprintf("%s and later outputs stay unfinished while upload %d of the same root may add a part to them", w.getRemotePath(output), id))
		}
	}
}

func ignoreInaccessible(err error) error {
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
		return nil
	}
	return err
}

// releaseHeldOutputs stops waiting for the hosts that have ended, or have declared an empty part.
func (w *watch) releaseHeldOutputs() error {
	if len(w.heldOutputs) == 0 || time.Since(w.heldCheckedAt) < heldOutputsInterval {
		return nil
	}
	hosts, err := w.listOtherHosts()
	if w.heldCheckedAt = time.Now(); err != nil {
		return err
	}
	return w.visitMarks(slices.Collect(maps.Keys(w.heldOutputs)), func(output string, marks []exnode.UnfinishedMark) error {
		awaitedIDs := slices.DeleteFunc(w.selectAwaitedIDs(output, hosts), func(id uint64) bool { return !slices.Contains(w.heldOutputs[output], id) })
		if w.marked[output] || len(marks) == 0 { // it is being written again, or another host has finished its part
			if len(marks) == 0 {
				w.recordParticipants(output, awaitedIDs)
			}
			delete(w.heldOutputs, output)
			w.emptyParts.recordOtherHosts(output, nil, true)
		} else if !slices.ContainsFunc(w.selectRequiredIDs(output, awaitedIDs), func(id uint64) bool { return !hasMarkOf(marks, id) }) {
			return w.holdOutput(output, awaitedIDs)
		}
		return nil
	})
}

// visitMarks calls visit with the marks at and below each of relativePaths.
func (w *watch) visitMarks(relativePaths []string, visit func(relativePath string, marks []exnode.UnfinishedMark) error) error {
	for page := range slices.Chunk(relativePaths, maxPageEntries) {
		remotes, err := w.statPaths(w.ctx, page, false)
		for index := 0; err == nil && index < len(page); index++ {
			err = visit(page[index], remotes[index].Tree.Unfinished)
		}
		if ignoreInaccessible(err) != nil {
			return err
		}
	}
	return nil
}

func hasMarkOf(marks []exnode.UnfinishedMark, uploadID uint64) bool {
	return slices.ContainsFunc(marks, func(mark exnode.UnfinishedMark) bool { return uint64(mark.Upload) == uploadID })
}

// holdLastOutputs follows the last pass of a watch that has other hosts, and takes the place of closing its finished outputs.
func (w *watch) holdLastOutputs(hosts []*pb.UploadInfo) error {
	for directory := range w.marked {
		if len(hosts) > 0 && w.outputs.IsFinished(directory) {
			if err := w.holdOutput(directory, w.selectAwaitedIDs(directory, hosts)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkOtherHosts names the other uploads of the root that are running, or have stopped during the watch. The completion
// of this one leaves their marks, and its open outputs outlast it until they, or a later job, have completed.
func (w *watch) checkOtherHosts() error {
	listed, err := w.listSettledUploads(w.root)
	if err != nil {
		return err
	}
	d := newDeclarations(map[string]bool{})
	for _, upload := range listed.GetUploads() {
		hasStopped := string(upload.GetRoot()) == w.root && w.hasStoppedDuringWatch(upload)
		if hasStopped {
			w.awaitsStoppedHost, w.leavesRootOpen = true, w.leavesRootOpen || !w.tree.IsDirectory()
			w.sendNotice(fmt.Sprintf("%s stays unfinished until upload %d by %s, which has stopped during this watch, continues, or until a later put", w.root, upload.GetId(), upload.GetOwner()))
		}
		if w.tree.IsDirectory() && (hasStopped || string(upload.GetRoot()) == w.root && w.isOtherActiveUpload(upload)) {
			root := d.getDirectory("")
			root.Expectation, root.OtherUploadIDs = pb.Expectation_EXPECTATION_SHARED, append(root.OtherUploadIDs, upload.GetId())
		}
	}
	return w.startDeclarations(d)(w.recordDirectory)
}
