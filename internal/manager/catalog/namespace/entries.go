package namespace

import (
	"cmp"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Entry is a name in the namespace: a regular file, a directory or a symlink. It is keyed by its
// parent's ID and its name, so moving a directory rewrites none of its descendants.
type Entry struct {
	Path       string // by which the entry was reached; it is not stored
	Attributes *pb.Attributes
	Owner      string
	Group      string
	// Revision is that of the last write to the entry, or its LinkRevision if that is later.
	// A file's version is in its Content.
	Revision core.Revision
	// LinkRevision is the last revision that created or moved the entry, or a directory on Path.
	LinkRevision core.Revision
	// RelativeLinkRevision is as in [pb.File]. It is not stored.
	RelativeLinkRevision core.Revision
	// RestoreRevision is the last revision that took the entry out of the trash, by itself or in a tree.
	RestoreRevision core.Revision
	// HasRetention marks a directory or symlink that expires with the last file of its tree. See [Transaction.SavesWithRetention].
	HasRetention bool
	// ArrivalTimeUnixNanos and AccessChangeTimeUnixNanos are as in [pb.File].
	ArrivalTimeUnixNanos, AccessChangeTimeUnixNanos int64

	Content   exnode.ContentID // zero unless the entry is a regular file
	Size      int64
	Directory core.DirectoryID // zero unless the entry is a directory

	Parent core.DirectoryID
	Name   string
	// ModePendingFrom is the upload that created the directory and has yet to send its mode, or AnyUpload.
	ModePendingFrom core.UploadID
	// ModeSentBy is the upload whose source has the entry's mode. It is zero once anything else has chosen the mode.
	ModeSentBy core.UploadID
	ModeSource uint32 // a checksum of that upload's Source
	// HasProvisionalGroup means that the entry has a temporary name, and gets the wider group of its final name only by the rename.
	HasProvisionalGroup bool
	// IsKeptVersion means that the catalog, and no user, has named the entry .NAME.~VERSION~.
	IsKeptVersion bool
	// Output is nil for most entries. It must not be modified.
	Output *pb.OutputRecord
	// RunUpload is the run_upload_id of a [pb.EntryRecord].
	RunUpload core.UploadID

	// Above is the directory through which the entry was reached, or that held it before it went to the trash.
	// It is nil for the root. Children of a directory point to its self.
	Above, Self *Entry
}

// NewRootEntry returns the entry of a directory that has no parent, and so no row.
func NewRootEntry(id core.DirectoryID) Entry {
	root := &Entry{Path: core.RootPath, Directory: id, Attributes: NewDirectoryAttributes(SharedDirectoryMode)}
	root.Self = root
	return *root
}

// NewDirectoryAttributes returns the attributes of a directory with mode and no modification time.
func NewDirectoryAttributes(mode uint32) *pb.Attributes {
	return &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: mode}
}

// IsDirectory reports whether the entry is a directory.
func (e Entry) IsDirectory() bool { return e.Attributes.GetType() == pb.FileType_FILE_TYPE_DIRECTORY }

// IsFile reports whether the entry is a regular file.
func (e Entry) IsFile() bool { return e.Attributes.GetType() == pb.FileType_FILE_TYPE_FILE }

// HasSourceMode reports whether the entry has the mode of its source, which a later upload may therefore change.
func (e Entry) HasSourceMode() bool { return e.ModeSentBy != 0 }

// SortKey returns the path, followed by a slash for a directory. In byte order
// of sort keys, a directory is directly followed by all its descendants.
func (e Entry) SortKey() string {
	if e.IsDirectory() {
		return exnode.DirectoryPrefix(e.Path)
	}
	return e.Path
}

// GetSortName returns the last element of the sort key, which is also the end of the row's key.
func (e Entry) GetSortName() string {
	if e.IsDirectory() {
		return e.Name + "/"
	}
	return e.Name
}

