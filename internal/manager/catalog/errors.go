package catalog

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
)

// errStorage marks a failure of this manager's database. Other managers do not
// share it, so it stops the manager instead of becoming a command's result.
var errStorage = errors.New("catalog storage")

func wrapStorageError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errStorage, err)
}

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
