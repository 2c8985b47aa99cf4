package saving

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/outputs"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// fileSaver executes a SaveFiles command. Files succeed or fail independently
// within one transaction, so every step validates before it writes.
type fileSaver struct {
	*Transaction
	upload     pending.Upload
	confirmed  *replication.Confirmation
	leastLease time.Duration // over the counted replicas of the committed files
	output     *outputs.OutputWriter
}

// HasCommit reports whether any of the updates saves a file or seals an output.
func HasCommit(updates []*pb.FileUpdate) bool {
	return slices.ContainsFunc(updates, func(update *pb.FileUpdate) bool { return update.GetCommit() != nil || update.GetSeal() != nil })
}

// getFilePolicy returns the policy of the file of an update, before it inherits from the one that it replaces.
func getFilePolicy(upload pending.Upload, update *pb.FileUpdate) exnode.Policy {
	policy := upload.Policy
	policy.MinReplicas = max(policy.MinReplicas, int(min(update.GetMinReplicas(), core.MaxReplicas)))
	policy.TargetReplicas = max(policy.TargetReplicas, policy.MinReplicas)
	return policy
}

// getStrictestPolicy returns the policy with the highest k among those of the files of updates.
func getStrictestPolicy(upload pending.Upload, updates []*pb.FileUpdate) exnode.Policy {
	if len(updates) == 0 {
		return upload.Policy
	}
	return getFilePolicy(upload, slices.MaxFunc(updates, func(a, b *pb.FileUpdate) int { return cmp.Compare(a.GetMinReplicas(), b.GetMinReplicas()) }))
}

// SaveFiles executes the command that registers extents, commits files, declares names and seals outputs.
func (t *Transaction) SaveFiles(command *pb.SaveFilesCommand) (*pb.SaveFilesResponse, error) {
	upload, err := t.RequireUpload(command.GetToken(), t.Caller.GetName())
	if err := cmp.Or(err, t.checkNotFromFormat4Watch(command.GetFiles())); err != nil {
		return nil, err
	}
	if HasCommit(command.GetFiles()) {
		if err := replication.CheckManagerSites(command.GetConfirmation().GetManagerSites(), getStrictestPolicy(upload, command.GetFiles())); err != nil {
			return nil, err
		}
	}
	confirmed, err := t.DecodeConfirmation(command.GetConfirmation())
	if err != nil {
		return nil, err
	}
	if err := t.prefetchFileKeys(upload, command.GetFiles()); err != nil {
		return nil, err
	}
	t.ExpectUpdates(command.GetFiles())
	saver := fileSaver{Transaction: t, upload: upload, confirmed: confirmed, leastLease: replication.UnlimitedLease}
	if saver.output, err = t.NewOutputWriter(upload); err != nil {
		return nil, err
	}
	results := make([]*pb.FileResult, len(command.GetFiles()))
	for index, update := range command.GetFiles() {
		result := &pb.FileResult{}
		t.Saving = namespace.SavedFile{Upload: upload, ClosedBits: update.GetClosedBits(), Result: result}
		if err := saver.saveFile(update, result); errors.Is(err, rowstore.ErrStorage) {
			return nil, err
		} else if err != nil {
			result.ErrorCode, result.ErrorMessage = core.EncodeRejection(err)
		}
		t.Budget.ChargeWork(0, core.DecodedSizeFactor*proto.Size(result))
		results[index] = result
	}
	if err := cmp.Or(t.PropagateChanges(), t.ConsumeReservation(upload)); err != nil {
		return nil, err
	}
	response := &pb.SaveFilesResponse{Results: results, MinLeaseRemainingNanos: int64(saver.leastLease), ConfirmationClock: t.Confirmation.GetClock()}
	response.Completed, err = t.ApplyCompletion(command, response)
	return response, err
}

