// Package s3error defines the error codes of the S3 API.
package s3error

import (
	"fmt"
	"net/http"
)

// Code is an S3 error code. It is an error, so that errors.Is can test for it.
type Code struct {
	Name   string
	Status int
}

// The codes that the gateway returns.
var (
	AccessDenied                      = Code{"AccessDenied", http.StatusForbidden}
	AuthorizationHeaderMalformed      = Code{"AuthorizationHeaderMalformed", http.StatusBadRequest}
	AuthorizationQueryParametersError = Code{"AuthorizationQueryParametersError", http.StatusBadRequest}
	BadDigest                         = Code{"BadDigest", http.StatusBadRequest}
	BucketAlreadyOwnedByYou           = Code{"BucketAlreadyOwnedByYou", http.StatusConflict}
	BucketNotEmpty                    = Code{"BucketNotEmpty", http.StatusConflict}
	ContentSHA256Mismatch             = Code{"XAmzContentSHA256Mismatch", http.StatusBadRequest}
	EntityTooSmall                    = Code{"EntityTooSmall", http.StatusBadRequest}
	IncompleteBody                    = Code{"IncompleteBody", http.StatusBadRequest}
	InternalError                     = Code{"InternalError", http.StatusInternalServerError}
	InvalidAccessKeyID                = Code{"InvalidAccessKeyId", http.StatusForbidden}
	InvalidArgument                   = Code{"InvalidArgument", http.StatusBadRequest}
	InvalidBucketName                 = Code{"InvalidBucketName", http.StatusBadRequest}
	InvalidDigest                     = Code{"InvalidDigest", http.StatusBadRequest}
	InvalidPart                       = Code{"InvalidPart", http.StatusBadRequest}
	InvalidPartNumber                 = Code{"InvalidPartNumber", http.StatusRequestedRangeNotSatisfiable}
	InvalidPartOrder                  = Code{"InvalidPartOrder", http.StatusBadRequest}
	InvalidRange                      = Code{"InvalidRange", http.StatusRequestedRangeNotSatisfiable}
	InvalidRequest                    = Code{"InvalidRequest", http.StatusBadRequest}
	InvalidURI                        = Code{"InvalidURI", http.StatusBadRequest}
	MalformedXML                      = Code{"MalformedXML", http.StatusBadRequest}
	MaxMessageLengthExceeded          = Code{"MaxMessageLengthExceeded", http.StatusBadRequest}
	MetadataTooLarge                  = Code{"MetadataTooLarge", http.StatusBadRequest}
	NoSuchBucket                      = Code{"NoSuchBucket", http.StatusNotFound}
	NoSuchKey                         = Code{"NoSuchKey", http.StatusNotFound}
	NoSuchUpload                      = Code{"NoSuchUpload", http.StatusNotFound}
	NotImplemented                    = Code{"NotImplemented", http.StatusNotImplemented}
	NotModified                       = Code{"NotModified", http.StatusNotModified}
	OperationAborted                  = Code{"OperationAborted", http.StatusConflict}
	PreconditionFailed                = Code{"PreconditionFailed", http.StatusPreconditionFailed}
	RequestTimeout                    = Code{"RequestTimeout", http.StatusBadRequest}
	RequestTimeTooSkewed              = Code{"RequestTimeTooSkewed", http.StatusForbidden}
	ServiceUnavailable                = Code{"ServiceUnavailable", http.StatusServiceUnavailable}
	SignatureDoesNotMatch             = Code{"SignatureDoesNotMatch", http.StatusForbidden}
)

// Codes for conditions that Amazon S3 does not have.
var (
	InsufficientStorage = Code{"InsufficientStorage", http.StatusInsufficientStorage}
	KeyPathConflict     = Code{"KeyPathConflict", http.StatusConflict}
	UnfinishedTree      = Code{"UnfinishedTree", http.StatusConflict}
)

func (c Code) Error() string { return c.Name }

// Errorf returns an [Error] with this code.
func (c Code) Errorf(format string, values ...any) error {
	return &Error{Code: c, Message: fmt.Sprintf(format, values...)}
}

// Error is a code and a message for the S3 client.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }
func (e *Error) Unwrap() error { return e.Code }
