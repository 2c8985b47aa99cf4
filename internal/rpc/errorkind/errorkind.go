// Package errorkind maps RPC error codes to the kinds of error that package client exports.
package errorkind

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"
)

// The kinds. Package client documents them.
var (
	ErrInvalid      = errors.New("invalid argument")
	ErrNotFound     = errors.New("not found")
	ErrPermission   = errors.New("permission denied")
	ErrPrecondition = errors.New("failed precondition")
	ErrRefused      = errors.New("refused")
	ErrConflict     = errors.New("conflict")
	ErrUnavailable  = errors.New("catalog unavailable")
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

// classifiedError is an RPC error that matches one of the kinds.
type classifiedError struct {
	message     string
	kind, cause error
}

func (e *classifiedError) Error() string        { return e.message }
func (e *classifiedError) Is(target error) bool { return target == e.kind }
func (e *classifiedError) Unwrap() error        { return e.cause }

// Classify gives an error that wraps a Connect error its kind,
// and drops the code from its text.
func Classify(err error) error {
	rpcErr, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return err
	}
	return &classifiedError{message: removeCodes(err.Error(), err), kind: errorKinds[rpcErr.Code()], cause: err}
}

// removeCodes deletes from message the code of every Connect error that err wraps.
func removeCodes(message string, err error) string {
	switch wrapper := err.(type) { //nolint:errorlint // this walks the tree itself
	case *connect.Error:
		return strings.Replace(message, wrapper.Error(), wrapper.Message(), 1)
	case interface{ Unwrap() error }:
		return removeCodes(message, wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		for _, joined := range wrapper.Unwrap() {
			message = removeCodes(message, joined)
		}
	}
	return message
}
