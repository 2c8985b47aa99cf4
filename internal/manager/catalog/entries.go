package catalog

import (
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const rootPath = "/"

// Entry is a name in the namespace: a regular file, a directory or a symlink. It is keyed by its
// parent's ID and its name, so moving a directory rewrites none of its descendants.
type Entry struct {
	Path       string // by which the entry was reached; it is not stored
	Attributes *pb.Attributes
	Owner      string
	Group      string
	// Revision is that of the last write to the entry, or its LinkRevision if that is later.
	// A file's version is in its Content.
	Revision Revision
	// LinkRevision is the last revision that created or moved the entry, or a directory on Path.
	LinkRevision Revision
	// RelativeLinkRevision is as in [pb.File]. It is not stored.
	RelativeLinkRevision Revision
	// ArrivalTimeUnixNanos and AccessChangeTimeUnixNanos are as in [pb.File].
	ArrivalTimeUnixNanos, AccessChangeTimeUnixNanos int64

	Content   exnode.ContentID // zero unless the entry is a regular file
	Size      int64
	Directory DirectoryID // zero unless the entry is a directory

	parent DirectoryID
	name   string
	// modePendingFrom is the upload that created the directory and has yet to send its mode, or anyUpload.
	modePendingFrom UploadID
	// modeSentBy is the upload whose source has the entry's mode. It is zero once anything else has chosen the mode.
	modeSentBy UploadID
	modeSource uint32 // a checksum of that upload's Source
	// hasProvisionalGroup means that the entry has a temporary name, and gets the wider group of its final name only by the rename.
	hasProvisionalGroup bool
	// output is nil for most entries. It must not be modified.
	output *pb.OutputRecord
	// runUpload is the run_upload_id of a [pb.EntryRecord].
	runUpload UploadID

	// above is the directory through which the entry was reached, or that held it before it went to the trash.
	// It is nil for the root. Children of a directory point to its self.
	above, self *Entry
}

// newRootEntry returns the entry of a directory that has no parent, and so no row.
func newRootEntry(id DirectoryID) Entry {
	root := &Entry{Path: rootPath, Directory: id, Attributes: newDirectoryAttributes(sharedDirectoryMode)}
	root.self = root
	return *root
}

func newDirectoryAttributes(mode uint32) *pb.Attributes {
	return &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: mode}
}

// IsDirectory reports whether the entry is a directory.
func (e Entry) IsDirectory() bool { return e.Attributes.GetType() == pb.FileType_FILE_TYPE_DIRECTORY }

// IsFile reports whether the entry is a regular file.
func (e Entry) IsFile() bool { return e.Attributes.GetType() == pb.FileType_FILE_TYPE_FILE }

// HasSourceMode reports whether the entry has the mode of its source, which a later upload may therefore change.
func (e Entry) HasSourceMode() bool { return e.modeSentBy != 0 }

// SortKey returns the path, followed by a slash for a directory. In byte order
// of sort keys, a directory is directly followed by all its descendants.
func (e Entry) SortKey() string {
	if e.IsDirectory() {
		return exnode.DirectoryPrefix(e.Path)
	}
	return e.Path
}

// getSortName returns the last element of the sort key, which is also the end of the row's key.
func (e Entry) getSortName() string {
	if e.IsDirectory() {
		return e.name + "/"
	}
	return e.name
}

// placeBelow sets the fields that follow from the entry's being a child of parent.
func (e Entry) placeBelow(parent Entry) Entry {
	e.Path, e.parent = joinPath(parent.Path, e.name), parent.Directory
	if parent.LinkRevision >= e.LinkRevision {
		e.LinkRevision, e.RelativeLinkRevision = parent.LinkRevision, max(e.LinkRevision, parent.RelativeLinkRevision)
	}
	e.Revision = max(e.Revision, e.LinkRevision)
	e.ArrivalTimeUnixNanos = max(e.ArrivalTimeUnixNanos, parent.ArrivalTimeUnixNanos)
	return e.withParent(parent.self)
}

// withParent links the entry to the directories whose permissions apply to it.
func (e Entry) withParent(parent *Entry) Entry {
	if e.above = parent; e.IsDirectory() {
		e.self = new(Entry)
		*e.self = e
	}
	return e
}

// withMode leaves the attributes of the receiver unchanged.
func (e Entry) withMode(mode uint32) Entry {
	if mode != e.Attributes.GetMode() {
		e.Attributes = proto.CloneOf(e.Attributes)
		e.Attributes.Mode, e.modeSentBy = mode, 0
	}
	return e
}

func joinPath(directory, name string) string {
	if directory == rootPath {
		return rootPath + name
	}
	return directory + "/" + name
}

// splitPath returns the parent and the name of a canonical path other than the root.
func splitPath(path string) (directory, name string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 1)], path[index+1:]
}