// PlaceBelow sets the fields that follow from the entry's being a child of parent.
func (e Entry) PlaceBelow(parent Entry) Entry {
	e.Path, e.Parent = core.JoinPath(parent.Path, e.Name), parent.Directory
	if parent.RestoreRevision > e.LinkRevision {
		e.RestoreRevision = parent.RestoreRevision
	}
	if parent.LinkRevision >= e.LinkRevision {
		e.LinkRevision, e.RelativeLinkRevision = parent.LinkRevision, max(e.LinkRevision, parent.RelativeLinkRevision)
	}
	e.Revision = max(e.Revision, e.LinkRevision)
	e.ArrivalTimeUnixNanos = max(e.ArrivalTimeUnixNanos, parent.ArrivalTimeUnixNanos)
	return e.WithParent(parent.Self)
}

// WithParent links the entry to the directories whose permissions apply to it.
func (e Entry) WithParent(parent *Entry) Entry {
	if e.Above = parent; e.IsDirectory() {
		e.Self = new(Entry)
		*e.Self = e
	}
	return e
}

// WithMode leaves the attributes of the receiver unchanged.
func (e Entry) WithMode(mode uint32) Entry {
	if mode != e.Attributes.GetMode() {
		e.Attributes = proto.CloneOf(e.Attributes)
		e.Attributes.Mode, e.ModeSentBy = mode, 0
	}
	return e
}

// EncodeEntryKey takes the result of [Entry.GetSortName], or a prefix of it.
func EncodeEntryKey(parent core.DirectoryID, sortName string) core.Key {
	return core.NewKey(core.TableEntry).WithUint64(uint64(parent)).WithString(sortName)
}

// DecodeEntry leaves the path to PlaceBelow.
func DecodeEntry(suffix, value []byte) (Entry, error) {
	entry, err := DecodeEntryRecord(value)
	entry.Name = strings.TrimSuffix(string(suffix[core.DirectoryIDSize:]), "/")
	return entry, err
}

// DecodeEntryRecord is NewEntry for an encoded record.
func DecodeEntryRecord(value []byte) (Entry, error) {
	record, err := rowstore.DecodeMessage[pb.EntryRecord](nil, value)
	return NewEntry(record), err
}

// NewEntry returns the entry of a record, without its name, path or ancestors.
func NewEntry(record *pb.EntryRecord) Entry {
	linkRevision := record.GetLinkRevision()
	if linkRevision == 0 && record.GetAttributes().GetType() != pb.FileType_FILE_TYPE_DIRECTORY {
		linkRevision = record.GetRevision()
	}
	return Entry{
		Attributes:   record.GetAttributes(),
		Owner:        record.GetOwner(),
		Group:        record.GetGroup(),
		Revision:     core.Revision(record.GetRevision()),
		LinkRevision: core.Revision(linkRevision),
		Content:      exnode.ContentID(record.GetContentId()),
		Size:         record.GetSize(),
		Directory:    core.DirectoryID(record.GetDirectoryId()),

		ArrivalTimeUnixNanos: record.GetArrivalTimeUnixNanos(), AccessChangeTimeUnixNanos: record.GetAccessChangeTimeUnixNanos(),

		ModePendingFrom: core.UploadID(record.GetModePendingFrom()),
		ModeSentBy:      core.UploadID(record.GetModeSentBy()),
		ModeSource:      record.GetModeSource(),

		HasProvisionalGroup: record.GetHasProvisionalGroup(),
		IsKeptVersion:       record.GetIsKeptVersion(),
		Output:              record.GetOutput(),
		RunUpload:           core.UploadID(record.GetRunUploadId()),
		RestoreRevision:     core.Revision(record.GetRestoreRevision()),
		HasRetention:        record.GetHasRetention(),
	}
}

