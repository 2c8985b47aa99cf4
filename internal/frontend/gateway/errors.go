package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

type errorDocument struct {
	XMLName   xml.Name `xml:"Error"`
	Key       string   `xml:",omitempty"`
	Code      string
	Message   string
	Resource  string `xml:",omitempty"`
	RequestID string `xml:"RequestId,omitempty"`
}

// sendError reports a failure. Once content has been sent it does not return: it
// aborts the connection short of Content-Length, which every client detects.
func (r *response) sendError(failure *s3error.Error, resource string) {
	if r.state == stateContent {
		panic(http.ErrAbortHandler)
	}
	if failure.Code == s3error.NotModified {
		r.sendStatus(failure.Code.Status)
		return
	}
	r.reset(failure.Code.Status)
	r.startDocument()
	_ = xml.NewEncoder(r).Encode(errorDocument{Code: failure.Code.Name, Message: failure.Message, Resource: resource, RequestID: r.requestID}) // the client is gone
}

var codesByErrorKind = map[error]s3error.Code{
	client.ErrInvalid:      s3error.InvalidArgument,
	client.ErrPermission:   s3error.AccessDenied,
	client.ErrPrecondition: s3error.KeyPathConflict,
	client.ErrRefused:      s3error.InsufficientStorage,
	client.ErrConflict:     s3error.OperationAborted,
	client.ErrNotFound:     s3error.OperationAborted, // a file was removed after the request had found it
	client.ErrUnavailable:  s3error.ServiceUnavailable,
}

func convertError(err error) *s3error.Error {
	if failure, ok := errors.AsType[*s3error.Error](err); ok {
		return failure
	}
	for kind, code := range codesByErrorKind {
		if errors.Is(err, kind) {
			return &s3error.Error{Code: code, Message: err.Error()}
		}
	}
	return &s3error.Error{Code: s3error.InternalError, Message: err.Error()}
}

func isServerFault(failure *s3error.Error) bool {
	return failure.Code.Status >= http.StatusInternalServerError && failure.Code.Status != http.StatusNotImplemented
}
