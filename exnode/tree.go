package exnode

import (
	"fmt"
	"strings"
)

// Tree summarizes the descendants of a directory.
type Tree struct {
	// Version is a revision after which no name, attribute or content at or below the directory has changed.
	Version Version
	// Files includes symlinks. Bytes is the size before replication.
	Files, Directories, Bytes int64
	// Unfinished names the uploads that have not saved all that they have for the directory or one below it.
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

// UnfinishedError says that a tree was read while it held only a part of what an upload has for it.
type UnfinishedError struct {
	Path  string
	Marks []UnfinishedMark
}

func (e *UnfinishedError) Error() string {
	uploads := make([]string, len(e.Marks))
	for index, mark := range e.Marks {
		uploads[index] = mark.String()
	}
	return fmt.Sprintf("%q is unfinished: not everything has been saved by %s", e.Path, strings.Join(uploads, ", "))
}
