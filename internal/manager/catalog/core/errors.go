package core

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
)

// Reject returns the error with which the catalog refuses a request.
func Reject(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

// EncodeRejection returns the code and the message that a result stores for err.
func EncodeRejection(err error) (code uint32, message string) {
	code, message = uint32(connect.CodeInvalidArgument), err.Error()
	if rejection, ok := errors.AsType[*connect.Error](err); ok {
		code, message = uint32(rejection.Code()), rejection.Message()
	}
	// A result that cannot be encoded would stop every manager.
	return code, strings.ToValidUTF8(message, "?")
}

// WrapUnavailable gives err the code after which a client retries.
func WrapUnavailable(err error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("catalog: %w", err))
}

// IgnoreRefusal returns nil if err has CodePermissionDenied, and otherwise err.
func IgnoreRefusal(err error) error {
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil
	}
	return err
}
