package exnode

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Tree summarizes the descendants of a directory.
type Tree struct {
	// Version is a revision after which no name, attribute or content at or below the directory has changed.
	Version Version
	// Files includes symlinks. Bytes is the size before replication. They count only the entries that the caller can list.
	Files, Directories, Bytes int64
	// HasUncountedEntries means that a subdirectory which the caller may not list has entries.
	HasUncountedEntries bool
	// Unfinished names the uploads that have not saved all that they have for the directory or one below it.
	// Of many active or interrupted ones it has a sample, with at least one direct mark of each state that has any.
	// A regular file that is listed by itself has those that may have saved only a part of it.
	Unfinished []UnfinishedMark
}

// UploadID identifies an upload.
type UploadID uint64

// UploadState says whether an upload can still finish.
type UploadState string

// The states of an upload.
const (
	// UploadActive means that the upload's client is running.
	UploadActive UploadState = "active"
	// UploadInterrupted means that the client is silent. The same put resumes the upload.
	UploadInterrupted UploadState = "interrupted"
	// UploadEnded means that the upload has expired or its tree was moved, and only its marks remain.
	UploadEnded UploadState = "ended"
)

// UnfinishedMark names an upload that has not finished a tree. The mark moves with its directory, and outlives the upload.
type UnfinishedMark struct {
	Upload UploadID    `json:"upload"`
	Owner  string      `json:"owner"`
	State  UploadState `json:"state"`
	// IsDirect means that the directory itself is marked, and not only one below it.
	IsDirect bool `json:"-"`
}

func (m UnfinishedMark) String() string {
	return fmt.Sprintf("upload %d by %s (%s)", m.Upload, m.Owner, m.State)
}

// UnfinishedMarkerName is the name of an unfinished marker. That is a regular file which is stored nowhere and cannot
// be read. Interfaces that have no way to express a mark, such as POSIX and S3, list one in each directory that has a mark.
// Browsing then shows the mark, and a recursive copy delivers what is saved and fails. The name sorts before nearly all
// others, so that a listing in pages has the marker even if the upload finishes between two of them.
const UnfinishedMarkerName = "!UNFINISHED"

// GetDirectMarks returns the marks of the directory itself, without those of directories below it.
func (t Tree) GetDirectMarks() []UnfinishedMark {
	return slices.DeleteFunc(slices.Clone(t.Unfinished), func(mark UnfinishedMark) bool { return !mark.IsDirect })
}

// HasMarkerName reports whether remotePath stands for the unfinished marker, if its directory has one. A listing
// in pages that has already passed [UnfinishedMarkerName] when an upload begins shows the marker with a prefix.
func HasMarkerName(remotePath string) bool {
	return strings.HasSuffix(remotePath, UnfinishedMarkerName)
}

// IsPlaceholder reports whether the entry is a regular file that has no content, and so fails to open. Its times precede
// the mod time of its source by a second, or are the Unix epoch if that is unknown; those of the unfinished marker are recent.
// Its size exceeds by 1 the greater of the saved and the declared size, so that no program takes it for a copy of either file.
// A program that reads a tree in place sees one for the unfinished marker, for each name that an upload has declared and not
// saved, and for each file that a run which is still open has saved outside a published output. Tree.Unfinished names the upload.
func (f File) IsPlaceholder() bool {
	return f.Type == TypeFile && f.Content == 0 && len(f.Tree.Unfinished) > 0
}

// IsUnknownName reports whether the entry is the placeholder of an absent path that an upload may have yet to declare,
// as a file or as a directory. No listing has it.
func (f File) IsUnknownName() bool { return f.IsPlaceholder() && f.Owner == "" }

var (
	keptNamePattern     = regexp.MustCompile(`(?:^|/)\.[^/]+\.~(?:\d+|incomplete(?:-\d+)?|unclosed-[0-9a-f]+)~(?:/|$)`)
	numberedNamePattern = regexp.MustCompile(`\.~\d+~$`)
)

// HasNumberedName reports whether name ends in .~N~. Other programs use such names too, as "cp --backup" does,
// so a listing in place omits only an entry to which the catalog has itself given one.
func HasNumberedName(name string) bool { return numberedNamePattern.MatchString(name) }

// HasKeptName reports whether an element of relativePath is the name of a replaced, incomplete or unclosed version, such as .NAME.~incomplete~.
// A listing in place omits such an entry, because its reader would take that for a part of the tree, but see [HasNumberedName]. A lookup finds it.
func HasKeptName(relativePath string) bool {
	return strings.Contains(relativePath, ".~") && keptNamePattern.MatchString(relativePath)
}

// IsUnfinishedMarker reports whether the entry is the placeholder that [UnfinishedMarkerName] describes.
func (f File) IsUnfinishedMarker() bool { return f.IsPlaceholder() && HasMarkerName(f.Path) }

// UnfinishedError says that a tree was read while it held only a part of what an upload has for it.
type UnfinishedError struct {
	Path  string
	Marks []UnfinishedMark
}

// AddDirectory adds the direct marks of a directory, and widens Path to include it. Marks
// below the directory do not count, because a filter may leave their directories out.
func (e *UnfinishedError) AddDirectory(directory File) {
	for _, mark := range directory.Tree.GetDirectMarks() {
		if e.Path == "" {
			e.Path = directory.Path
		}
		for !IsWithin(directory.Path, e.Path) {
			e.Path = path.Dir(e.Path)
		}
		if !slices.Contains(e.Marks, mark) {
			e.Marks = append(e.Marks, mark)
		}
	}
}

func (e *UnfinishedError) Error() string {
	uploads := make([]string, len(e.Marks))
	for index, mark := range e.Marks {
		uploads[index] = mark.String()
	}
	return fmt.Sprintf("%q is unfinished: not everything has been saved by %s", e.Path, strings.Join(uploads, ", "))
}
