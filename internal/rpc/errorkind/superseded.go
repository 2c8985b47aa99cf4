package errorkind

import (
	"errors"
	"strings"

	"connectrpc.com/connect"
)

// UploadSupersededMessage begins the rejection of a request of an upload that the catalog took for a stopped one. The text is part of the protocol.
const UploadSupersededMessage = "another upload has completed the root of this one while it was silent"

// IsUploadSuperseded reports whether err is a rejection with UploadSupersededMessage.
func IsUploadSuperseded(err error) bool {
	rejection, isRejection := errors.AsType[*connect.Error](err)
	return isRejection && rejection.Code() == connect.CodeAborted && strings.HasPrefix(rejection.Message(), UploadSupersededMessage)
}
