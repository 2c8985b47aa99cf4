package replication

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Content is the part of an exNode that belongs to a file's bytes, not to its name.
type Content struct {
	ID exnode.ContentID
	// Path is set for a pending content, and in a [File]. Otherwise GetContentPath finds it.
	Path        string
	Owner       string
	Size        int64 // the total length of the extents
	ExtentCount int64
	Policy      exnode.Policy // Retention is the period requested at upload
	ExpiresAt   core.Time     // when the file is removed; zero means never
	// RetentionRoot is the tree on which a task has set the retention, or zero. Its directories expire with their last file.
	RetentionRoot core.DirectoryID
	// Version is the revision of the last change to the content, its policy or its replicas.
	Version exnode.Version
	// PolicyVersion is the same, not counting changes to replicas.
	PolicyVersion exnode.Version
	Revisions     RequestRevisions
	Upload        core.UploadID // zero once the file is saved
	// Additions says who asked for the replicas above k. The owner is charged for any others.
	Additions []accounting.ReplicaAddition
	Checksums *pb.Checksums // nil if none is known
	// FormerRuleSites have lost a rule's pin, so their replicas are the first to be trimmed.
	FormerRuleSites []exnode.Site

	Directory   core.DirectoryID // of a saved content's entry
	Name        string
	TailOrigin  TailOrigin
	Raise       MinReplicasRaise
	RulePins    []*pb.RulePin            // see tasks/rulepins.go; they are never modified
	PendingMode uint32                   // the mode that a pending content's file will have
	Piece       *pb.Piece                // set if a pending content is a shard's whole share of its file
	Charged     accounting.ContentCharge // as of the stored record; WriteContent charges the difference
}

// IsPending reports whether the content belongs to an open upload and is not saved yet.
func (c Content) IsPending() bool { return c.Upload != 0 }

// DecodeContent is the decoder of the contents' records.
func DecodeContent(suffix, value []byte) (Content, error) {
	record, err := rowstore.DecodeMessage[pb.ContentRecord](suffix, value)
	content := Content{
		ID:            core.DecodeContentID(suffix),
		Path:          string(record.GetPath()),
		Owner:         record.GetOwner(),
		Size:          record.GetSize(),
		ExtentCount:   record.GetExtentCount(),
		Policy:        pbconv.DecodePolicy(record.GetPolicy()),
		ExpiresAt:     core.Time(record.GetExpiryTime()),
		Version:       exnode.Version(record.GetVersion()),
		PolicyVersion: exnode.Version(record.GetPolicyVersion()),
		RetentionRoot: core.DirectoryID(record.GetRetentionRootId()),
		Revisions:     decodeRequestRevisions(record.GetRevisions()),
		Upload:        core.UploadID(record.GetUploadId()),
		Additions:     DecodeAdditions(record.GetAdditions()),
		Checksums:     record.GetChecksums(),
		Directory:     core.DirectoryID(record.GetDirectoryId()),
		Name:          string(record.GetName()),
		PendingMode:   record.GetPendingMode(),
		Piece:         record.GetPiece(),
		RulePins:      record.GetRulePins(),
		Raise:         MinReplicasRaise{record.GetRaisingTaskId(), int(record.GetFormerMinReplicas())},
		TailOrigin:    TailOrigin{record.GetTailOffset(), exnode.ContentID(record.GetTailContentId())},
	}
	content.FormerRuleSites = pbconv.ConvertStrings[exnode.Site](record.GetFormerRuleSites())
	content.Charged = content.GetCharge()
	return content, err
}

// GetContent returns a saved or pending content. It is found until its file has been purged.
func (r *Reader) GetContent(id exnode.ContentID) (Content, bool, error) {
	return rowstore.Get(&r.Rows, core.NewKey(core.TableContent).WithContent(id), DecodeContent)
}

// RequireContent is GetContent with CodeNotFound for a content that does not exist.
func (r *Reader) RequireContent(id exnode.ContentID) (Content, error) {
	content, found, err := r.GetContent(id)
	if err == nil && !found {
		err = NewRemovedContentError(id)
	}
	return content, err
}

