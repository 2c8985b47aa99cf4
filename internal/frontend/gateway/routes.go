package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// route is one S3 operation.
type route struct {
	method string
	// subresource, if set, is the query parameter that selects the operation.
	subresource string
	handle      func(*call) error
	// parameters are the other query parameters that it accepts. Any further one selects an
	// operation that is not implemented: PUT ?acl must never overwrite an object.
	parameters []string
}

var (
	serviceRoutes = []route{
		{http.MethodGet, "", (*call).listBuckets, []string{"prefix", "max-buckets", "continuation-token"}},
	}
	bucketRoutes = []route{
		{http.MethodGet, "location", (*call).getBucketLocation, nil},
		{http.MethodGet, "versioning", (*call).getBucketVersioning, nil},
		{http.MethodGet, "uploads", (*call).listUploads, []string{"prefix", "delimiter", "encoding-type", "max-uploads", "key-marker", "upload-id-marker"}},
		{http.MethodGet, "list-type", (*call).listObjectsV2, []string{"prefix", "delimiter", "encoding-type", "max-keys", "start-after", "continuation-token", "fetch-owner"}},
		{http.MethodGet, "", (*call).listObjectsV1, []string{"prefix", "delimiter", "encoding-type", "max-keys", "marker"}},
		{http.MethodHead, "", (*call).headBucket, nil},
		{http.MethodPut, "", (*call).createBucket, nil},
		{http.MethodDelete, "", (*call).deleteBucket, nil},
		{http.MethodPost, "delete", (*call).deleteObjects, nil},
	}
	objectRoutes = []route{
		{http.MethodGet, "uploadId", (*call).listParts, []string{"max-parts", "part-number-marker"}},
		{http.MethodGet, "tagging", (*call).getObjectTagging, nil},
		{http.MethodGet, "", (*call).getObject, []string{"partNumber"}},
		{http.MethodHead, "", (*call).headObject, []string{"partNumber"}},
		{http.MethodPut, "uploadId", (*call).putPart, []string{"partNumber"}},
		{http.MethodPut, "", (*call).putObject, nil},
		{http.MethodPost, "uploads", (*call).createUpload, nil},
		{http.MethodPost, "uploadId", (*call).completeUpload, nil},
		{http.MethodDelete, "uploadId", (*call).abortUpload, nil},
		{http.MethodDelete, "", (*call).deleteObject, nil},
	}
)

// unsupportedHeaderPrefixes ask for guarantees that a success would falsely confirm.
var unsupportedHeaderPrefixes = []string{
	"X-Amz-Server-Side-Encryption", "X-Amz-Copy-Source-Server-Side-Encryption", "X-Amz-Object-Lock-", "X-Amz-Bucket-Object-Lock-",
	"X-Amz-Acl", "X-Amz-Grant-", "X-Amz-Tagging", "X-Amz-Website-Redirect-Location", "X-Amz-Write-Offset-Bytes", "X-Amz-If-Match-Initiated-Time",
}

// neutralHeaderValues are the exceptions, which ask for what the gateway does anyway.
var neutralHeaderValues = map[string][]string{
	"X-Amz-Acl":                        {"private", "bucket-owner-full-control"},
	"X-Amz-Bucket-Object-Lock-Enabled": {"false"},
	"X-Amz-Tagging-Directive":          {"copy", "replace"},
}

// dispatchRequest runs the operation that the request selects.
func (c *call) dispatchRequest() error {
	routes, err := selectRoutes(c.name)
	if err != nil {
		return err
	}
	if err := checkHeadersSupported(c.request.Header); err != nil {
		return err
	}
	if c.request.Method != http.MethodDelete {
		c.forgetSelfCopy(c.name.Key)
	}
	for _, route := range routes {
		if route.method != c.request.Method || route.subresource != "" && !c.query.Has(route.subresource) {
			continue
		}
		for name := range c.query {
			if !route.acceptsParameter(name, c.query.Get(name)) {
				return s3error.NotImplemented.Errorf("%s with query parameter %q is not implemented", route.method, name)
			}
		}
		return route.handle(c)
	}
	return s3error.NotImplemented.Errorf("this %s request is not implemented", c.request.Method)
}

func selectRoutes(name objectstore.Name) ([]route, error) {
	switch {
	case name == objectstore.Name{}:
		return serviceRoutes, nil
	case name.Key == "":
		return bucketRoutes, objectstore.ValidateBucketName(name.Bucket)
	default:
		return objectRoutes, name.Validate()
	}
}

func (r route) acceptsParameter(name, value string) bool {
	return name == r.subresource || slices.Contains(r.parameters, name) || name == "versionId" && value == "null" ||
		strings.HasPrefix(name, overridePrefix) || strings.HasPrefix(strings.ToLower(name), "x-")
}

func checkHeadersSupported(header http.Header) error {
	for name := range header {
		isListed := slices.ContainsFunc(unsupportedHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		if value := header.Get(name); isListed && value != "" && !slices.Contains(neutralHeaderValues[name], strings.ToLower(value)) {
			return s3error.NotImplemented.Errorf("header %s asks for a feature that is not implemented", strings.ToLower(name))
		}
	}
	return nil
}