func (s *fileSaver) saveFile(update *pb.FileUpdate, result *pb.FileResult) error {
	path, commit := string(update.GetPath()), update.GetCommit()
	extents, err := replication.DecodeStoredExtents(update, s.upload.Generation)
	if err := cmp.Or(core.ValidatePath(path), err); err != nil {
		return err
	}
	staged, isStaged := s.ParseStagedPath(path)
	switch {
	case update.GetSeal() != nil:
		result.Seal, err = s.output.SealOutput(path, update.GetSeal())
		return err
	case isStaged && update.GetRestart() && commit == nil && len(extents) == 0: // an earlier client may have had another staging directory
		return s.updateContent(update, nil, result)
	case isStaged:
		return s.saveStagedEntry(staged, update, extents, result)
	case update.GetDiscardsStaged():
		return core.Reject(connect.CodeInvalidArgument, "%q is not a staged path", path)
	}
	if err := s.output.CheckWithinRoot(path); err != nil {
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
			result.Version = uint64(s.Revision())
		}
		return err
	}
	if len(update.GetRenamedFrom()) > 0 {
		return s.renameEntry(string(update.GetRenamedFrom()), path, update.GetMergesDirectory())
	}
	return s.saveEntry(update, extents, result)
}

// followResentContent returns update with the present content of its path as same_content_id, if the one that it
// names has only been sent again since. Several parts may do that at once for a file that they share.
func (s *fileSaver) followResentContent(update *pb.FileUpdate) (*pb.FileUpdate, error) {
	if s.PredatesFormat(5) || !update.GetCommit().GetIsSameContent() {
		return update, nil
	}
	existing, _, err := s.Access.GetEntry(string(update.GetPath()))
	compared, found, contentErr := s.GetContent(exnode.ContentID(update.GetCommit().GetSameContentId()))
	if err := cmp.Or(err, contentErr); err != nil || !found || compared.Directory != core.TrashDirectory || existing.GetOutputPath() == "" {
		return update, err
	}
	item, err := s.RequireTrashItem(compared.Name)
	if err == nil && item.Entry.Path == existing.Path && item.SavedRevision == existing.LinkRevision { // other bytes get a later one
		update = proto.CloneOf(update)
		update.Commit.SameContentId = uint64(existing.Content)
	}
	return update, err
}

// checkUpdateAllowed rejects an update that a closed run or a published output does not accept.
func (s *fileSaver) checkUpdateAllowed(path string, update *pb.FileUpdate) error {
	commit, declaration := update.GetCommit(), update.GetDeclaration()
	if s.PredatesFormat(5) || commit.GetIsReceipt() || commit == nil && declaration == nil && len(update.GetExtents())+len(update.GetAnnouncedExtents()) == 0 {
		return nil
	}
	runRefusal := s.output.CheckRunAcceptsChanges()
	if runRefusal != nil && (declaration != nil || commit.GetKeepContentId() != 0 || !s.output.Run.HasSucceeded()) {
		return runRefusal
	} else if len(declaration.GetNames()) > 0 {
		return s.output.CheckOutsideOutput(core.JoinPath(path, exnode.UnfinishedMarkerName))
	}
	refusal := cmp.Or(runRefusal, s.output.CheckOutsideOutput(path))
	if refusal == nil || commit == nil || commit.GetKeepContentId() != 0 {
		return nil
	}
	// A file may always be sent again, for more replicas before the removal of its source.
	existing, found, err := s.Access.GetEntry(path)
	isSameFile := commit.GetIsSameContent() && existing.Content == exnode.ContentID(commit.GetSameContentId()) && existing.IsFile()
	if err != nil || found && (existing.IsDirectory() && runRefusal == nil || isSameFile) {
		return err
	}
	return refusal
}

// saveEntry registers the extents of an update, and applies its commit.
func (s *fileSaver) saveEntry(update *pb.FileUpdate, extents []replication.Extent, result *pb.FileResult) (err error) {
	path, commit := string(update.GetPath()), update.GetCommit()
	if commit == nil && update.GetPiece() != nil {
		if err = s.updateContent(update, extents, result); err == nil && len(result.GetDeficientExtents()) == 0 {
			result.Join, err = s.output.JoinPieces(path, update.GetPiece())
		}
		return err
	} else if commit == nil || commit.GetAttributes().GetType() == pb.FileType_FILE_TYPE_FILE && commit.GetKeepContentId() == 0 {
		return s.updateContent(update, extents, result)
	}
	if len(extents) > 0 {
		return core.Reject(connect.CodeInvalidArgument, "%q has %d extents, but its commit saves no new content", path, len(extents))
	}
	if err := s.commitAttributes(path, commit); err != nil {
		return err
	}
	result.Version, result.ContentId = uint64(s.Revision()), commit.GetKeepContentId()
	return nil
}