// SetEntryRow writes an entry without updating the summaries or the change log.
func (t *Transaction) SetEntryRow(entry Entry) {
	if !t.PredatesFormat(5) && entry.MayBecomeOnlyCopy() || !t.PredatesFormat(6) && t.PredatesLastEpoch(entry) && entry.HasLocalSource() {
		t.GetTreeChange(entry.Parent).HasOnlyCopy = true
	}
	// A row that took an ancestor's LinkRevision would look as if it had been moved by itself.
	if !t.PredatesFormat(6) && entry.Above != nil && entry.LinkRevision == entry.Above.LinkRevision && entry.LinkRevision != t.Revision() {
		entry.LinkRevision = cmp.Or(t.ReadOwnLinkRevision(entry), entry.LinkRevision)
	}
	t.SetMessage(EncodeEntryKey(entry.Parent, entry.GetSortName()), t.EncodeEntry(entry))
}

// EncodeEntry reverses NewEntry.
func (t *Transaction) EncodeEntry(entry Entry) *pb.EntryRecord {
	record := &pb.EntryRecord{
		Attributes:  entry.Attributes,
		Owner:       entry.Owner,
		Group:       entry.Group,
		Revision:    uint64(entry.Revision),
		ContentId:   uint64(entry.Content),
		Size:        entry.Size,
		DirectoryId: uint64(entry.Directory),
		ModeSentBy:  uint64(entry.ModeSentBy),
		ModeSource:  entry.ModeSource,

		ArrivalTimeUnixNanos: entry.ArrivalTimeUnixNanos, AccessChangeTimeUnixNanos: entry.AccessChangeTimeUnixNanos,
		HasProvisionalGroup: entry.HasProvisionalGroup,
		IsKeptVersion:       entry.IsKeptVersion,
		Output:              entry.Output,
		RunUploadId:         uint64(entry.RunUpload),
		RestoreRevision:     uint64(entry.RestoreRevision),
		HasRetention:        entry.HasRetention,
	}
	if entry.IsDirectory() || entry.LinkRevision != entry.Revision && !t.PredatesFormat(3) {
		record.LinkRevision, record.ModePendingFrom = uint64(entry.LinkRevision), uint64(entry.ModePendingFrom)
	}
	return record
}

// GetChild looks up a name in a directory, without any permission check.
// expectsDirectory only decides which of the name's two possible keys is tried first.
func (r *Reader) GetChild(parent Entry, name string, expectsDirectory bool) (Entry, bool, error) {
	rowKey := EncodeEntryKey(parent.Directory, name).WithString("/")
	first, second := rowKey[:len(rowKey)-1], rowKey
	if expectsDirectory {
		first, second = second, first
	}
	child, found, err := rowstore.Get(&r.Rows, first, DecodeEntry)
	if !found && err == nil {
		child, found, err = rowstore.Get(&r.Rows, second, DecodeEntry)
	}
	if !found {
		return Entry{}, false, err
	}
	return child.PlaceBelow(parent), true, nil
}

// GetDescendant looks up a relative path, which may be empty, without any permission check.
func (r *Reader) GetDescendant(root Entry, relativePath string) (entry Entry, found bool, err error) {
	for entry, found = root, true; relativePath != "" && found; {
		if !entry.IsDirectory() {
			return Entry{}, false, nil
		}
		var name string
		name, relativePath, _ = strings.Cut(relativePath, "/")
		entry, found, err = r.GetChild(entry, name, relativePath != "")
	}
	return entry, found, err
}

// ScanChildren iterates over the children of a directory, from the given sort name on.
func (r *Reader) ScanChildren(parent Entry, firstSortName string) core.Scan[Entry] {
	keys := rowstore.WithPrefix(EncodeEntryKey(parent.Directory, "")).StartAt(EncodeEntryKey(parent.Directory, firstSortName))
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, value []byte) (Entry, error) {
		child, err := DecodeEntry(suffix, value)
		return child.PlaceBelow(parent), err
	})
}

// GetEntry is [Access.GetEntry] for the manager itself, which has every right.
func (r *Reader) GetEntry(path string) (Entry, bool, error) {
	return r.GetDescendant(NewRootEntry(core.RootDirectory), path[1:])
}

// RequireEntry is [Access.RequireEntry] for the manager itself.
func (r *Reader) RequireEntry(path string) (Entry, error) { return r.NewAccess(nil).RequireEntry(path) }

