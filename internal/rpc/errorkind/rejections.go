package errorkind

import (
	"errors"
	"strings"

	"connectrpc.com/connect"
)

// The catalog stores only the code and the message of a rejection, so these texts are part of the protocol.
const (
	// CatalogRebuiltMessage begins the rejection of a request that rests on a state from before a restore or recovery.
	CatalogRebuiltMessage = "the catalog has been restored or recovered"
	// UploadSupersededMessage begins the rejection of a request of an upload that the catalog took for a stopped one.
	UploadSupersededMessage = "another upload has completed the root of this one while it was silent"
)

// IsCatalogRebuilt reports whether err is a rejection with CatalogRebuiltMessage.
func IsCatalogRebuilt(err error) bool { return isAbortedWith(err, CatalogRebuiltMessage) }

// IsUploadSuperseded reports whether err is a rejection with UploadSupersededMessage.
func IsUploadSuperseded(err error) bool { return isAbortedWith(err, UploadSupersededMessage) }

func isAbortedWith(err error, prefix string) bool {
	rejection, isRejection := errors.AsType[*connect.Error](err)
	return isRejection && rejection.Code() == connect.CodeAborted && strings.HasPrefix(rejection.Message(), prefix)
}