// NewRemovedContentError returns the CodeNotFound for a content that no path leads to.
func NewRemovedContentError(id exnode.ContentID) error {
	return core.Reject(connect.CodeNotFound, "content %d has been replaced or removed", id)
}

// GetContentPath returns the path of a content's file, and false if that has been replaced or removed.
func (r *Reader) GetContentPath(content Content) (path string, isLive bool, err error) {
	if content.Directory == 0 {
		return content.Path, true, nil
	}
	top, parentPath, err := r.GetDirectoryPath(content.Directory)
	if top != core.RootDirectory {
		return "", false, err
	}
	return core.JoinPath(parentPath, content.Name), true, err
}

// WriteContent stores a content, and charges the difference to its stored record.
func (t *Transaction) WriteContent(content *Content) {
	t.rechargeContent(content, content.GetCharge())
	record := &pb.ContentRecord{
		Owner:           content.Owner,
		Size:            content.Size,
		ExtentCount:     content.ExtentCount,
		Policy:          pbconv.EncodePolicy(content.Policy),
		ExpiryTime:      int64(content.ExpiresAt),
		Version:         uint64(content.Version),
		PolicyVersion:   uint64(content.PolicyVersion),
		Revisions:       content.Revisions.encode(),
		RetentionRootId: uint64(content.RetentionRoot),
		UploadId:        uint64(content.Upload),
		Additions:       EncodeAdditions(content.Additions),
		Checksums:       content.Checksums,
		DirectoryId:     uint64(content.Directory),
		Name:            []byte(content.Name),
		TailOffset:      content.TailOrigin.Offset,
		TailContentId:   uint64(content.TailOrigin.Content),

		RaisingTaskId: content.Raise.TaskID, FormerMinReplicas: uint32(content.Raise.FormerCount),
		RulePins: content.RulePins, FormerRuleSites: pbconv.ConvertStrings[string](content.FormerRuleSites),
	}
	if content.IsPending() {
		record.Path, record.PendingMode, record.Piece = []byte(content.Path), content.PendingMode, content.Piece
	}
	t.SetMessage(core.NewKey(core.TableContent).WithContent(content.ID), record)
}

// DeleteContent deletes a content's record and leaves its extents to the caller.
func (t *Transaction) DeleteContent(content Content) {
	t.DeleteRow(core.NewKey(core.TableContent).WithContent(content.ID))
	t.rechargeContent(&content, accounting.ContentCharge{})
	if content.IsPending() {
		t.DeleteRow(EncodePendingKey(content.Upload, content.Path))
		return
	}
	if content.ExpiresAt != 0 {
		t.DeleteRow(EncodeExpiryKey(content))
	}
}

// DiscardContent deletes a content in constant time. Garbage collection
// deletes its extents and frees its allocations.
func (t *Transaction) DiscardContent(content Content) {
	t.DeleteContent(content)
	if content.ExtentCount > 0 {
		t.SetRow(core.NewKey(core.TableGarbage).WithContent(content.ID), core.AppendInt64(nil, 0))
	}
}

// EncodeExpiryKey returns the key under which a content is indexed by its expiry.
func EncodeExpiryKey(content Content) core.Key {
	return core.NewKey(core.TableExpiry).WithUint64(uint64(content.ExpiresAt)).WithContent(content.ID)
}

// HasSameDirectory reports whether two contents are in one directory, and so are both live or both removed.
func (c Content) HasSameDirectory(other Content) bool { return c.Directory == other.Directory }

// GetDirectoryID returns the directory of a saved content, or zero for a pending one.
func (c Content) GetDirectoryID() core.DirectoryID { return c.Directory }

// GetCharge returns the fields that decide what the content costs.
func (c Content) GetCharge() accounting.ContentCharge {
	return accounting.ContentCharge{Owner: c.Owner, Size: c.Size, ExtentCount: c.ExtentCount, Policy: c.Policy, Additions: c.Additions, RulePins: c.RulePins, Directory: c.Directory}
}