// updateContent registers extents for a pending file, and commits it if asked to.
func (s *fileSaver) updateContent(update *pb.FileUpdate, extents []replication.Extent, result *pb.FileResult) error {
	announced, err := s.decodeAnnouncedExtents(update)
	if err != nil {
		return err
	}
	content, isNew, err := s.registerExtents(update, extents)
	if err != nil {
		return err
	}
	result.ContentId = uint64(content.ID)
	health := s.confirmed.NewHealthCheck(content.Policy)
	if update.GetCommit() != nil {
		err = s.commitContent(&content, update.GetCommit(), s.scanAllExtents(content, extents), health)
	} else {
		for _, extent := range extents {
			health.AddExtent(extent)
		}
	}
	result.DeficientExtents = health.Deficient
	if err == nil && content.Policy.MinReplicas > getFilePolicy(s.upload, update).MinReplicas {
		result.InheritedPolicy = pbconv.EncodePolicy(content.Policy)
	}

	if err == nil && content.IsPending() && len(extents)+len(announced) > 0 {
		err = s.recordPendingFile(content.Path)
	}

	switch {
	case !content.IsPending():
		result.Version, s.leastLease = uint64(s.Revision()), min(s.leastLease, health.LeastLease)
		if !isNew {
			s.DeleteRow(replication.EncodePendingKey(s.upload.ID, content.Path))
		}
		err = cmp.Or(s.reopenIfConfirmed(content.Path, update.GetCommit()), s.recordSavedEntry(namespace.Entry{Path: content.Path}),
			s.keepUnfinished(content.Path, update.GetCommit()))
	case isNew && (err != nil || len(extents)+len(announced) == 0):
		s.DiscardContent(content)
	default:
		s.WriteContent(&content)
		s.SetRow(replication.EncodePendingKey(s.upload.ID, content.Path), core.AppendInt64(nil, int64(content.ID)))
		for _, extent := range extents {
			s.RecordChange(changelog.Change{Kind: changelog.ExtentRegistered, Path: content.Path, Extent: extent.ExtentID})
		}
		for _, extent := range announced {
			s.RecordChange(changelog.Change{Kind: changelog.ExtentRegistered, Path: content.Path, Extent: core.ExtentID{Content: content.ID, Offset: extent.Offset}, Announced: &extent})
		}
	}
	return err
}

// registerExtents adds extents to the pending content of an update, and
// replaces each by its stored form. The caller must write or discard the content.
func (s *fileSaver) registerExtents(update *pb.FileUpdate, extents []replication.Extent) (content replication.Content, isNew bool, err error) {
	path := string(update.GetPath())
	previous, found, err := s.GetPendingContent(s.upload.ID, path)
	if err != nil {
		return replication.Content{}, false, err
	}
	content, isNew = previous, !found || update.GetRestart()
	if isNew {
		content = replication.Content{ID: s.AllocateContentID(), Path: path, Owner: s.upload.Owner, Upload: s.upload.ID}
	}
	content.Policy, content.Piece = getFilePolicy(s.upload, update), nil
	if update.PendingMode != nil {
		if content.PendingMode, err = s.RestrictPendingMode(path, update.GetPendingMode()&namespace.ModeMask&^update.GetClosedBits()); err != nil {
			return replication.Content{}, false, err
		}
	}
	registrations, err := s.PrepareRegistrations(s.upload.Generation, &content, extents, s.confirmed)
	if err != nil {
		return replication.Content{}, false, err
	}
	if found && isNew {
		s.DiscardContent(previous)
	}
	for index, change := range registrations {
		s.WriteRegistration(&content, change)
		extents[index] = change.Updated
	}
	return content, isNew, nil
}

// scanAllExtents iterates over the extents of a content. For a small file,
// registered is all of them, and the database is not read.
func (s *fileSaver) scanAllExtents(content replication.Content, registered []replication.Extent) core.Scan[replication.Extent] {
	if int64(len(registered)) < content.ExtentCount {
		return s.ScanExtents(content.ID, 0)
	}
	return func(yield func(replication.Extent, error) bool) {
		for _, extent := range registered {
			if !yield(extent, nil) {
				return
			}
		}
	}
}

