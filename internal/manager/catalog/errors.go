package catalog

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
)

// reject returns the error with which the catalog refuses a request.
func reject(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

// encodeRejection returns the code and the message that a result stores for err.
func encodeRejection(err error) (code uint32, message string) {
	code, message = uint32(connect.CodeInvalidArgument), err.Error()
	if rejection, ok := errors.AsType[*connect.Error](err); ok {
		code, message = uint32(rejection.Code()), rejection.Message()
	}
	// A result that cannot be encoded would stop every manager.
	return code, strings.ToValidUTF8(message, "?")
}
