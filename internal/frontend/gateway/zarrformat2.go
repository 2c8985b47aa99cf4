package gateway

import (
	"errors"
	"net/http"
	"path"
	"regexp"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

var (
	chunkKeyPattern        = regexp.MustCompile(`(^|/)[0-9]+(\.[0-9]+)*$`)
	metadataKeyPattern     = regexp.MustCompile(`(^|/)\.z(array|attrs|group)$`)
	format3ChunkKeyPattern = regexp.MustCompile(`^((?:.*/)?c)(?:/[0-9]+)+$`)
)

// mayReadAsFillValue reports whether zarr 2 could take the failure of an authenticated request for an absent key. It does so
// with every OSError, which s3fs raises for every error status. Only a closed connection gives it another exception.
func (c *call) mayReadAsFillValue(failure *s3error.Error) bool {
	isRead := c.request.Method == http.MethodGet || c.request.Method == http.MethodHead
	hidesContent := failure.Code.Status == http.StatusConflict || failure.Code == s3error.AccessDenied || isServerFault(failure)
	if !isRead || !hidesContent || !strings.Contains(c.request.UserAgent(), "aiobotocore/") {
		return false
	}
	if failure.Code == s3error.AccessDenied {
		return c.isChunkOfAccessibleArray() // a listing of a group probes each private array, and must not wait for retries
	}
	if metadataKeyPattern.MatchString(c.name.Key) {
		return !exnode.HasMarkerName(path.Dir(c.name.Key)) // zarr 3 asks for these when it lists a group
	}
	// A key of format 3 is also that of a nested chunk in a format 2 array named "c". In an outage nothing tells them apart.
	if match := format3ChunkKeyPattern.FindStringSubmatch(c.name.Key); match != nil && failure.Code != s3error.ServiceUnavailable {
		_, err := c.store.StatObject(c.ctx, objectstore.Name{Bucket: c.name.Bucket, Key: match[1] + "/.zarray"})
		lookupFailure, isS3Error := errors.AsType[*s3error.Error](err)
		return !isS3Error || lookupFailure.Code != s3error.NoSuchKey
	}
	return chunkKeyPattern.MatchString(c.name.Key)
}

// isChunkOfAccessibleArray reports whether the key is named like a chunk of an array whose metadata the user can look up:
// its .zarray, or the consolidated .zmetadata of a group above it.
func (c *call) isChunkOfAccessibleArray() bool {
	if !chunkKeyPattern.MatchString(c.name.Key) {
		return false
	}
	hasSibling := func(key, name string) bool {
		_, err := c.store.StatObject(c.ctx, objectstore.Name{Bucket: c.name.Bucket, Key: path.Join(path.Dir(key), name)})
		return err == nil
	}
	for key, isChunkPath := c.name.Key, true; key != path.Dir(key); key = path.Dir(key) {
		isChunkPath = isChunkPath && chunkKeyPattern.MatchString(key)
		if isChunkPath && hasSibling(key, ".zarray") || hasSibling(key, ".zmetadata") {
			return true
		}
	}
	return false
}
