package saving

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// prepareCommit returns the target of a commit. It rejects a commit whose conditions do not hold.
func (t *Transaction) prepareCommit(path string, commit *pb.FileCommit) (privacy.Target, error) {
	if err := cmp.Or(namespace.ValidateAttributes(commit.GetAttributes()), replication.ValidateChecksums(commit.GetChecksums())); err != nil {
		return privacy.Target{}, err
	}
	if err := t.CheckRequiredDirectory(string(commit.GetRequiredDirectory())); err != nil {
		return privacy.Target{}, err
	}
	destination, err := t.FindCommitTarget(path, commit.GetAttributes().GetType())
	if err == nil && commit.IfVersion != nil {
		err = t.CheckUnchangedSince(path, destination.Existing, exnode.Version(commit.GetIfVersion()))
	}
	if err == nil && commit.IfOnlyCopyVersion != nil && t.IsOnlyCopy(destination.Existing) {
		err = t.CheckUnchangedSince(path, destination.Existing, exnode.Version(commit.GetIfOnlyCopyVersion()))
	}
	return destination, err
}

// commitAttributes saves a directory, a symlink, or new attributes and retention for a saved file.
func (s *fileSaver) commitAttributes(path string, commit *pb.FileCommit) error {
	destination, err := s.prepareCommit(path, commit)
	if err != nil {
		return err
	}
	entry, existing := namespace.Entry{Attributes: commit.GetAttributes()}, destination.Existing
	if entry.IsSymlink() && !s.PredatesFormat(4) {
		return s.commitSymlink(destination, commit)
	} else if !entry.IsFile() {
		if err := s.PreserveOnlyCopy(&destination, commit); err != nil {
			return err
		}
		if existing != nil && s.upload.Policy.Retention == 0 {
			existing.HasRetention = false
		}
		if entry, err = s.PutEntry(destination, entry); err != nil || existing != nil && existing.IsDirectory() {
			return err
		}
		return s.recordSavedEntry(entry)
	}
	if existing == nil || existing.Content != exnode.ContentID(commit.GetKeepContentId()) {
		return core.Reject(connect.CodeAborted, "%q no longer has content %d", path, commit.GetKeepContentId())
	}
	content, err := s.RequireContent(existing.Content)
	if err != nil {
		return err
	}
	if s.DropVoidExpiry(*existing, &content); commit.GetIsReceipt() {
		return s.issueReceipt(*existing, content, entry.Attributes.GetSourceFingerprint())
	}
	content.Version = s.Revision()
	s.reportLostExpiry(content, s.upload.Policy)
	s.setRetention(&content, s.upload.Policy.Retention, content)
	s.WriteContent(&content)
	if _, err := s.UpdateAttributes(*existing, s.InheritOnlyCopy(commit, existing).GetAttributes()); err != nil {
		return err
	}
	return s.ConfirmName(s.upload, destination.Ancestor, existing.Name)
}

// getReplacedContent returns the content of existing, or the zero value unless it is a regular
// file. A command of format 1 inherits nothing from it, and so gets the zero value too.
func (t *Transaction) getReplacedContent(existing *namespace.Entry) (replication.Content, error) {
	if existing == nil || !existing.IsFile() || t.IsFormat1Command {
		return replication.Content{}, nil
	}
	content, err := t.RequireContent(existing.Content)
	t.DropVoidExpiry(*existing, &content)
	return content.WithoutRulePins(), err
}

// inheritPolicy gives a pending content the policy of existing, which may be nil, and returns the content of that.
// A staged file that replaces nothing inherits from the one at its final path.
func (t *Transaction) inheritPolicy(content *replication.Content, commit *pb.FileCommit, existing *namespace.Entry) (_ replication.Content, err error) {
	predecessor := existing
	if existing == nil {
		if predecessor, err = t.FindStagedPredecessor(content.Path, pb.FileType_FILE_TYPE_FILE); err != nil {
			return replication.Content{}, err
		}
	}
	replaced, err := t.getReplacedContent(predecessor)
	if err == nil {
		replaced, err = t.WithdrawRefusedAdditions(predecessor, replaced, t.describeSuccessor(predecessor, commit, commit.GetSize()))
	}
	if err == nil && replaced.ID != 0 {
		t.reportLostExpiry(replaced, content.Policy)
		content.Policy = content.Policy.Inherit(replaced.Policy, commit.GetSetsMinReplicas())
		content.Additions = replication.FitAdditions(replaced.Additions, content.Policy)
		t.inheritRevisions(content, commit, replaced)
	}
	if existing == nil {
		return replication.Content{}, err
	}
	return replaced, err
}

