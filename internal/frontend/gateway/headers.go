package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

const (
	userMetadataPrefix  = "x-amz-meta-"
	maxUserMetadataSize = 2 << 10
	// overridePrefix starts a query parameter that replaces one of contentHeaders in the response.
	overridePrefix = "response-"
)

var contentHeaders = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}

func isStoredHeader(name string) bool {
	return strings.HasPrefix(name, userMetadataPrefix) || slices.Contains(contentHeaders, name)
}

// parseStoredHeaders returns the headers of a request that are stored with its object.
func parseStoredHeaders(header http.Header) (objectstore.Headers, error) {
	stored, userMetadataSize := objectstore.Headers{}, 0
	for name, values := range header {
		if name = strings.ToLower(name); !isStoredHeader(name) {
			continue
		}
		value := strings.Join(values, ",")
		if !utf8.ValidString(name) || !utf8.ValidString(value) {
			return nil, s3error.InvalidArgument.Errorf("header %q is not valid UTF-8", name)
		}
		if name == "content-encoding" {
			if value = removeChunkedEncoding(value); value == "" {
				continue
			}
		}
		if suffix, isUserMetadata := strings.CutPrefix(name, userMetadataPrefix); isUserMetadata {
			userMetadataSize += len(suffix) + len(value)
		}
		stored[name] = value
	}
	if userMetadataSize > maxUserMetadataSize {
		return nil, s3error.MetadataTooLarge.Errorf("user metadata has %d bytes, the limit is %d", userMetadataSize, maxUserMetadataSize)
	}
	return stored, nil
}

// removeChunkedEncoding drops aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(name string) bool { return strings.TrimSpace(name) == "aws-chunked" })
	return strings.TrimSpace(strings.Join(encodings, ","))
}

// setStoredHeaders adds an object's headers, and the query's overrides, to the response.
func (c *call) setStoredHeaders(stored objectstore.Headers) {
	header := c.response.header
	header.Set("Content-Type", objectstore.DefaultContentType)
	for name, value := range stored {
		if strings.HasPrefix(name, userMetadataPrefix) {
			header[name] = []string{value} // clients expect these names in lower case
		}
	}
	for _, name := range contentHeaders {
		if value := cmp.Or(c.query.Get(overridePrefix+name), stored[name]); value != "" {
			header.Set(name, value)
		}
	}
}

func setChecksumHeaders(header http.Header, sum checksum.Checksum) {
	if sum.Algorithm != "" {
		header.Set(sum.Algorithm.HeaderName(), sum.Value)
		header.Set(checksum.TypeHeader, string(sum.Type()))
	}
}