// ValidatePath returns CodeInvalidArgument unless path is canonical.
func ValidatePath(path string) error {
	if err := exnode.ValidatePath(path); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

func encodeEntryKey(parent DirectoryID, sortName string) key {
	return newKey(tableEntry).withUint64(uint64(parent)).withString(sortName)
}

// decodeEntry leaves the path to placeBelow.
func decodeEntry(suffix, value []byte) (Entry, error) {
	entry, err := decodeEntryRecord(value)
	entry.name = strings.TrimSuffix(string(suffix[directoryIDSize:]), "/")
	return entry, err
}

func decodeEntryRecord(value []byte) (Entry, error) {
	record, err := rowstore.DecodeMessage[pb.EntryRecord](nil, value)
	return newEntry(record), err
}

func newEntry(record *pb.EntryRecord) Entry {
	linkRevision := record.GetLinkRevision()
	if linkRevision == 0 && record.GetAttributes().GetType() != pb.FileType_FILE_TYPE_DIRECTORY {
		linkRevision = record.GetRevision()
	}
	return Entry{
		Attributes:   record.GetAttributes(),
		Owner:        record.GetOwner(),
		Group:        record.GetGroup(),
		Revision:     Revision(record.GetRevision()),
		LinkRevision: Revision(linkRevision),
		Content:      exnode.ContentID(record.GetContentId()),
		Size:         record.GetSize(),
		Directory:    DirectoryID(record.GetDirectoryId()),

		ArrivalTimeUnixNanos: record.GetArrivalTimeUnixNanos(), AccessChangeTimeUnixNanos: record.GetAccessChangeTimeUnixNanos(),

		modePendingFrom: UploadID(record.GetModePendingFrom()),
		modeSentBy:      UploadID(record.GetModeSentBy()),
		modeSource:      record.GetModeSource(),

		hasProvisionalGroup: record.GetHasProvisionalGroup(),
		output:              record.GetOutput(),
		runUpload:           UploadID(record.GetRunUploadId()),
	}
}

func (t *transaction) setEntryRow(entry Entry) {
	if !t.predatesFormat(5) && entry.mayBecomeOnlyCopy() {
		t.getTreeChange(entry.parent).hasOnlyCopy = true
	}
	t.setMessage(encodeEntryKey(entry.parent, entry.getSortName()), t.encodeEntry(entry))
}

func (t *transaction) encodeEntry(entry Entry) *pb.EntryRecord {
	record := &pb.EntryRecord{
		Attributes:  entry.Attributes,
		Owner:       entry.Owner,
		Group:       entry.Group,
		Revision:    uint64(entry.Revision),
		ContentId:   uint64(entry.Content),
		Size:        entry.Size,
		DirectoryId: uint64(entry.Directory),
		ModeSentBy:  uint64(entry.modeSentBy),
		ModeSource:  entry.modeSource,

		ArrivalTimeUnixNanos: entry.ArrivalTimeUnixNanos, AccessChangeTimeUnixNanos: entry.AccessChangeTimeUnixNanos,
		HasProvisionalGroup: entry.hasProvisionalGroup,
		Output:              entry.output,
		RunUploadId:         uint64(entry.runUpload),
	}
	if entry.IsDirectory() || entry.LinkRevision != entry.Revision && !t.predatesFormat(3) {
		record.LinkRevision, record.ModePendingFrom = uint64(entry.LinkRevision), uint64(entry.modePendingFrom)
	}
	return record
}

// getChild looks up a name in a directory, without any permission check.
// expectsDirectory only decides which of the name's two possible keys is tried first.
func (r *reader) getChild(parent Entry, name string, expectsDirectory bool) (Entry, bool, error) {
	rowKey := encodeEntryKey(parent.Directory, name).withString("/")
	first, second := rowKey[:len(rowKey)-1], rowKey
	if expectsDirectory {
		first, second = second, first
	}
	child, found, err := rowstore.Get(&r.rows, first, decodeEntry)
	if !found && err == nil {
		child, found, err = rowstore.Get(&r.rows, second, decodeEntry)
	}
	if !found {
		return Entry{}, false, err
	}
	return child.placeBelow(parent), true, nil
}

// getDescendant looks up a relative path, which may be empty, without any permission check.
func (r *reader) getDescendant(root Entry, relativePath string) (entry Entry, found bool, err error) {
	for entry, found = root, true; relativePath != "" && found; {
		if !entry.IsDirectory() {
			return Entry{}, false, nil
		}
		var name string
		name, relativePath, _ = strings.Cut(relativePath, "/")
		entry, found, err = r.getChild(entry, name, relativePath != "")
	}
	return entry, found, err
}

// scanChildren iterates over the children of a directory, from the given sort name on.
func (r *reader) scanChildren(parent Entry, firstSortName string) Scan[Entry] {
	keys := rowstore.WithPrefix(encodeEntryKey(parent.Directory, "")).StartAt(encodeEntryKey(parent.Directory, firstSortName))
	return rowstore.ScanRange(&r.rows, keys, func(suffix, value []byte) (Entry, error) {
		child, err := decodeEntry(suffix, value)
		return child.placeBelow(parent), err
	})
}

// GetEntry is [Access.GetEntry] for the manager itself, which has every right.
func (r *reader) GetEntry(path string) (Entry, bool, error) {
	return r.getDescendant(newRootEntry(rootDirectory), path[1:])
}

// RequireEntry is [Access.RequireEntry] for the manager itself.
func (r *reader) RequireEntry(path string) (Entry, error) { return r.NewAccess(nil).RequireEntry(path) }
