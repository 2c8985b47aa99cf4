package catalog

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Content is the part of an exNode that belongs to a file's bytes, not to its name.
type Content struct {
	ID          exnode.ContentID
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
	// Trashed means that the content counts against no quota, and that its space counts as free.
	Trashed bool

	charged contentCharge // as of the stored record; writeContent charges the difference
}

// IsPending reports whether the content belongs to an open upload and is not saved yet.
func (c Content) IsPending() bool { return c.Upload != 0 }

func decodeContent(suffix, value []byte) (Content, error) {
	record, err := decodeMessage[pb.ContentRecord](suffix, value)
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
		Trashed:       record.GetTrashed(),
	}
	content.charged = content.getCharge()
	return content, err
}

// GetContent returns a saved or pending content. It is not found once its file is replaced or removed.
func (r *reader) GetContent(id exnode.ContentID) (Content, bool, error) {
	return getRow(r, newKey(tableContent).withContent(id), decodeContent)
}

// RequireContent is GetContent with CodeNotFound for a content that does not exist.
func (r *reader) RequireContent(id exnode.ContentID) (Content, error) {
	content, found, err := r.GetContent(id)
	if err == nil && !found {
		err = reject(connect.CodeNotFound, "content %d has been replaced or removed", id)
	}
	return content, err
}

// allocateContentID returns an unused ID. IDs keep up with the revision, which
// jumps ahead when a catalog is restored, so those of lost files are not reused.
func (t *transaction) allocateContentID() exnode.ContentID {
	t.lastContent = max(t.lastContent+1, exnode.ContentID(t.revision))
	return t.lastContent
}

func (t *transaction) writeContent(content *Content) {
	t.charges.replaceCharge(content, content.getCharge())
	t.setMessage(newKey(tableContent).withContent(content.ID), &pb.ContentRecord{
		Path:          []byte(content.Path),
		Owner:         content.Owner,
		Size:          content.Size,
		ExtentCount:   content.ExtentCount,
		Policy:        pbconv.EncodePolicy(content.Policy),
		ExpiryTime:    int64(content.ExpiresAt),
		Version:       uint64(content.Version),
		PolicyVersion: uint64(content.PolicyVersion),
		UploadId:      uint64(content.Upload),
		Additions:     encodeAdditions(content.Additions),
		Trashed:       content.Trashed,
	})
}

// deleteContent deletes a content's record and leaves its extents to the caller.
func (t *transaction) deleteContent(content Content) {
	t.deleteRow(newKey(tableContent).withContent(content.ID))
	t.charges.replaceCharge(&content, contentCharge{})
	if content.IsPending() {
		t.deleteRow(encodePendingKey(content.Upload, content.Path))
		return
	}
	t.counters.Files--
	t.counters.Bytes -= content.Size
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
