package catalog

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// fileSaver executes a SaveFiles command. Files succeed or fail independently
// within one transaction, so every step validates before it writes.
type fileSaver struct {
	*transaction
	upload     Upload
	confirmed  *confirmation
	leastLease time.Duration // over the counted replicas of the committed files
	output     *outputWriter
}

// HasCommit reports whether any of the updates saves a file or seals an output.
func HasCommit(updates []*pb.FileUpdate) bool {
	return slices.ContainsFunc(updates, func(update *pb.FileUpdate) bool { return update.GetCommit() != nil || update.GetSeal() != nil })
}

// getFilePolicy returns the policy of the file of an update, before it inherits from the one that it replaces.
func (u Upload) getFilePolicy(update *pb.FileUpdate) exnode.Policy {
	policy := u.Policy
	policy.MinReplicas = max(policy.MinReplicas, int(min(update.GetMinReplicas(), maxReplicas)))
	policy.TargetReplicas = max(policy.TargetReplicas, policy.MinReplicas)
	return policy
}

// getStrictestPolicy returns the policy with the highest k among those of the files of updates.
func (u Upload) getStrictestPolicy(updates []*pb.FileUpdate) exnode.Policy {
	if len(updates) == 0 {
		return u.Policy
	}
	return u.getFilePolicy(slices.MaxFunc(updates, func(a, b *pb.FileUpdate) int { return cmp.Compare(a.GetMinReplicas(), b.GetMinReplicas()) }))
}

func (t *transaction) saveFiles(command *pb.SaveFilesCommand) (*pb.SaveFilesResponse, error) {
	upload, err := t.RequireUpload(command.GetToken(), t.caller.GetName())
	if err := cmp.Or(err, t.checkNotFromFormat4Watch(command.GetFiles())); err != nil {
		return nil, err
	}
	if HasCommit(command.GetFiles()) {
		if err := checkManagerSites(command.GetConfirmation().GetManagerSites(), upload.getStrictestPolicy(command.GetFiles())); err != nil {
			return nil, err
		}
	}
	confirmed, err := t.decodeConfirmation(command.GetConfirmation())
	if err != nil {
		return nil, err
	}
	if err := t.prefetchFileKeys(upload, command.GetFiles()); err != nil {
		return nil, err
	}
	t.expectUpdates(command.GetFiles())
	saver := fileSaver{transaction: t, upload: upload, confirmed: confirmed, leastLease: unlimitedLease}
	if saver.output, err = t.newOutputWriter(upload); err != nil {
		return nil, err
	}
	results := make([]*pb.FileResult, len(command.GetFiles()))
	for index, update := range command.GetFiles() {
		result := &pb.FileResult{}
		t.saving = savedFile{upload: upload, closedBits: update.GetClosedBits(), result: result}
		if err := saver.saveFile(update, result); errors.Is(err, rowstore.ErrStorage) {
			return nil, err
		} else if err != nil {
			result.ErrorCode, result.ErrorMessage = encodeRejection(err)
		}
		t.budget.chargeWork(0, decodedSizeFactor*proto.Size(result))
		results[index] = result
	}
	if err := cmp.Or(t.propagateChanges(), t.consumeReservation(upload)); err != nil {
		return nil, err
	}
	response := &pb.SaveFilesResponse{Results: results, MinLeaseRemainingNanos: int64(saver.leastLease), ConfirmationClock: t.confirmation.GetClock()}
	response.Completed, err = t.applyCompletion(command, response)
	return response, err
}

