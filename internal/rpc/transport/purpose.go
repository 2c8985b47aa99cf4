package transport

import (
	"context"
	"net/http"
)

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
