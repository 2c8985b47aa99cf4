package transport

import (
	"errors"

	"connectrpc.com/connect"
)

const permanentRefusalHeader = "Depotfs-Permanent-Refusal"

// NewPermanentRefusal returns an error with CodeResourceExhausted that waiting cannot end.
func NewPermanentRefusal(cause error) error {
	refusal := connect.NewError(connect.CodeResourceExhausted, cause)
	refusal.Meta().Set(permanentRefusalHeader, "1")
	return refusal
}

// IsPermanentRefusal reports whether a call failed with the result of NewPermanentRefusal.
func IsPermanentRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	return isRefusal && refusal.Meta().Get(permanentRefusalHeader) != ""
}
