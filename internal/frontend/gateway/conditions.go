package gateway

import (
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// conditions are the conditional headers of a request. An empty or zero field is absent.
type conditions struct {
	ifMatch, ifNoneMatch               string
	ifModifiedSince, ifUnmodifiedSince time.Time
}

// parseConditions reads the headers whose names are prefix followed by "If-Match" and so on.
func parseConditions(header http.Header, prefix string) conditions {
	parsed := conditions{ifMatch: header.Get(prefix + "If-Match"), ifNoneMatch: header.Get(prefix + "If-None-Match")}
	// RFC 9110 ignores an invalid date.
	parsed.ifModifiedSince, _ = http.ParseTime(header.Get(prefix + "If-Modified-Since"))
	parsed.ifUnmodifiedSince, _ = http.ParseTime(header.Get(prefix + "If-Unmodified-Since"))
	return parsed
}

// checkObject evaluates the conditions in the order of RFC 9110. If the client
// asked for a different object than this one, the error has unchangedCode.
func (c conditions) checkObject(object objectstore.Object, unchangedCode s3error.Code) error {
	modTime := object.ModTime.Truncate(time.Second)
	switch {
	case c.ifMatch != "" && !matchesETag(c.ifMatch, object):
		return s3error.PreconditionFailed.Errorf("key %q has ETag %q, but If-Match is %s", object.Key, object.ETag, c.ifMatch)
	case c.ifMatch == "" && !c.ifUnmodifiedSince.IsZero() && modTime.After(c.ifUnmodifiedSince):
		return s3error.PreconditionFailed.Errorf("key %q was modified at %s, after If-Unmodified-Since", object.Key, formatTime(modTime))
	case c.ifNoneMatch != "" && matchesETag(strings.ReplaceAll(c.ifNoneMatch, "W/", ""), object):
		return unchangedCode.Errorf("key %q has ETag %q, and If-None-Match is %s", object.Key, object.ETag, c.ifNoneMatch)
	case c.ifNoneMatch == "" && !modTime.After(c.ifModifiedSince):
		return unchangedCode.Errorf("key %q was modified at %s, not after If-Modified-Since", object.Key, formatTime(modTime))
	}
	return nil
}

func matchesETag(list string, object objectstore.Object) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = unquoteETag(candidate); candidate == "*" || object.HasETag(candidate) {
			return true
		}
	}
	return false
}

// newWritePrecondition returns the precondition of a write, or nil if it has none.
func newWritePrecondition(header http.Header) objectstore.Precondition {
	stated := parseConditions(header, "")
	stated.ifModifiedSince = time.Time{} // RFC 9110 applies it only to reads
	if stated == (conditions{}) {
		return nil
	}
	return func(current *objectstore.Object) error {
		if current != nil {
			return stated.checkObject(*current, s3error.PreconditionFailed)
		}
		if stated.ifMatch != "" {
			return s3error.NoSuchKey.Errorf("If-Match is %s, but the key does not exist", stated.ifMatch)
		}
		return nil
	}
}

func (c *call) getDestination() objectstore.Destination {
	return objectstore.Destination{Name: c.name, Precondition: newWritePrecondition(c.request.Header)}
}

// parseRange resolves a Range header against an object of size bytes. As in S3, a header
// that is absent, malformed or has several ranges selects the whole object.
func parseRange(text string, size int64) (byteRange objectstore.Range, isPartial bool, err error) {
	bounds, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasSeparator := strings.Cut(bounds, "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	switch isRange := hasUnit && hasSeparator; {
	case isRange && hasFirst && hasLast && first <= last:
		last = min(last, size-1)
	case isRange && hasFirst && lastText == "":
		last = size - 1
	case isRange && firstText == "" && hasLast:
		first, last = max(0, size-last), size-1
	default:
		return objectstore.Range{Length: size}, false, nil
	}
	if first > last {
		return objectstore.Range{}, false, s3error.InvalidRange.Errorf("range %q selects none of the object's %d bytes", text, size)
	}
	return objectstore.Range{Offset: first, Length: last - first + 1}, true, nil
}

// predictRange is parseRange before the size is known. The result is empty if its offset depends on the size.
func predictRange(text string) objectstore.Range {
	if byteRange, isPartial, _ := parseRange(text, math.MaxInt64); isPartial && !strings.HasPrefix(text, "bytes=-") {
		return byteRange
	}
	return objectstore.Range{}
}

// parsePosition parses decimal digits, and saturates on overflow.
func parsePosition(text string) (position int64, ok bool) {
	position, _ = strconv.ParseInt(text, 10, 64)
	return position, text != "" && strings.Trim(text, "0123456789") == ""
}
