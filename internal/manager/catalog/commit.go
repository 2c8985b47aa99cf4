package catalog

import (
	"time"

	"connectrpc.com/connect"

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

// prepareCommit returns the entry that a commit would write, and the one that
// it would replace, if any. It rejects a commit whose conditions do not hold.
func (t *transaction) prepareCommit(path string, commit *pb.FileCommit) (entry Entry, existing *Entry, err error) {
	if err := validateAttributes(commit.GetAttributes()); err != nil {
		return Entry{}, nil, err
	}
	if err := t.checkRequiredDirectory(string(commit.GetRequiredDirectory())); err != nil {
		return Entry{}, nil, err
	}
	entry = Entry{Path: path, Attributes: commit.GetAttributes(), Owner: t.caller.GetName()}
	if existing, err = t.getReplacedEntry(entry); err == nil && commit.IfVersion != nil {
		err = t.checkUnchangedSince(path, existing, exnode.Version(commit.GetIfVersion()))
	}
	return entry, existing, err
}

func (t *transaction) checkRequiredDirectory(path string) error {
	if path == "" {
		return nil
	}
	entry, err := t.RequireEntry(path)
	if err == nil && !entry.IsDirectory() {
		return reject(connect.CodeNotFound, "%q is not a directory", path)
	}
	return err
}

func (t *transaction) checkUnchangedSince(path string, existing *Entry, version exnode.Version) error {
	if existing == nil {
		if version != 0 {
			return reject(connect.CodeAborted, "%q does not exist, expected version %d", path, version)
		}
		return nil
	}
	changed := existing.Revision
	if existing.IsFile() {
		content, err := t.RequireContent(existing.Content)
		if err != nil {
			return err
		}
		changed = content.PolicyVersion
	}
	return t.checkVersionCondition(path, changed, version)
}

// commitAttributes saves a directory, a symlink, or new attributes and retention for a saved file.
func (t *transaction) commitAttributes(path string, commit *pb.FileCommit, retention time.Duration) error {
	entry, existing, err := t.prepareCommit(path, commit)
	if err != nil {
		return err
	}
	if !entry.IsFile() {
		return t.replaceEntry(existing, entry)
	}
	if existing == nil || existing.Content != exnode.ContentID(commit.GetKeepContentId()) {
		return reject(connect.CodeAborted, "%q no longer has content %d", path, commit.GetKeepContentId())
	}
	content, err := t.RequireContent(existing.Content)
	if err != nil {
		return err
	}
	content.Version, existing.Attributes = t.revision, entry.Attributes
	t.setRetention(&content, retention, content)
	t.writeContent(&content)
	t.writeEntry(*existing)
	return nil
}

// getReplacedContent returns the content of existing, or the zero value unless it is a regular file.
func (t *transaction) getReplacedContent(existing *Entry) (Content, error) {
	if existing == nil || !existing.IsFile() {
		return Content{}, nil
	}
	return t.RequireContent(existing.Content)
}

// commitContent saves a pending content if all its extents pass the health check. Otherwise it
// writes nothing, and health lists the deficient extents. Either way, content has inherited the
// policy of the file at its path. It stays pending if that has raised its k, which the command
// has then not been confirmed for.
func (t *transaction) commitContent(content *Content, commit *pb.FileCommit, extents Scan[Extent], health *healthCheck) error {
	entry, existing, err := t.prepareCommit(content.Path, commit)
	if err != nil {
		return err
	}
	replaced, err := t.getReplacedContent(existing)
	if err != nil {
		return err
	}
	confirmedReplicas := content.Policy.MinReplicas
	if replaced.ID != 0 {
		content.Policy = content.Policy.Inherit(replaced.Policy, commit.GetSetsMinReplicas())
		health.minReplicas = content.Policy.MinReplicas
	}
	var end int64
	var unsettled []Extent
	for extent, err := range extents {
		if err != nil {
			return err
		}
		end = extent.End()
		health.addExtent(extent)
		if !IsSettled(extent, content.Policy, t.depots) {
			unsettled = append(unsettled, extent)
		}
	}
	if size := commit.GetSize(); content.Size != size || end != size {
		return reject(connect.CodeFailedPrecondition, "%q has size %d, but its extents hold %d bytes and end at offset %d", content.Path, size, content.Size, end)
	}
	if len(health.deficient) > 0 || content.Policy.MinReplicas > confirmedReplicas {
		return nil
	}
	if !commit.GetIsSameContent() {
		replaced = Content{}
	}
	if err := t.publishContent(content, entry, existing, replaced); err != nil {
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

// publishContent makes content the saved file at the path of entry. If it is rejected, it has written nothing.
// unchanged is as in setRetention.
func (t *transaction) publishContent(content *Content, entry Entry, existing *Entry, unchanged Content) error {
	entry.Content, entry.Size = content.ID, content.Size
	if err := t.replaceEntry(existing, entry); err != nil {
		return err
	}
	content.Upload, content.Version, content.PolicyVersion = 0, t.revision, t.revision
	t.setRetention(content, content.Policy.Retention, unchanged)
	t.writeContent(content)
	t.counters.Files++
	t.counters.Bytes += content.Size
	return nil
}

// setRetention starts a saved content's retention anew. unchanged, if set, is the saved content with
// the same bytes, whose life is never shortened. The caller must call writeContent afterwards.
func (t *transaction) setRetention(content *Content, retention time.Duration, unchanged Content) {
	if content.ExpiresAt != 0 {
		t.deleteRow(encodeExpiryKey(*content))
	}
	if unchanged.ID != 0 && unchanged.ExpiresAt == 0 {
		retention = 0
	}
	content.Policy.Retention, content.ExpiresAt = retention, 0
	if retention > 0 {
		// Catalog time lags by up to one tick, which must not shorten the retention.
		content.ExpiresAt = max(t.time.Add(t.settings.GetTickInterval()).Add(retention), unchanged.ExpiresAt)
		t.setRow(encodeExpiryKey(*content), nil)
	}
}