// describeSuccessor returns the owner, group, mode and size of the file that commit saves in place of replaced, which may be nil.
func (t *Transaction) describeSuccessor(replaced *namespace.Entry, commit *pb.FileCommit, size int64) namespace.Entry {
	return namespace.Entry{Attributes: chooseAttributes(commit, replaced), Owner: t.Caller.GetName(), Group: cmp.Or(replaced, &namespace.Entry{}).Group, Size: size}
}

// inheritRevisions accompanies the inheritance of the policy of replaced.
func (t *Transaction) inheritRevisions(content *replication.Content, commit *pb.FileCommit, replaced replication.Content) {
	if replaced.ID == 0 || t.PredatesFormat(6) {
		return
	}
	content.Revisions.Creation = t.Revision()
	if content.Revisions = content.Revisions.Inherit(replaced.Revisions); commit.GetSetsMinReplicas() {
		content.Revisions.MinReplicas = t.Revision()
	}
}

// commitContent saves a pending content if all its extents pass the health check. Otherwise it
// writes nothing, and health lists the deficient extents. Either way, content has inherited the
// policy of the file at its path. It stays pending if that has raised its k, which the command
// has then not been confirmed for.
func (t *Transaction) commitContent(content *replication.Content, commit *pb.FileCommit, extents core.Scan[replication.Extent], health *replication.HealthCheck) error {
	destination, err := t.prepareCommit(content.Path, commit)
	if err != nil {
		return err
	}
	confirmedReplicas := content.Policy.MinReplicas
	replaced, err := t.inheritPolicy(content, commit, destination.Existing)
	if err != nil {
		return err
	}
	health.MinReplicas = content.Policy.MinReplicas
	prefix, err := t.checkPrefix(commit, destination.Existing, replaced, content.Policy.Retention, health)
	if err != nil {
		return err
	}
	end, isContiguous := commit.GetPrefixLength(), true
	var unsettled []replication.Extent
	for extent, err := range extents {
		if err != nil {
			return err
		}
		end, isContiguous = extent.End(), isContiguous && extent.Offset == end
		health.AddExtent(extent)
		if !replication.IsSettled(extent, content.Policy, t.Depots()) {
			unsettled = append(unsettled, extent)
		}
	}
	if size := commit.GetSize(); !isContiguous || end != size {
		return core.Reject(connect.CodeFailedPrecondition, "%q has size %d, but its extents hold %d bytes and end at offset %d", content.Path, size, content.Size, end)
	}
	if len(health.Deficient) > 0 || content.Policy.MinReplicas > confirmedReplicas {
		return nil
	}
	if len(prefix) > 0 {
		if err := t.takeOverPrefix(content, prefix, *destination.Existing, replaced); err != nil {
			return err
		}
		destination.Existing, destination.Unlinked = nil, destination.Existing
	}
	if t.PredatesFormat(4) { // publishContent does it otherwise
		if err := t.PreserveOnlyCopy(&destination, commit); err != nil {
			return err
		}
	}
	if !commit.GetIsSameContent() {
		replaced = replication.Content{}
	}
	if err := t.publishContent(content, commit, destination, replaced); err != nil {
		return err
	}
	for _, extent := range unsettled {
		t.WriteReplicas(content, extent, selectVerifiedReplicas(extent, health.Confirmation))
	}
	return nil
}

// selectVerifiedReplicas drops the replicas that are lost or that no depot ever confirmed.
func selectVerifiedReplicas(extent replication.Extent, confirmed *replication.Confirmation) []replication.Replica {
	var verified []replication.Replica
	for _, replica := range extent.Replicas {
		if state := confirmed.GetState(extent.Content, replica); state == exnode.StateVerified || state == exnode.StateAbsent {
			replica.State = state
		}
		if replica.State == exnode.StateVerified {
			verified = append(verified, replica)
		}
	}
	return verified
}

