package listing

import (
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
)

// NewUnreadableError names an entry that has [exnode.File.Unreadable] set, and says who can open it.
func NewUnreadableError(file exnode.File) error {
	if file.Owner == "" { // the manager has said nothing else about it
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%q: permission denied: a directory above it is private", file.Path))
	}
	return connect.NewError(connect.CodePermissionDenied,
		fmt.Errorf("%q: permission denied: the %s belongs to %s and has mode %04o", file.Path, file.Type, file.Owner, file.Mode.Perm()))
}
