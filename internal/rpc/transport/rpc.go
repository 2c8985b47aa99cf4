package transport

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"
)

// RepeatedAttemptHeader marks a call that comes back to a manager because no other one has answered it.
const RepeatedAttemptHeader = "Depotfs-Repeated-Attempt"

// WithoutCompression is an option of every RPC client. Keys and digests do not compress.
func WithoutCompression() connect.ClientOption {
	return connect.WithAcceptCompression("gzip", nil, nil)
}

// NewHandlerOptions returns the options of every RPC handler: a limit on the request size, and no compression.
func NewHandlerOptions(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil))
}

// LeaderHeader has, in a manager's response, the address of the manager that it takes for the leader.
const LeaderHeader = "Depotfs-Leader"

// MemberHeader occurs in a manager's response once for each member of its group, with the address, a space and the site.
const MemberHeader = "Depotfs-Member"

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

const purposeHeader = "Depotfs-Purpose"

// Purpose is what a client states as its reason to ask for read keys. It is the action in the audit log.
type Purpose string

// PurposeDownload is the default. PurposeInspect reads no data, and does not count as traffic.
const (
	PurposeDownload Purpose = "download"
	PurposeExport   Purpose = "export"
	PurposeInspect  Purpose = "inspect"
)

type purposeKey struct{}

// WithPurpose returns a context whose requests to managers state purpose.
func WithPurpose(ctx context.Context, purpose Purpose) context.Context {
	return context.WithValue(ctx, purposeKey{}, purpose)
}

// SetPurposeHeader states the purpose of the request's context, if that has one.
func SetPurposeHeader(request *http.Request) {
	if purpose, hasPurpose := request.Context().Value(purposeKey{}).(Purpose); hasPurpose {
		request.Header.Set(purposeHeader, string(purpose))
	}
}

// ParsePurpose returns PurposeDownload unless header states another known purpose.
func ParsePurpose(header http.Header) Purpose {
	if purpose := Purpose(header.Get(purposeHeader)); purpose == PurposeExport || purpose == PurposeInspect {
		return purpose
	}
	return PurposeDownload
}
