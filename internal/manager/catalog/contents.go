package catalog

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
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
	ExpiresAt   Time          // when the file is removed; zero means never
	// Version is the revision of the last change to the content, its policy or its replicas.
	Version exnode.Version
	// PolicyVersion is the same, not counting changes to replicas.
	PolicyVersion exnode.Version
	Upload        UploadID // zero once the file is saved
	// Additions says who asked for the replicas above k. The owner is charged for any others.
	Additions []ReplicaAddition
	Checksums *pb.Checksums // nil if none is known
	// FormerRuleSites have lost a rule's pin, so their replicas are the first to be trimmed.
	FormerRuleSites []exnode.Site

	directory   DirectoryID // of a saved content's entry
	name        string
	tailOrigin  tailOrigin
	raise       minReplicasRaise
	rulePins    []*pb.RulePin // see rulepins.go; they are never modified
	pendingMode uint32        // the mode that a pending content's file will have
	piece       *pb.Piece     // set if a pending content is a shard's whole share of its file
	charged     contentCharge // as of the stored record; writeContent charges the difference
}

// IsPending reports whether the content belongs to an open upload and is not saved yet.
func (c Content) IsPending() bool { return c.Upload != 0 }

func decodeContent(suffix, value []byte) (Content, error) {
	record, err := rowstore.DecodeMessage[pb.ContentRecord](suffix, value)
	content := Content{
		ID:            decodeContentID(suffix),
		Path:          string(record.GetPath()),
		Owner:         record.GetOwner(),
		Size:          record.GetSize(),
		ExtentCount:   record.GetExtentCount(),
		Policy:        pbconv.DecodePolicy(record.GetPolicy()),
		ExpiresAt:     Time(record.GetExpiryTime()),
		Version:       exnode.Version(record.GetVersion()),
		PolicyVersion: exnode.Version(record.GetPolicyVersion()),
		Upload:        UploadID(record.GetUploadId()),
		Additions:     decodeAdditions(record.GetAdditions()),
		Checksums:     record.GetChecksums(),
		directory:     DirectoryID(record.GetDirectoryId()),
		name:          string(record.GetName()),
		pendingMode:   record.GetPendingMode(),
		piece:         record.GetPiece(),
		rulePins:      record.GetRulePins(),
		raise:         minReplicasRaise{record.GetRaisingTaskId(), int(record.GetFormerMinReplicas())},
		tailOrigin:    tailOrigin{record.GetTailOffset(), exnode.ContentID(record.GetTailContentId())},
	}
	content.FormerRuleSites = pbconv.ConvertStrings[exnode.Site](record.GetFormerRuleSites())
	content.charged = content.getCharge()
	return content, err
}

// GetContent returns a saved or pending content. It is found until its file has been purged.
func (r *reader) GetContent(id exnode.ContentID) (Content, bool, error) {
	return rowstore.Get(&r.rows, newKey(tableContent).withContent(id), decodeContent)
}

// RequireContent is GetContent with CodeNotFound for a content that does not exist.
func (r *reader) RequireContent(id exnode.ContentID) (Content, error) {
	content, found, err := r.GetContent(id)
	if err == nil && !found {
		err = newRemovedContentError(id)
	}
	return content, err
}

func newRemovedContentError(id exnode.ContentID) error {
	return reject(connect.CodeNotFound, "content %d has been replaced or removed", id)
}

// GetContentPath returns the path of a content's file, and false if that has been replaced or removed.
func (r *reader) GetContentPath(content Content) (path string, isLive bool, err error) {
	if content.directory == 0 {
		return content.Path, true, nil
	}
	top, parentPath, err := r.getDirectoryPath(content.directory)
	if top != rootDirectory {
		return "", false, err
	}
	return joinPath(parentPath, content.name), true, err
}

// allocateContentID returns an unused ID. IDs keep up with the revision, which
// jumps ahead when a catalog is restored, so those of lost files are not reused.
func (t *transaction) allocateContentID() exnode.ContentID {
	t.lastContent = max(t.lastContent+1, exnode.ContentID(t.revision))
	return t.lastContent
}

func (t *transaction) writeContent(content *Content) {
	t.rechargeContent(content, content.getCharge())
	record := &pb.ContentRecord{
		Owner:         content.Owner,
		Size:          content.Size,
		ExtentCount:   content.ExtentCount,
		Policy:        pbconv.EncodePolicy(content.Policy),
		ExpiryTime:    int64(content.ExpiresAt),
		Version:       uint64(content.Version),
		PolicyVersion: uint64(content.PolicyVersion),
		UploadId:      uint64(content.Upload),
		Additions:     encodeAdditions(content.Additions),
		Checksums:     content.Checksums,
		DirectoryId:   uint64(content.directory),
		Name:          []byte(content.name),
		TailOffset:    content.tailOrigin.offset,
		TailContentId: uint64(content.tailOrigin.content),

		RaisingTaskId: content.raise.taskID, FormerMinReplicas: uint32(content.raise.formerCount),
		RulePins: content.rulePins, FormerRuleSites: pbconv.ConvertStrings[string](content.FormerRuleSites),
	}
	if content.IsPending() {
		record.Path, record.PendingMode, record.Piece = []byte(content.Path), content.pendingMode, content.piece
	}
	t.setMessage(newKey(tableContent).withContent(content.ID), record)
}

// deleteContent deletes a content's record and leaves its extents to the caller.
func (t *transaction) deleteContent(content Content) {
	t.deleteRow(newKey(tableContent).withContent(content.ID))
	t.rechargeContent(&content, contentCharge{})
	if content.IsPending() {
		t.deleteRow(encodePendingKey(content.Upload, content.Path))
		return
	}
	if content.ExpiresAt != 0 {
		t.deleteRow(encodeExpiryKey(content))
	}
}

// discardContent deletes a content in constant time. Garbage collection
// deletes its extents and frees its allocations.
func (t *transaction) discardContent(content Content) {
	t.deleteContent(content)
	if content.ExtentCount > 0 {
		t.setRow(newKey(tableGarbage).withContent(content.ID), appendInt64(nil, 0))
	}
}

func encodeExpiryKey(content Content) key {
	return newKey(tableExpiry).withUint64(uint64(content.ExpiresAt)).withContent(content.ID)
}
