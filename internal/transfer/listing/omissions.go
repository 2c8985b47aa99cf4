package listing

import (
	"fmt"
	"path"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
)

// NewUnreadableError names an entry that has [exnode.File.Unreadable] set, and says who can open it.
func NewUnreadableError(file exnode.File) error {
	if file.AwaitsConfirmation {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf(`%q: permission denied: the catalog was restored or recovered, `+
			`so it is closed to others until its owner, or an admin, runs "depotfs catalog confirm-modes"`, file.Path))
	}
	if file.Owner == "" { // the manager has said nothing else about it
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%q: permission denied: a directory above it is private", file.Path))
	}
	return connect.NewError(connect.CodePermissionDenied,
		fmt.Errorf("%q: permission denied: the %s belongs to %s and has mode %04o", file.Path, file.Type, file.Owner, file.Mode.Perm()))
}

// WrapUnfinished returns unfinished as a conflict, or nil if it has no marks.
func WrapUnfinished(unfinished exnode.UnfinishedError) error {
	if len(unfinished.Marks) == 0 {
		return nil
	}
	return connect.NewError(connect.CodeAborted, &unfinished)
}

// CheckContent returns the reason why the caller cannot read the bytes of a file that a listing shows, or nil.
func CheckContent(file exnode.File) error {
	switch {
	case file.Unreadable:
		return NewUnreadableError(file)
	case file.IsUnfinishedMarker():
		return WrapUnfinished(exnode.UnfinishedError{Path: path.Dir(file.Path), Marks: file.Tree.Unfinished})
	case file.IsPlaceholder():
		return WrapUnfinished(exnode.UnfinishedError{Path: file.Path, Marks: file.Tree.Unfinished})
	default:
		return nil
	}
}
