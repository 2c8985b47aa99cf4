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
	// UnconfirmedModesMessage is part of a refusal that lasts until an owner confirms their modes after a restore or recovery.
	UnconfirmedModesMessage = "the catalog was restored or recovered"
	// UploadSupersededMessage begins the rejection of a request of an upload that the catalog took for a stopped one.
	UploadSupersededMessage = "another upload has completed the root of this one while it was silent"
)

// IsCatalogRebuilt reports whether err is a rejection with CatalogRebuiltMessage.
func IsCatalogRebuilt(err error) bool { return isAbortedWith(err, CatalogRebuiltMessage) }

// AwaitsModeConfirmation reports whether err is a refusal with UnconfirmedModesMessage.
func AwaitsModeConfirmation(err error) bool {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	return isRefusal && refusal.Code() == connect.CodePermissionDenied && strings.Contains(refusal.Message(), UnconfirmedModesMessage)
}

// IsUploadSuperseded reports whether err is a rejection with UploadSupersededMessage.
func IsUploadSuperseded(err error) bool { return isAbortedWith(err, UploadSupersededMessage) }

func isAbortedWith(err error, prefix string) bool {
	rejection, isRejection := errors.AsType[*connect.Error](err)
	return isRejection && rejection.Code() == connect.CodeAborted && strings.HasPrefix(rejection.Message(), prefix)
}
