package client

import (
	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
)

// The kinds of error that a caller can act on. Test for them with [errors.Is]. ErrInvalid, ErrNotFound and
// ErrPermission also match [fs.ErrInvalid], [fs.ErrNotExist] and [fs.ErrPermission]. If a call fails in several
// ways, its error has the most severe kind: ErrUnavailable, then ErrConflict, and ErrNotFound last.
var (
	// ErrInvalid means that an argument, such as a remote path, is malformed.
	ErrInvalid = errorkind.ErrInvalid
	// ErrNotFound means that a remote path does not exist.
	ErrNotFound = errorkind.ErrNotFound
	// ErrPermission means that the caller's identity does not allow the operation.
	ErrPermission = errorkind.ErrPermission
	// ErrPrecondition means that an entry has the wrong type, or that a directory is not empty.
	ErrPrecondition = errorkind.ErrPrecondition
	// ErrRefused means that there is too little space or quota, or too few sites.
	ErrRefused = errorkind.ErrRefused
	// ErrConflict means a version mismatch, a trim below k, or a concurrent change.
	ErrConflict = errorkind.ErrConflict
	// ErrUnavailable means that the catalog did not answer. A change may or may not have taken effect.
	ErrUnavailable = errorkind.ErrUnavailable
)

type (
	// MissingExtent is a byte range of a file that no replica could supply.
	MissingExtent = exnode.MissingExtent
	// MissingExtentsError names the extents that a download could not read. It is returned as a pointer.
	MissingExtentsError = exnode.MissingExtentsError
	// UnfinishedError names the uploads that have not finished a tree that was read. It is returned as a pointer.
	UnfinishedError = exnode.UnfinishedError
)

// classifyError gives an RPC error its kind. Every exported method returns through it.
func classifyError(err error) error { return errorkind.Classify(err) }

// cleanPath is [exnode.CleanPath] with an error of kind ErrInvalid.
func cleanPath(remotePath string) (string, error) {
	cleaned, err := exnode.CleanPath(remotePath)
	if err != nil {
		return "", classifyError(connect.NewError(connect.CodeInvalidArgument, err))
	}
	return cleaned, nil
}