// IsSymlink reports whether the entry is a symlink.
func (e Entry) IsSymlink() bool { return e.Attributes.GetType() == pb.FileType_FILE_TYPE_SYMLINK }

// GetParentID returns the directory that has the entry.
func (e Entry) GetParentID() core.DirectoryID { return e.Parent }

// GetOutputPath returns the path of the outermost published output that the entry is or lies in, or "".
func (e Entry) GetOutputPath() (path string) {
	for entry := &e; entry != nil; entry = entry.Above {
		if entry.Output.GetIsPublished() {
			path = entry.Path
		}
	}
	return path
}

// IsStagingDirectory reports whether the entry holds unpublished outputs, so that listings omit it.
func (e Entry) IsStagingDirectory() bool { return len(e.Output.GetStagingScope()) > 0 }

// getOwnTotals counts the entry itself, without its descendants.
func (e Entry) getOwnTotals() accounting.Totals {
	switch {
	case e.IsDirectory():
		return accounting.Totals{Directories: 1}
	case e.IsFile():
		return accounting.Totals{Files: 1, Bytes: e.Size}
	default:
		return accounting.Totals{Symlinks: 1}
	}
}

// GetCharge returns what the entry's row costs its owner.
func (e Entry) getCharge() accounting.Account {
	return accounting.Account{CatalogBytes: int64(accounting.EntryCost + len(e.Name) + proto.Size(e.Attributes))}
}

// AddEntry counts an entry's row, without its content or descendants.
func AddEntry(summary *accounting.Summary, entry Entry, sign int64) {
	summary.AddShare(entry.Owner, accounting.UserShare{Totals: entry.getOwnTotals(), Account: entry.getCharge()}, sign)
}

// MayBecomeOnlyCopy reports whether the entry is an only copy, or can become one without a change to it.
func (e Entry) MayBecomeOnlyCopy() bool {
	source := e.Attributes.GetSourceFingerprint()
	return !e.IsDirectory() && (fingerprint.IsMarkedForRemoval(source) || len(fingerprint.ListOriginals(source)) > 0)
}

// HasLocalSource reports whether the entry has data that was saved from a local file or symlink.
func (e Entry) HasLocalSource() bool {
	_, hasSource := fingerprint.GetIdentity(e.Attributes.GetSourceFingerprint())
	return hasSource && (e.Size > 0 || e.IsSymlink())
}

// PredatesLastEpoch reports whether an entry was saved before the last restore or recovery.
// A content ID is at least the revision that allocated it, and a chmod or a move does not change it.
func (r *Reader) PredatesLastEpoch(entry Entry) bool {
	savedAt := uint64(entry.Revision)
	if entry.IsFile() && !r.PredatesFormat(6) {
		savedAt = min(savedAt, uint64(entry.Content))
	}
	return !r.PredatesFormat(4) && savedAt>>pb.EpochShift < r.GetEpoch()
}

// HasOwnGroup reports whether the entry has a group that is not its parent's.
func (e Entry) HasOwnGroup() bool { return e.Group != "" && e.Group != e.Above.Group }

// ValidateAttributes checks the type and the size of attributes from a client.
func ValidateAttributes(attributes *pb.Attributes) error {
	if pbconv.DecodeAttributes(attributes).Type == "" {
		return fmt.Errorf("invalid file type %s", attributes.GetType())
	}
	if size := proto.Size(attributes); size > core.MaxAttributesSize {
		return fmt.Errorf("attributes have %d bytes, the limit is %d", size, core.MaxAttributesSize)
	}
	return nil
}

// EncodeStagingKey returns the key under which a staging directory is indexed.
func EncodeStagingKey(directory Entry) core.Key {
	scope, name := directory.Output.GetStagingScope(), directory.Output.GetStagingName()
	return core.NewKey(core.TableStaging).WithBytes(scope).WithBytes(name).WithString("/").WithUint64(uint64(directory.Directory))
}