func (s *fileSaver) saveFile(update *pb.FileUpdate, result *pb.FileResult) error {
	path, commit := string(update.GetPath()), update.GetCommit()
	extents, err := decodeStoredExtents(update, s.upload.Generation)
	if err := cmp.Or(ValidatePath(path), err); err != nil {
		return err
	}
	staged, isStaged := s.parseStagedPath(path)
	switch {
	case update.GetSeal() != nil:
		result.Seal, err = s.output.sealOutput(path, update.GetSeal())
		return err
	case isStaged && update.GetRestart() && commit == nil && len(extents) == 0: // an earlier client may have had another staging directory
		return s.updateContent(update, nil, result)
	case isStaged:
		return s.saveStagedEntry(staged, update, extents, result)
	case update.GetDiscardsStaged():
		return reject(connect.CodeInvalidArgument, "%q is not a staged path", path)
	}
	if err := s.output.checkWithinRoot(path); err != nil {
		return err
	} else if update, err = s.followResentContent(update); err != nil {
		return err
	} else if err := s.checkUpdateAllowed(path, update); err != nil {
		return err
	}
	if progress := update.GetProgress(); progress != pb.DirectoryProgress_DIRECTORY_PROGRESS_UNSPECIFIED {
		return s.recordProgress(path, progress)
	}
	if update.GetDeclaration() != nil {
		if err = s.declareDirectory(path, update); err == nil {
			result.Version = uint64(s.revision)
		}
		return err
	}
	if len(update.GetRenamedFrom()) > 0 {
		return s.renameEntry(string(update.GetRenamedFrom()), path, update.GetMergesDirectory())
	}
	return s.saveEntry(update, extents, result)
}

func (w *outputWriter) checkWithinRoot(path string) error {
	if !exnode.IsWithin(path, w.upload.Root) {
		return reject(connect.CodeInvalidArgument, "%q is outside the upload's root %q", path, w.upload.Root)
	}
	return nil
}

// followResentContent returns update with the present content of its path as same_content_id, if the one that it
// names has only been sent again since. Several parts may do that at once for a file that they share.
func (s *fileSaver) followResentContent(update *pb.FileUpdate) (*pb.FileUpdate, error) {
	if s.predatesFormat(5) || !update.GetCommit().GetIsSameContent() {
		return update, nil
	}
	existing, _, err := s.access.GetEntry(string(update.GetPath()))
	compared, found, contentErr := s.GetContent(exnode.ContentID(update.GetCommit().GetSameContentId()))
	if err := cmp.Or(err, contentErr); err != nil || !found || compared.directory != trashDirectory || existing.GetOutputPath() == "" {
		return update, err
	}
	item, err := s.requireTrashItem(compared.name)
	if err == nil && item.Entry.Path == existing.Path && item.SavedRevision == existing.LinkRevision { // other bytes get a later one
		update = proto.CloneOf(update)
		update.Commit.SameContentId = uint64(existing.Content)
	}
	return update, err
}

// checkUpdateAllowed rejects an update that a closed run or a published output does not accept.
func (s *fileSaver) checkUpdateAllowed(path string, update *pb.FileUpdate) error {
	commit, declaration := update.GetCommit(), update.GetDeclaration()
	if s.predatesFormat(5) || commit.GetIsReceipt() || commit == nil && declaration == nil && len(update.GetExtents())+len(update.GetAnnouncedExtents()) == 0 {
		return nil
	}
	runRefusal := s.output.checkRunAcceptsChanges()
	if runRefusal != nil && (declaration != nil || commit.GetKeepContentId() != 0 || !s.output.run.hasSucceeded()) {
		return runRefusal
	} else if len(declaration.GetNames()) > 0 {
		return s.output.checkOutsideOutput(joinPath(path, exnode.UnfinishedMarkerName))
	}
	refusal := cmp.Or(runRefusal, s.output.checkOutsideOutput(path))
	if refusal == nil || commit == nil || commit.GetKeepContentId() != 0 {
		return nil
	}
	// A file may always be sent again, for more replicas before the removal of its source.
	existing, found, err := s.access.GetEntry(path)
	isSameFile := commit.GetIsSameContent() && existing.Content == exnode.ContentID(commit.GetSameContentId()) && existing.IsFile()
	if err != nil || found && (existing.IsDirectory() && runRefusal == nil || isSameFile) {
		return err
	}
	return refusal
}

// saveEntry registers the extents of an update, and applies its commit.
func (s *fileSaver) saveEntry(update *pb.FileUpdate, extents []Extent, result *pb.FileResult) (err error) {
	path, commit := string(update.GetPath()), update.GetCommit()
	if commit == nil && update.GetPiece() != nil {
		if err = s.updateContent(update, extents, result); err == nil && len(result.GetDeficientExtents()) == 0 {
			result.Join, err = s.output.joinPieces(path, update.GetPiece())
		}
		return err
	} else if commit == nil || commit.GetAttributes().GetType() == pb.FileType_FILE_TYPE_FILE && commit.GetKeepContentId() == 0 {
		return s.updateContent(update, extents, result)
	}
	if len(extents) > 0 {
		return reject(connect.CodeInvalidArgument, "%q has %d extents, but its commit saves no new content", path, len(extents))
	}
	if err := s.commitAttributes(path, commit); err != nil {
		return err
	}
	result.Version, result.ContentId = uint64(s.revision), commit.GetKeepContentId()
	return nil
}

