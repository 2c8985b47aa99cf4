package namespace

import (
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file decides what a program that reads a tree in place sees as a placeholder; see [exnode.File.IsPlaceholder].

const (
	// unsavedNameBatchSize is the number of missing names that a walk reads at a time.
	unsavedNameBatchSize = 512
	maxCachedDirectories = 256
	unsavedFileMode      = 0o444
)

// newUnsavedEntry returns the entry for a name in directory that has no row.
func newUnsavedEntry(directory Entry, name string) Entry {
	attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, Mode: unsavedFileMode}
	owner := cmp.Or(directory.Owner, "-") // the root has none; see [exnode.File.IsUnknownName]
	return Entry{Name: name, Attributes: attributes, Owner: owner, Group: directory.Group}.PlaceBelow(directory)
}

func (e Entry) isUnsaved() bool { return e.IsFile() && e.Content == 0 }

// RequireEntryInPlace is RequireEntry, but also finds the entries that [Walk.IncludesUnsaved] adds. In a marked directory,
// that includes any unused name that [exnode.HasMarkerName] accepts, and the paths of [exnode.File.IsUnknownName].
func (a *Access) RequireEntryInPlace(path string) (Entry, error) {
	entry, lookupErr := a.RequireEntry(path)
	if lookupErr == nil && entry.IsFile() {
		directory, err := a.getCachingReader().GetDirectory(entry.Parent)
		if err != nil {
			return Entry{}, err
		}
		entry.AccessChangeTimeUnixNanos = max(entry.AccessChangeTimeUnixNanos, directory.RevealTime)
	}
	parentPath, name := core.SplitPath("/" + strings.TrimPrefix(path, "/"))
	if connect.CodeOf(lookupErr) != connect.CodeNotFound && (lookupErr != nil || name != exnode.UnfinishedMarkerName) {
		return entry, lookupErr
	}
	parent, err := a.GetParent(Entry{Path: path})
	if err != nil {
		return Entry{}, err
	} else if !parent.IsDirectory() {
		return entry, lookupErr
	}
	unsaved := newUnsavedEntry(parent, strings.TrimPrefix(core.JoinPath(parentPath, name), exnode.DirectoryPrefix(parent.Path)))
	if parent.Path == parentPath {
		if marks, err := a.ListPlaceholderMarks(unsaved); err != nil || len(marks) > 0 {
			return unsaved, err
		}
	}
	if mayDeclare, err := a.mayDeclareLater(unsaved); err != nil || mayDeclare && lookupErr != nil {
		unsaved.Owner = ""
		return unsaved, err
	}
	return entry, lookupErr
}

// mayDeclareLater reports whether an upload has not named all entries of the parent of unsaved, or has declared only
// the subdirectory with which the name of unsaved begins. Such a name can have several elements.
func (a *Access) mayDeclareLater(unsaved Entry) (bool, error) {
	if exnode.HasMarkerName(unsaved.Name) || !a.MayRead(*unsaved.Above) {
		return false, nil
	}
	subdirectory, _, _ := strings.Cut(unsaved.Name, "/")
	for _, declared := range []string{pending.UndeclaredRest, pending.UnlistedPrefix, subdirectory + "/"} {
		names, err := a.getCachingReader().ListMissingNames(unsaved.Parent, declared, 1)
		if err != nil || len(names) > 0 && (names[0] == declared || strings.HasPrefix(names[0], pending.UnlistedPrefix)) {
			return err == nil, err
		}
	}
	return false, nil
}

// ListPlaceholderMarks returns the marks that make entry a placeholder, or none if it can be read in place.
func (a *Access) ListPlaceholderMarks(entry Entry) ([]pending.Mark, error) {
	r := a.getCachingReader()
	switch {
	case entry.IsDirectory():
		return nil, nil
	case entry.isUnsaved() && (exnode.HasMarkerName(entry.Path) || entry.Owner == "") && a.MayRead(*entry.Above):
		directory, err := r.GetDirectory(entry.Parent)
		if err != nil {
			return nil, err
		}
		return r.DescribeDirectMarks(entry.Parent, r.SampleUploads(directory.DirectMarks, directory))
	}
	uploads, err := r.ListUploadsWithName(entry.Parent, entry.Name)
	if err != nil {
		return nil, err
	}
	for _, upload := range uploads {
		if isMissing, err := r.IsMissing(pending.MarkID{Upload: upload, Directory: entry.Parent}, entry.Name); err != nil {
			return nil, err
		} else if !isMissing {
			continue
		}
		marks, err := r.DescribeDirectMarks(entry.Parent, []core.UploadID{upload})
		if err != nil {
			return nil, err
		} else if mayReplace, err := r.mayReplace(marks[0].Owner, entry); mayReplace || err != nil {
			return marks, err
		}
	}
	if entry.isUnsaved() || !entry.IsFile() {
		return nil, nil
	}
	return r.ListFileMarks(entry)
}

