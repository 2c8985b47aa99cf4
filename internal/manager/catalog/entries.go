package catalog

import (
	"strings"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const rootPath = "/"

// Entry is a name in the namespace: a regular file, a directory or a symlink.
// Every ancestor of an entry is a directory entry.
type Entry struct {
	Path       string
	Attributes *pb.Attributes
	Owner      string
	Revision   Revision         // of the last write to the entry; a file's version is in its Content
	Content    exnode.ContentID // zero unless the entry is a regular file
	Size       int64
}

// newDirectoryEntry returns a directory for which nobody has given attributes.
func newDirectoryEntry(path, owner string) Entry {
	return Entry{Path: path, Owner: owner, Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o755}}
}

// IsDirectory reports whether the entry is a directory.
func (e Entry) IsDirectory() bool { return e.Attributes.GetType() == pb.FileType_FILE_TYPE_DIRECTORY }

// IsFile reports whether the entry is a regular file.
func (e Entry) IsFile() bool { return e.Attributes.GetType() == pb.FileType_FILE_TYPE_FILE }

// SortKey returns the path, followed by a slash for a directory. In byte order
// of sort keys, a directory is directly followed by all its descendants.
func (e Entry) SortKey() string {
	if e.IsDirectory() {
		return exnode.DirectoryPrefix(e.Path)
	}
	return e.Path
}

func encodeEntryKey(sortKey string) key { return newKey(tableEntry).withString(sortKey) }

func decodeEntry(sortKey, value []byte) (Entry, error) {
	record, err := decodeMessage[pb.EntryRecord](sortKey, value)
	return Entry{
		Path:       strings.TrimSuffix(string(sortKey), "/"),
		Attributes: record.GetAttributes(),
		Owner:      record.GetOwner(),
		Revision:   Revision(record.GetRevision()),
		Content:    exnode.ContentID(record.GetContentId()),
		Size:       record.GetSize(),
	}, err
}

// GetEntry returns the entry at a canonical path. The root always exists.
func (r *reader) GetEntry(path string) (Entry, bool, error) {
	if path == rootPath {
		return newDirectoryEntry(rootPath, ""), true, nil
	}
	if entry, found, err := getRow(r, encodeEntryKey(path), decodeEntry); found || err != nil {
		return entry, found, err
	}
	return getRow(r, encodeEntryKey(path).withString("/"), decodeEntry)
}

// RequireEntry returns the entry at a path from a request. It fails with
// CodeInvalidArgument if the path is not canonical, or with CodeNotFound.
func (r *reader) RequireEntry(path string) (Entry, error) {
	if err := ValidatePath(path); err != nil {
		return Entry{}, err
	}
	entry, found, err := r.GetEntry(path)
	if err == nil && !found {
		err = reject(connect.CodeNotFound, "%q does not exist", path)
	}
	return entry, err
}

// ValidatePath returns CodeInvalidArgument unless path is canonical.
func ValidatePath(path string) error {
	if err := exnode.ValidatePath(path); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}

// getTreeRange returns the keys of an entry and all its descendants.
func getTreeRange(root Entry) keyRange {
	keys := withPrefix(encodeEntryKey(root.SortKey()))
	if root.IsDirectory() {
		return keys
	}
	return keys.endBefore(encodeEntryKey(root.Path + "\x00"))
}

// ScanTree iterates over root and its descendants in order of sort key,
// starting after the given one, which may be empty. It never yields "/".
func (r *reader) ScanTree(root Entry, after string) Scan[Entry] {
	return scanRows(r, getTreeRange(root).startAfter(encodeEntryKey(after)), decodeEntry)
}

// ScanChildren is like ScanTree, but yields only the direct children of
// parent. It skips each subdirectory's descendants with one seek.
func (r *reader) ScanChildren(parent Entry, after string) Scan[Entry] {
	prefix := parent.SortKey()
	keys := getTreeRange(parent).startAfter(encodeEntryKey(max(after, prefix)))
	return func(yield func(Entry, error) bool) {
		err := r.withIterator(keys, func(iterator *pebble.Iterator) error {
			for valid := iterator.First(); valid; {
				entry, err := decodeCurrentRow(iterator, decodeEntry)
				if err != nil {
					return err
				}
				if child, _, isNested := strings.Cut(entry.Path[len(prefix):], "/"); isNested {
					valid = iterator.SeekGE(withPrefix(encodeEntryKey(prefix + child + "/")).end)
				} else {
					valid = yield(entry, nil) && iterator.Next()
				}
			}
			return iterator.Error()
		})
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

func (t *transaction) writeEntry(entry Entry) {
	t.setMessage(encodeEntryKey(entry.SortKey()), &pb.EntryRecord{
		Attributes: entry.Attributes,
		Owner:      entry.Owner,
		Revision:   uint64(t.revision),
		ContentId:  uint64(entry.Content),
		Size:       entry.Size,
	})
	t.recordChange(Change{Kind: EntryWritten, Path: entry.Path})
}
