package gateway

import (
	"net/http"
	"regexp"
	"strings"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

var (
	chunkKeyPattern        = regexp.MustCompile(`(^|/)[0-9]+(\.[0-9]+)*$`)
	format3ChunkKeyPattern = regexp.MustCompile(`(^|/)c(/[0-9]+)+$`)
)

// mayReadAsFillValue reports whether zarr 2 could take failure for an absent chunk. It does so with every OSError, which
// s3fs raises for every error status. Only a closed connection gives it another exception.
func (c *call) mayReadAsFillValue(failure *s3error.Error) bool {
	isRead := c.request.Method == http.MethodGet || c.request.Method == http.MethodHead
	return isRead && (failure.Code.Status == http.StatusConflict || isServerFault(failure)) &&
		strings.Contains(c.request.UserAgent(), "aiobotocore/") &&
		chunkKeyPattern.MatchString(c.name.Key) && !format3ChunkKeyPattern.MatchString(c.name.Key)
}
