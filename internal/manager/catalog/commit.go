package catalog

import (
	"cmp"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// checkManagerSites refuses a file whose exNode would be stored at fewer sites
// than its data. The state machine decides, not the handler, so that the retry
// of a command that took effect is never refused.
func checkManagerSites(liveSites uint32, policy exnode.Policy) error {
	if int(liveSites) < policy.MinReplicas {
		return reject(connect.CodeResourceExhausted, "too few sites: %d replicas need managers at as many sites, but only %d have a live manager", policy.MinReplicas, liveSites)
	}
	return nil
}

// prepareCommit returns the target of a commit. It rejects a commit whose conditions do not hold.
func (t *transaction) prepareCommit(path string, commit *pb.FileCommit) (target, error) {
	if err := cmp.Or(validateAttributes(commit.GetAttributes()), validateChecksums(commit.GetChecksums())); err != nil {
		return target{}, err
	}
	if err := t.checkRequiredDirectory(string(commit.GetRequiredDirectory())); err != nil {
		return target{}, err
	}
	destination, err := t.findCommitTarget(path, commit.GetAttributes().GetType())
	if err == nil && commit.IfVersion != nil {
		err = t.checkUnchangedSince(path, destination.existing, exnode.Version(commit.GetIfVersion()))
	}
	if err == nil && commit.IfOnlyCopyVersion != nil && t.isOnlyCopy(destination.existing) {
		err = t.checkUnchangedSince(path, destination.existing, exnode.Version(commit.GetIfOnlyCopyVersion()))
	}
	return destination, err
}

func (t *transaction) checkRequiredDirectory(path string) (err error) {
	if path != "" {
		_, err = t.requireDirectory(path)
	}
	return err
}

func (t *transaction) requireDirectory(path string) (Entry, error) {
	entry, err := t.access.RequireEntry(path)
	if err == nil && !entry.IsDirectory() {
		err = reject(connect.CodeNotFound, "%q is not a directory", path)
	}
	return entry, err
}

func (r *reader) checkUnchangedSince(path string, existing *Entry, version exnode.Version) error {
	if existing == nil {
		if version != 0 {
			return reject(connect.CodeAborted, "%q does not exist, expected version %d", path, version)
		}
		return nil
	}
	changed := existing.Revision
	if existing.IsFile() {
		content, err := r.RequireContent(existing.Content)
		if err != nil {
			return err
		}
		changed = NewFile(*existing, content).PolicyVersion
	}
	return r.checkVersionCondition(path, changed, version)
}

// commitAttributes saves a directory, a symlink, or new attributes and retention for a saved file.
func (s *fileSaver) commitAttributes(path string, commit *pb.FileCommit) error {
	destination, err := s.prepareCommit(path, commit)
	if err != nil {
		return err
	}
	entry, existing := Entry{Attributes: commit.GetAttributes()}, destination.existing
	if entry.isSymlink() && !s.predatesFormat(4) {
		return s.commitSymlink(destination, commit)
	} else if !entry.IsFile() {
		if err := s.preserveOnlyCopy(&destination, commit); err != nil {
			return err
		}
		if entry, err = s.putEntry(destination, entry); err != nil || existing != nil && existing.IsDirectory() {
			return err
		}
		return s.recordSavedEntry(entry)
	}
	if existing == nil || existing.Content != exnode.ContentID(commit.GetKeepContentId()) {
		return reject(connect.CodeAborted, "%q no longer has content %d", path, commit.GetKeepContentId())
	}
	content, err := s.RequireContent(existing.Content)
	if err != nil {
		return err
	}
	if commit.GetIsReceipt() {
		return s.issueReceipt(*existing, content, entry.Attributes.GetSourceFingerprint())
	}
	content.Version = s.revision
	s.reportLostExpiry(content, s.upload.Policy)
	s.setRetention(&content, s.upload.Policy.Retention, content)
	s.writeContent(&content)
	if _, err := s.updateAttributes(*existing, s.inheritOnlyCopy(commit, existing).GetAttributes()); err != nil {
		return err
	}
	return s.confirmName(s.upload, destination.ancestor, existing.name)
}

// getReplacedContent returns the content of existing, or the zero value unless it is a regular
// file. A command of format 1 inherits nothing from it, and so gets the zero value too.
func (t *transaction) getReplacedContent(existing *Entry) (Content, error) {
	if existing == nil || !existing.IsFile() || t.isFormat1Command {
		return Content{}, nil
	}
	content, err := t.RequireContent(existing.Content)
	return content.withoutRulePins(), err
}

// inheritPolicy gives a pending content the policy of existing, which may be nil, and returns the content of that.
// A staged file that replaces nothing inherits from the one at its final path.
func (t *transaction) inheritPolicy(content *Content, commit *pb.FileCommit, existing *Entry) (_ Content, err error) {
	predecessor := existing
	if existing == nil {
		if predecessor, err = t.findStagedPredecessor(content.Path, pb.FileType_FILE_TYPE_FILE); err != nil {
			return Content{}, err
		}
	}
	replaced, err := t.getReplacedContent(predecessor)
	if err == nil {
		replaced, err = t.withdrawAdditionsOverQuota(replaced, commit.GetSize())
	}
	if err == nil && replaced.ID != 0 {
		t.reportLostExpiry(replaced, content.Policy)
		content.Policy = content.Policy.Inherit(replaced.Policy, commit.GetSetsMinReplicas())
		content.Additions = fitAdditions(replaced.Additions, content.Policy)
	}
	if existing == nil {
		return Content{}, err
	}
	return replaced, err
}

// commitContent saves a pending content if all its extents pass the health check. Otherwise it
// writes nothing, and health lists the deficient extents. Either way, content has inherited the
// policy of the file at its path. It stays pending if that has raised its k, which the command
// has then not been confirmed for.
func (t *transaction) commitContent(content *Content, commit *pb.FileCommit, extents Scan[Extent], health *healthCheck) error {
	destination, err := t.prepareCommit(content.Path, commit)
	if err != nil {
		return err
	}
	confirmedReplicas := content.Policy.MinReplicas
	replaced, err := t.inheritPolicy(content, commit, destination.existing)
	if err != nil {
		return err
	}
	health.minReplicas = content.Policy.MinReplicas
	prefix, err := t.checkPrefix(commit, destination.existing, replaced, content.Policy.Retention, health)
	if err != nil {
		return err
	}
	end, isContiguous := commit.GetPrefixLength(), true
	var unsettled []Extent
	for extent, err := range extents {
		if err != nil {
			return err
		}
		end, isContiguous = extent.End(), isContiguous && extent.Offset == end
		health.addExtent(extent)
		if !IsSettled(extent, content.Policy, t.depots) {
			unsettled = append(unsettled, extent)
		}
	}
	if size := commit.GetSize(); !isContiguous || end != size {
		return reject(connect.CodeFailedPrecondition, "%q has size %d, but its extents hold %d bytes and end at offset %d", content.Path, size, content.Size, end)
	}
	if len(health.deficient) > 0 || content.Policy.MinReplicas > confirmedReplicas {
		return nil
	}
	if len(prefix) > 0 {
		if err := t.takeOverPrefix(content, prefix, *destination.existing, replaced); err != nil {
			return err
		}
		destination.existing, destination.unlinked = nil, destination.existing
	}
	if t.predatesFormat(4) { // publishContent does it otherwise
		if err := t.preserveOnlyCopy(&destination, commit); err != nil {
			return err
		}
	}
	if !commit.GetIsSameContent() {
		replaced = Content{}
	}
	if err := t.publishContent(content, commit, destination, replaced); err != nil {
		return err
	}
	for _, extent := range unsettled {
		t.writeReplicas(content, extent, selectVerifiedReplicas(extent, health.confirmation))
	}
	return nil
}

// selectVerifiedReplicas drops the replicas that are lost or that no depot ever confirmed.
func selectVerifiedReplicas(extent Extent, confirmed *confirmation) []Replica {
	var verified []Replica
	for _, replica := range extent.Replicas {
		if state := confirmed.getState(extent.Content, replica); state == exnode.StateVerified || state == exnode.StateAbsent {
			replica.State = state
		}
		if replica.State == exnode.StateVerified {
			verified = append(verified, replica)
		}
	}
	return verified
}

// publishContent makes content the saved file at the result of prepareCommit. unchanged is as in setRetention.
func (t *transaction) publishContent(content *Content, commit *pb.FileCommit, destination target, unchanged Content) error {
	replaced := destination.existing
	// Another writer may have replaced the content that the client compared.
	isSameContent := unchanged.ID != 0 && (t.predatesFormat(4) || unchanged.ID == exnode.ContentID(commit.GetSameContentId()))
	if !isSameContent && !t.predatesFormat(4) && !t.saving.isStaged {
		if err := t.preserveOnlyCopy(&destination, commit); err != nil {
			return err
		}
	}
	mayBeAppend := len(commit.GetAttributes().GetSourceFingerprint()) == 0 && (commit.IfVersion != nil || t.isOnlyCopy(destination.existing))
	if isSameContent || mayBeAppend {
		commit = t.inheritOnlyCopy(commit, destination.existing)
	}
	// A tree's upload declares which of its files are half written. Any other writer saves a whole one.
	if destination.existing != nil && t.saving.upload.Kind == pb.UploadKind_UPLOAD_KIND_UNSPECIFIED {
		if _, err := t.takeOpenName(*destination.existing); err != nil {
			return err
		}
	}
	entry := Entry{Attributes: chooseAttributes(commit, replaced), Content: content.ID, Size: content.Size}
	if isSameContent && destination.existing != nil {
		entry.LinkRevision, entry.output = destination.existing.LinkRevision, destination.existing.output // subscribers have these bytes already
	}
	if isSameContent && destination.existing != nil && destination.existing.GetOutputPath() != "" { // which stays published
		change := t.getTreeChange(destination.existing.parent)
		defer func(hadNameChange bool) { change.hasNameChange = hadNameChange }(change.hasNameChange)
	}
	entry, err := t.putEntry(destination, entry)
	if err != nil {
		return err
	}
	content.Checksums = commit.GetChecksums()
	t.setRetention(content, content.Policy.Retention, unchanged)
	t.linkContent(content, entry)
	return nil
}

// chooseAttributes returns the attributes of a new content. replaced is nil at an unused path.
func chooseAttributes(commit *pb.FileCommit, replaced *Entry) *pb.Attributes {
	if !commit.GetKeepsMode() || replaced == nil || !replaced.IsFile() {
		return commit.GetAttributes()
	}
	attributes := proto.CloneOf(commit.GetAttributes())
	attributes.Mode = replaced.Attributes.GetMode()
	return attributes
}

// computeExpiryTime allows for the lag of catalog time, which must not shorten retention. The tick that is in flight
// and the one after it can each add up to maxTickIntervals of the time before this command.
func (s *state) computeExpiryTime(retention time.Duration) Time {
	lag := 2 * maxTickIntervals * s.settings.GetTickInterval()
	if s.predatesFormat(5) {
		lag = s.settings.GetTickInterval()
	}
	return s.time.Add(lag).Add(retention)
}

// setRetention starts a saved content's retention anew. unchanged, if set, is the saved content with
// the same bytes, whose life is never shortened. The caller must call writeContent afterwards.
func (t *transaction) setRetention(content *Content, retention time.Duration, unchanged Content) {
	if t.isFormat1Command {
		unchanged = Content{}
	}
	if unchanged.ID != 0 && unchanged.ExpiresAt == 0 {
		retention = 0
	}
	var expiresAt Time
	if content.Policy.Retention = retention; retention > 0 {
		expiresAt = max(t.computeExpiryTime(retention), unchanged.ExpiresAt)
	}
	t.setExpiryTime(content, expiresAt)
}

// reportLostExpiry tells the client if the file that it saves with policy makes the path of replaced permanent.
func (t *transaction) reportLostExpiry(replaced Content, policy exnode.Policy) {
	if t.saving.result != nil && !t.predatesFormat(5) {
		t.saving.result.HasLostExpiry = replaced.ExpiresAt != 0 && policy.Retention == 0
	}
}
