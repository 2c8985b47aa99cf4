package errorkind

import (
	"errors"
	"strings"

	"connectrpc.com/connect"
)

// CatalogRebuiltMessage begins the rejection of a request that rests on a state from before a restore or
// recovery. The catalog stores only the code and the message of a rejection, so the text is part of the protocol.
const CatalogRebuiltMessage = "the catalog has been restored or recovered"

// IsCatalogRebuilt reports whether err is a rejection with CatalogRebuiltMessage.
func IsCatalogRebuilt(err error) bool {
	rejection, isRejection := errors.AsType[*connect.Error](err)
	return isRejection && rejection.Code() == connect.CodeAborted && strings.HasPrefix(rejection.Message(), CatalogRebuiltMessage)
}