// decodeAnnouncedExtents returns the extents that an update passes to followers before their replicas are sealed. Only the
// change log has them. Their keys derive from the upload's generation, so they name no allocation of another upload.
func (s *fileSaver) decodeAnnouncedExtents(update *pb.FileUpdate) ([]replication.Extent, error) {
	if len(update.GetAnnouncedExtents()) == 0 {
		return nil, nil
	}
	extents, err := replication.DecodeStoredExtents(&pb.FileUpdate{Path: update.GetPath(), Extents: update.GetAnnouncedExtents()}, s.upload.Generation)
	for _, extent := range extents {
		for index, replica := range extent.Replicas {
			if _, isKnown := s.Depots().Get(replica.Depot); !isKnown {
				return nil, core.Reject(connect.CodeInvalidArgument, "announced extent at offset %d names unknown depot %d", extent.Offset, replica.Depot)
			}
			extent.Replicas[index].Added = math.MaxInt64 // no sweep has renewed it
		}
	}
	return extents, err
}

// prefetchFileKeys prefetches the rows that saving the updates looks up: five for a new file, and each lookup
// would visit every level of the database. It changes only their speed, never their results.
func (t *Transaction) prefetchFileKeys(upload pending.Upload, updates []*pb.FileUpdate) error {
	itemCount := len(updates)
	for _, update := range updates {
		itemCount += len(update.GetExtents())
	}
	if itemCount < replication.MinPrefetchCount {
		return nil
	}
	var keys [][]byte
	parents := map[string]namespace.Entry{}
	for _, update := range updates {
		path := string(update.GetPath())
		if len(path) < 2 || path[0] != '/' || update.GetDeclaration() != nil {
			continue
		}
		keys = append(keys, replication.EncodePendingKey(upload.ID, path))
		for _, extent := range update.GetExtents() {
			digest := extent.GetDigest()
			keys = append(keys, replication.EncodeRegistrationPrefix(upload.Generation, path, extent.GetOffset()).WithBytes(digest[:min(len(digest), replication.KeyPrefixSize)]))
		}
		parentPath, name := core.SplitPath(path)
		parent, isKnown := parents[parentPath]
		if !isKnown && core.ValidatePath(parentPath) == nil {
			parent, _, _ = t.Access.GetEntry(parentPath) // saving the update repeats the lookup, and reports its error
			parents[parentPath] = parent
		}
		if parent.IsDirectory() {
			directoryKey := namespace.EncodeEntryKey(parent.Directory, name).WithString("/")
			keys = append(keys, directoryKey[:len(directoryKey)-1], directoryKey, t.EncodeMissingKey(pending.MarkID{Upload: upload.ID, Directory: parent.Directory}, name))
		}
	}
	// Only this command can create directories and contents beyond the last ones.
	return t.Rows.Prefetch(keys,
		rowstore.WithPrefix(core.NewKey(core.TableEntry)).StartAt(namespace.EncodeEntryKey(max(t.LastDirectory, core.LastReservedDirectory)+1, "")),
		rowstore.WithPrefix(core.NewKey(core.TableContent)).StartAt(core.NewKey(core.TableContent).WithContent(t.LastContent+1)),
		rowstore.WithPrefix(core.NewKey(core.TableUnsettled)).StartAt(core.NewKey(core.TableUnsettled).WithContent(t.LastContent+1)))
}

// commitSymlink saves a symlink, or issues a receipt for one. It applies from format 4 on.
func (s *fileSaver) commitSymlink(destination privacy.Target, commit *pb.FileCommit) error {
	existing, linkTarget := destination.Existing, commit.GetAttributes().GetLinkTarget()
	hasSameTarget := existing != nil && existing.IsSymlink() && bytes.Equal(existing.Attributes.GetLinkTarget(), linkTarget)
	switch {
	case commit.GetIsReceipt() && hasSameTarget:
		return s.issueReceipt(*existing, replication.Content{}, commit.GetAttributes().GetSourceFingerprint())
	case commit.GetIsReceipt():
		return core.Reject(connect.CodeAborted, "%q is no longer a symlink to %q", destination.Path, linkTarget)
	case hasSameTarget:
		commit = s.InheritOnlyCopy(commit, existing)
	default:
		if err := s.PreserveOnlyCopy(&destination, commit); err != nil {
			return err
		}
	}
	entry, err := s.PutEntry(destination, namespace.Entry{Attributes: commit.GetAttributes()})
	if err != nil {
		return err
	}
	return s.recordSavedEntry(entry)
}

