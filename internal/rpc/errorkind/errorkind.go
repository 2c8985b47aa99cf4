// Package errorkind maps RPC error codes to the kinds of error that package client exports.
package errorkind

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"connectrpc.com/connect"
)

// The kinds. Package client documents them.
var (
	ErrInvalid      error = &kind{"invalid argument", fs.ErrInvalid}
	ErrNotFound     error = &kind{"not found", fs.ErrNotExist}
	ErrPermission   error = &kind{"permission denied", fs.ErrPermission}
	ErrPrecondition error = &kind{message: "failed precondition"}
	ErrRefused      error = &kind{message: "refused"}
	ErrConflict     error = &kind{message: "conflict"}
	ErrUnavailable  error = &kind{message: "catalog unavailable"}
)

// kind is a sentinel error that also matches its equivalent in package fs, if there is one.
type kind struct {
	message    string
	equivalent error
}

func (k *kind) Error() string { return k.message }
func (k *kind) Unwrap() error { return k.equivalent }

// kindsBySeverity starts with the least severe kind. A caller may treat a missing path as harmless, so that kind
// must never hide another. An unknown outcome is the most severe, because the caller has to look before it retries.
var kindsBySeverity = []error{
	ErrNotFound, ErrInvalid, ErrPrecondition, ErrPermission, ErrRefused, ErrConflict, context.Canceled, ErrUnavailable,
}

var kindsByCode = map[connect.Code]error{
	connect.CodeInvalidArgument:    ErrInvalid,
	connect.CodeNotFound:           ErrNotFound,
	connect.CodePermissionDenied:   ErrPermission,
	connect.CodeUnauthenticated:    ErrPermission,
	connect.CodeFailedPrecondition: ErrPrecondition,
	connect.CodeAlreadyExists:      ErrPrecondition,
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
func (e *classifiedError) Is(target error) bool { return errors.Is(e.kind, target) }
func (e *classifiedError) Unwrap() error        { return e.cause }

// Classify gives an error that wraps Connect errors the most severe of their kinds, and drops the codes from its text.
func Classify(err error) error {
	if !errors.As(err, new(*connect.Error)) {
		return err
	}
	classified := &classifiedError{message: err.Error(), cause: err}
	for _, rpcErr := range findRPCErrors(err) {
		classified.message = strings.Replace(classified.message, rpcErr.Error(), rpcErr.Message(), 1)
		if kind := kindsByCode[rpcErr.Code()]; slices.Index(kindsBySeverity, kind) > slices.Index(kindsBySeverity, classified.kind) {
			classified.kind = kind
		}
	}
	return classified
}

// GetKind returns the most severe kind that err matches, or nil if it matches none.
func GetKind(err error) error {
	for _, kind := range slices.Backward(kindsBySeverity) {
		if errors.Is(err, kind) {
			return kind
		}
	}
	return nil
}

// HasNewKind reports whether no member of errs has the kind of err. A bounded list must keep such an error, since it may be the most severe.
func HasNewKind(err error, errs []error) bool {
	kind := GetKind(Classify(err))
	return !slices.ContainsFunc(errs, func(other error) bool { return errors.Is(GetKind(Classify(other)), kind) })
}

// findRPCErrors returns the outermost Connect error of each branch of err's tree.
func findRPCErrors(err error) (found []*connect.Error) {
	switch wrapper := err.(type) { //nolint:errorlint // this walks the tree itself
	case *connect.Error:
		return []*connect.Error{wrapper}
	case interface{ Unwrap() error }:
		return findRPCErrors(wrapper.Unwrap())
	case interface{ Unwrap() []error }:
		for _, branch := range wrapper.Unwrap() {
			found = append(found, findRPCErrors(branch)...)
		}
	}
	return found
}