// getCachingReader returns a reader that decodes the record of a directory once for all of its children.
func (a *Access) getCachingReader() *Reader {
	if a.cachingReader == nil || len(a.cachingReader.StoredDirectories) > maxCachedDirectories {
		a.cachingReader = new(*a.Reader)
		a.cachingReader.SetRows(a.Reader.Rows)
		a.cachingReader.StoredDirectories = map[core.DirectoryID]*accounting.Directory{}
	}
	return a.cachingReader
}

// mayReplace reports whether user could commit a file at the path of entry. Anyone can declare a name
// in a shared directory, which must not make another user's file unreadable.
func (r *Reader) mayReplace(user string, entry Entry) (bool, error) {
	if entry.isUnsaved() || user == entry.Owner {
		return true, nil
	}
	access, err := r.NewUserAccess(user)
	if entry.IsFile() {
		return access.MayWrite(entry), err
	}
	return access.Permits(RightUnlink, entry), err
}

// unsavedEntries merges the unfinished marker and the missing names of one directory into a walk of its children.
// The zero value has none.
type unsavedEntries struct {
	reader     *Reader
	directory  Entry
	isMarked   bool
	revealTime int64    // of the directory
	names      []string // read and not yet passed, in order
	nextName   string   // the first that has not been read
	hasMore    bool
}

func (w treeWalker) openUnsavedEntries(directory Entry) (*unsavedEntries, error) {
	if !w.IncludesUnsaved {
		return &unsavedEntries{}, nil
	}
	record, err := w.reader.GetDirectory(directory.Directory)
	if err != nil {
		return nil, err
	}
	prefix, isMarked := directory.SortKey(), len(record.DirectMarks) > 0
	firstName := max(prefix, w.Start)[len(prefix):]
	return &unsavedEntries{reader: w.reader, directory: directory, isMarked: isMarked, revealTime: record.RevealTime, nextName: firstName, hasMore: isMarked}, nil
}

func (u *unsavedEntries) readBatch() error {
	names, err := u.reader.ListMissingNames(u.directory.Directory, u.nextName, unsavedNameBatchSize)
	firstName := u.nextName
	if u.hasMore = len(names) > 0; u.hasMore {
		u.nextName = names[len(names)-1] + "\x00"
	}
	// A name with a slash is that of a subdirectory, which its own declaration creates, or stands for an unknown rest.
	u.names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "/") })
	if marker := exnode.UnfinishedMarkerName; firstName <= marker && (marker < u.nextName || !u.hasMore) {
		u.names = slices.Compact(slices.Sorted(slices.Values(append(u.names, marker))))
	}
	return err
}

// hides reports whether the unfinished marker takes the name of a child.
func (u *unsavedEntries) hides(child Entry) bool {
	return u.isMarked && child.Name == exnode.UnfinishedMarkerName
}

// yieldBefore yields the entries that sort before the saved child with sortName, or all if that is empty.
// It returns false if the walk is to end.
func (u *unsavedEntries) yieldBefore(sortName string, yield func(Entry, error) bool) (bool, error) {
	for len(u.names) > 0 || u.hasMore {
		if len(u.names) == 0 {
			if err := u.readBatch(); err != nil {
				return false, err
			}
			continue
		}
		name := u.names[0]
		if sortName != "" && name > sortName {
			break
		} else if u.names = u.names[1:]; name == sortName {
			continue
		}
		isDirectory, err := u.reader.Rows.HasRow(EncodeEntryKey(u.directory.Directory, name+"/"))
		isListed := !isDirectory || name == exnode.UnfinishedMarkerName
		if err != nil || isListed && !yield(newUnsavedEntry(u.directory, name), nil) {
			return false, err
		}
	}
	return true, nil
}