// updateContent registers extents for a pending file, and commits it if asked to.
func (s *fileSaver) updateContent(update *pb.FileUpdate, extents []Extent, result *pb.FileResult) error {
	announced, err := s.decodeAnnouncedExtents(update)
	if err != nil {
		return err
	}
	content, isNew, err := s.registerExtents(update, extents)
	if err != nil {
		return err
	}
	result.ContentId = uint64(content.ID)
	health := s.confirmed.newHealthCheck(content.Policy)
	if update.GetCommit() != nil {
		err = s.commitContent(&content, update.GetCommit(), s.scanAllExtents(content, extents), health)
	} else {
		for _, extent := range extents {
			health.addExtent(extent)
		}
	}
	result.DeficientExtents = health.deficient
	if err == nil && content.Policy.MinReplicas > s.upload.getFilePolicy(update).MinReplicas {
		result.InheritedPolicy = pbconv.EncodePolicy(content.Policy)
	}

	if err == nil && content.IsPending() && len(extents)+len(announced) > 0 {
		err = s.recordPendingFile(content.Path)
	}

	switch {
	case !content.IsPending():
		result.Version, s.leastLease = uint64(s.revision), min(s.leastLease, health.leastLease)
		if !isNew {
			s.deleteRow(encodePendingKey(s.upload.ID, content.Path))
		}
		err = cmp.Or(s.reopenIfConfirmed(content.Path, update.GetCommit()), s.recordSavedEntry(Entry{Path: content.Path}))
	case isNew && (err != nil || len(extents)+len(announced) == 0):
		s.discardContent(content)
	default:
		s.writeContent(&content)
		s.setRow(encodePendingKey(s.upload.ID, content.Path), appendInt64(nil, int64(content.ID)))
		for _, extent := range extents {
			s.recordChange(Change{Kind: ExtentRegistered, Path: content.Path, Extent: extent.ExtentID})
		}
		for _, extent := range announced {
			s.recordChange(Change{Kind: ExtentRegistered, Path: content.Path, Extent: ExtentID{content.ID, extent.Offset}, Announced: &extent})
		}
	}
	return err
}

// registerExtents adds extents to the pending content of an update, and
// replaces each by its stored form. The caller must write or discard the content.
func (s *fileSaver) registerExtents(update *pb.FileUpdate, extents []Extent) (content Content, isNew bool, err error) {
	path := string(update.GetPath())
	previous, found, err := s.getPendingContent(s.upload.ID, path)
	if err != nil {
		return Content{}, false, err
	}
	content, isNew = previous, !found || update.GetRestart()
	if isNew {
		content = Content{ID: s.allocateContentID(), Path: path, Owner: s.upload.Owner, Upload: s.upload.ID}
	}
	content.Policy, content.piece = s.upload.getFilePolicy(update), nil
	if update.PendingMode != nil {
		if content.pendingMode, err = s.restrictPendingMode(path, update.GetPendingMode()&modeMask&^update.GetClosedBits()); err != nil {
			return Content{}, false, err
		}
	}
	registrations, err := s.prepareRegistrations(s.upload.Generation, &content, extents, s.confirmed)
	if err != nil {
		return Content{}, false, err
	}
	if found && isNew {
		s.discardContent(previous)
	}
	for index, change := range registrations {
		s.writeRegistration(&content, change)
		extents[index] = change.updated
	}
	return content, isNew, nil
}

// scanAllExtents iterates over the extents of a content. For a small file,
// registered is all of them, and the database is not read.
func (s *fileSaver) scanAllExtents(content Content, registered []Extent) Scan[Extent] {
	if int64(len(registered)) < content.ExtentCount {
		return s.ScanExtents(content.ID, 0)
	}
	return func(yield func(Extent, error) bool) {
		for _, extent := range registered {
			if !yield(extent, nil) {
				return
			}
		}
	}
}