// publishContent makes content the saved file at the result of prepareCommit. unchanged is as in setRetention.
func (t *Transaction) publishContent(content *replication.Content, commit *pb.FileCommit, destination privacy.Target, unchanged replication.Content) error {
	replaced := destination.Existing
	// Another writer may have replaced the content that the client compared.
	isSameContent := unchanged.ID != 0 && (t.PredatesFormat(4) || unchanged.ID == exnode.ContentID(commit.GetSameContentId()))
	if !isSameContent && !t.PredatesFormat(4) && !t.Saving.IsStaged {
		if err := t.PreserveOnlyCopy(&destination, commit); err != nil {
			return err
		}
	}
	mayBeAppend := len(commit.GetAttributes().GetSourceFingerprint()) == 0 && (commit.IfVersion != nil || t.IsOnlyCopy(destination.Existing))
	if isSameContent || mayBeAppend {
		commit = t.InheritOnlyCopy(commit, destination.Existing)
	}
	// A tree's upload declares which of its files are half written. Any other writer saves a whole one.
	if destination.Existing != nil && t.Saving.Upload.Kind == pb.UploadKind_UPLOAD_KIND_UNSPECIFIED {
		if _, err := t.TakeOpenName(*destination.Existing); err != nil {
			return err
		}
	}
	entry := namespace.Entry{Attributes: chooseAttributes(commit, replaced), Content: content.ID, Size: content.Size}
	if isSameContent && destination.Existing != nil {
		entry.LinkRevision, entry.Output = destination.Existing.LinkRevision, destination.Existing.Output // subscribers have these bytes already
	}
	if isSameContent && destination.Existing != nil && destination.Existing.GetOutputPath() != "" { // which stays published
		change := t.GetTreeChange(destination.Existing.Parent)
		defer func(hadNameChange bool) { change.HasNameChange = hadNameChange }(change.HasNameChange)
	}
	entry, err := t.PutEntry(destination, entry)
	if err != nil {
		return err
	}
	if content.Checksums = commit.GetChecksums(); content.Revisions.Creation == 0 && !t.PredatesFormat(6) {
		content.Revisions.Creation = t.Revision()
	}
	if content.Policy.Retention > 0 && !t.PredatesFormat(6) {
		content.RetentionRoot = unchanged.RetentionRoot
		if t.Saving.IsStaged {
			unchanged, err = t.findUnchangedPredecessor(*content, entry)
		}
	}
	t.setRetention(content, content.Policy.Retention, unchanged)
	t.LinkContent(content, entry)
	return err
}

// findUnchangedPredecessor returns the content at the final path of a staged file, or the zero value if that has other bytes.
// Where digests do not tell, because the extents are cut differently or are too many, the modification time does.
func (t *Transaction) findUnchangedPredecessor(content replication.Content, staged namespace.Entry) (replication.Content, error) {
	entry, err := t.FindStagedPredecessor(staged.Path, pb.FileType_FILE_TYPE_FILE)
	if entry == nil || entry.Size != content.Size {
		return replication.Content{}, err
	}
	predecessor, contentErr := t.getReplacedContent(entry)
	former, hasMore, formerErr := core.Collect(t.ScanExtents(predecessor.ID, 0), core.BatchLimit)
	extents, _, extentsErr := core.Collect(t.ScanExtents(content.ID, 0), core.BatchLimit)
	isSame := slices.EqualFunc(former, extents, replication.Extent.HasSameBytes)
	if isSame && hasMore || !slices.EqualFunc(former, extents, func(a, b replication.Extent) bool { return a.Length == b.Length }) {
		isSame = entry.Attributes.GetModTimeSeconds() == staged.Attributes.GetModTimeSeconds()
	}
	if !isSame {
		predecessor = replication.Content{}
	}
	return predecessor, cmp.Or(err, contentErr, formerErr, extentsErr)
}

// chooseAttributes returns the attributes of a new content. replaced is nil at an unused path.
func chooseAttributes(commit *pb.FileCommit, replaced *namespace.Entry) *pb.Attributes {
	if !commit.GetKeepsMode() || replaced == nil || !replaced.IsFile() {
		return commit.GetAttributes()
	}
	attributes := proto.CloneOf(commit.GetAttributes())
	attributes.Mode = replaced.Attributes.GetMode()
	return attributes
}

// setRetention starts a saved content's retention anew. unchanged, if set, is the saved content with
// the same bytes, whose life is never shortened. The caller must call WriteContent afterwards.
func (t *Transaction) setRetention(content *replication.Content, retention time.Duration, unchanged replication.Content) {
	if t.IsFormat1Command {
		unchanged = replication.Content{}
	}
	if revisions := &content.Revisions; revisions.Creation != t.Revision() && !t.PredatesFormat(6) {
		if revisions.Save, revisions.Retention = t.Revision(), t.Revision(); unchanged.ID != 0 && retention > 0 {
			revisions.Retention = unchanged.Revisions.Retention // an earlier task may still extend its life
		}
	}
	if unchanged.ID != 0 && unchanged.ExpiresAt == 0 {
		retention = 0
	}
	var expiresAt core.Time
	if content.Policy.Retention = retention; retention > 0 {
		expiresAt, content.Revisions.IsPermanent = max(t.ComputeExpiryTime(retention), unchanged.ExpiresAt), false
	}
	t.SetExpiryTime(content, expiresAt)
}

// reportLostExpiry tells the client if the file that it saves with policy makes the path of replaced permanent.
func (t *Transaction) reportLostExpiry(replaced replication.Content, policy exnode.Policy) {
	if t.Saving.Result != nil && !t.PredatesFormat(5) {
		t.Saving.Result.HasLostExpiry = replaced.ExpiresAt != 0 && policy.Retention == 0
	}
}