// issueReceipt stores the fingerprint of a file that is known to have the expected content. Readers see no change.
func (s *fileSaver) issueReceipt(file namespace.Entry, content replication.Content, sourceFingerprint []byte) error {
	if content.ExpiresAt != 0 && s.upload.Policy.Retention == 0 {
		return core.Reject(connect.CodeAborted, "%q has been given a retention", file.Path)
	}
	summary := &s.GetTreeChange(file.Parent).Summary
	namespace.AddEntry(summary, file, -1)
	file.Attributes = proto.CloneOf(file.Attributes)
	file.Attributes.SourceFingerprint = sourceFingerprint
	namespace.AddEntry(summary, file, 1)
	s.SetEntryRow(file)
	return nil
}

// saveStagedEntry is saveFile for a staged path.
func (s *fileSaver) saveStagedEntry(staged exnode.StagedPath, update *pb.FileUpdate, extents []replication.Extent, result *pb.FileResult) error {
	path, commit := string(update.GetPath()), update.GetCommit()
	_, name := core.SplitPath(staged.Directory)
	if s.upload.HasParts() && name == s.upload.FormatStagingName(pending.WholeVersion) && !s.PredatesFormat(6) {
		return s.resendSealedFile(update, extents, result)
	} else if name != s.upload.GetStagingName() || staged.FinalPath == "" || s.IsStagedPath(staged.FinalPath) {
		return privacy.NewReservedPathError(path)
	} else if commit.GetIsReceipt() {
		return core.Reject(connect.CodeFailedPrecondition, "%q is not published, so its source must stay", staged.FinalPath)
	} else if err := cmp.Or(s.output.CheckOutputPath(staged.OutputPath), s.output.CheckRunAcceptsChanges()); err != nil {
		return err
	} else if err := s.output.RecordPartChange(staged.OutputPath); err != nil {
		return err
	}
	s.Saving.IsStaged = true
	switch {
	case update.GetDiscardsStaged():
		return s.discardStagedEntry(path)
	case update.GetDeclaration() != nil && commit == nil:
		result.Version = uint64(s.Revision())
		return nil
	case commit.GetAttributes().GetType() == pb.FileType_FILE_TYPE_DIRECTORY && !commit.GetHasNoStaleEntries() && !s.PredatesFormat(6):
		mode, err := s.LimitStagedDirectoryMode(path, commit.GetAttributes().GetMode())
		if err != nil {
			return err
		}
		update = proto.CloneOf(update)
		update.Commit.Attributes.Mode = mode
	}
	return s.saveEntry(update, extents, result)
}

// resendSealedFile lets a part replace the replicas of a file that it has sealed, and rejects any other change of the whole.
func (s *fileSaver) resendSealedFile(update *pb.FileUpdate, extents []replication.Extent, result *pb.FileResult) error {
	path, commit := string(update.GetPath()), update.GetCommit()
	existing, _, err := s.Access.GetEntry(path)
	if err := cmp.Or(err, s.output.CheckWithinRoot(path)); err != nil {
		return err
	}
	isSameFile := commit.GetIsSameContent() && existing.Content == exnode.ContentID(commit.GetSameContentId()) && existing.Size == commit.GetSize() &&
		commit.GetAttributes().GetType() == pb.FileType_FILE_TYPE_FILE && commit.GetKeepContentId() == 0 && !commit.GetIsReceipt()
	if !existing.IsFile() || commit != nil && !isSameFile || update.GetDiscardsStaged() || update.GetDeclaration() != nil {
		return privacy.NewReservedPathError(path)
	}
	s.Saving.IsStaged = true
	return s.saveEntry(update, extents, result)
}

func (s *fileSaver) discardStagedEntry(path string) error {
	entry, found, err := s.Access.GetEntry(path)
	if !found {
		return err
	}
	return cmp.Or(s.PurgeEntry(entry), s.DeleteEmptyStagingDirectory(*entry.Above))
}