// ReplaceCharge refunds what a content outside the trash was last charged, and charges next instead.
func ReplaceCharge(charges *accounting.Charges, content *Content, next accounting.ContentCharge) {
	charges.AddContent(content.Charged, -1)
	charges.AddContent(next, 1)
	content.Charged = next
}

// rechargeContent refunds what a content was last charged, and charges next instead. A saved
// content is charged through its directory, so that its charges follow a tree into the trash.
func (t *Transaction) rechargeContent(content *Content, next accounting.ContentCharge) {
	if content.Charged.Equals(next) {
		return
	}
	t.ChargeContent(content.Charged, -1)
	t.ChargeContent(next, 1)
	content.Charged = next
}

// SetExpiryTime takes zero for never. The caller must call WriteContent afterwards.
func (t *Transaction) SetExpiryTime(content *Content, expiresAt core.Time) {
	if content.ExpiresAt != 0 {
		t.DeleteRow(EncodeExpiryKey(*content))
	}
	if content.ExpiresAt = expiresAt; expiresAt == 0 {
		content.Policy.Retention, content.RetentionRoot = 0, 0
	} else {
		t.SetRow(EncodeExpiryKey(*content), nil)
	}
}

// OutlivesRetention reports whether expiresAt, which is zero for never, is after the end of a retention that starts now.
func (r *Reader) OutlivesRetention(expiresAt core.Time, retention time.Duration) bool {
	return retention > 0 && (expiresAt == 0 || expiresAt > r.ComputeExpiryTime(retention))
}

// TailOrigin says that no content with an ID below content had an extent of the file from offset on.
// Content IDs rise with time, so they order a backup with the life of an extent.
type TailOrigin struct {
	Offset  int64
	Content exnode.ContentID
}

// GetFirstContentID returns a lower bound of the IDs of the contents that have had one of c's extents from offset on.
func (c Content) GetFirstContentID(offset int64) exnode.ContentID {
	if offset < c.TailOrigin.Offset {
		return 1
	}
	return cmp.Or(c.TailOrigin.Content, c.ID)
}

// MinReplicasRaise marks a content whose k an open task has raised from formerCount. It is zero otherwise.
type MinReplicasRaise struct {
	TaskID      uint64
	FormerCount int
}

// GetRepairThreshold returns the count of sites below which an extent of the content is damaged. That is k, except that the
// replicas which an open task has yet to add for a higher k are no loss: they are copied like those of an augment.
// goodSiteCount is the number of sites at which the extent has a good replica now.
func (c Content) GetRepairThreshold(goodSiteCount int) int {
	if c.Raise.TaskID == 0 {
		return c.Policy.MinReplicas
	}
	return min(c.Policy.MinReplicas, max(c.Raise.FormerCount, goodSiteCount))
}

// GetRequester returns the user who has asked for the content's replica at a pinned site, or for its last one if site is empty.
func (c Content) GetRequester(site exnode.Site) string {
	for _, addition := range slices.Backward(c.Additions) {
		if site == "" && addition.Replicas > 0 || slices.Contains(addition.PinnedSites, site) {
			return addition.User
		}
	}
	for _, pin := range c.RulePins {
		if pin.GetSite() == string(site) {
			return pin.GetUser()
		}
	}
	return c.Owner
}

// EncodePendingKey returns the key under which an upload's pending content is indexed.
func EncodePendingKey(upload core.UploadID, path string) core.Key {
	return core.NewKey(core.TablePending).WithUint64(uint64(upload)).WithString(path)
}

// ValidateChecksums checks the lengths of checksums from a client.
func ValidateChecksums(checksums *pb.Checksums) error {
	md5Length, sha256Length := len(checksums.GetMd5()), len(checksums.GetSha256())
	if cmp.Or(md5Length, md5.Size) != md5.Size || cmp.Or(sha256Length, sha256.Size) != sha256.Size {
		return core.Reject(connect.CodeInvalidArgument, "md5 has %d bytes and sha256 %d, expected %d and %d, or none", md5Length, sha256Length, md5.Size, sha256.Size)
	}
	return nil
}
