package client

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
)

// The kinds of error that a caller can act on. Test for them with [errors.Is].
var (
	// ErrInvalid means that an argument, such as a remote path, is malformed.
	ErrInvalid = errors.New("invalid argument")
	// ErrNotFound means that a remote path does not exist.
	ErrNotFound = errors.New("not found")
	// ErrPermission means that the caller's identity does not allow the operation.
	ErrPermission = errors.New("permission denied")
	// ErrPrecondition means that an entry has the wrong type, or that a directory is not empty.
	ErrPrecondition = errors.New("failed precondition")
	// ErrRefused means that there is too little space or quota, or too few sites.
	ErrRefused = errors.New("refused")
	// ErrConflict means a version mismatch, a trim below k, or a concurrent change.
	ErrConflict = errors.New("conflict")
	// ErrUnavailable means that the catalog did not answer. A change may or may not have taken effect.
	ErrUnavailable = errors.New("catalog unavailable")
)

var errorKinds = map[connect.Code]error{
	connect.CodeInvalidArgument:    ErrInvalid,
	connect.CodeNotFound:           ErrNotFound,
	connect.CodePermissionDenied:   ErrPermission,
	connect.CodeUnauthenticated:    ErrPermission,
	connect.CodeFailedPrecondition: ErrPrecondition,
	connect.CodeResourceExhausted:  ErrRefused,
	connect.CodeAborted:            ErrConflict,
	connect.CodeUnavailable:        ErrUnavailable,
	connect.CodeCanceled:           context.Canceled,
}

// classifiedError is an RPC error that matches one of the exported kinds.
type classifiedError struct {
	message     string
	kind, cause error
}

func (e *classifiedError) Error() string        { return e.message }
func (e *classifiedError) Is(target error) bool { return target == e.kind }
func (e *classifiedError) Unwrap() error        { return e.cause }

// classifyError gives an error that wraps a Connect error its exported kind,
// and drops the code from its text. Every exported method returns through it.
func classifyError(err error) error {
	rpcErr, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return err
	}
	message := strings.Replace(err.Error(), rpcErr.Error(), rpcErr.Message(), 1)
	return &classifiedError{message: message, kind: errorKinds[rpcErr.Code()], cause: err}
}

// cleanPath is [exnode.CleanPath] with an error of kind ErrInvalid.
func cleanPath(remotePath string) (string, error) {
	cleaned, err := exnode.CleanPath(remotePath)
	if err != nil {
		return "", classifyError(connect.NewError(connect.CodeInvalidArgument, err))
	}
	return cleaned, nil
}
