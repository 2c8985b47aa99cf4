package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// S3 clients move an object by a copy and a deletion. A copy onto its own source
// that changes nothing must therefore fail, or the deletion removes the only object.

// sourcePositionHeader is stored with a part that was copied from its upload's own key.
const sourcePositionHeader = "source-position"

// rangelessPosition is the position of a part that was copied without a range. That is how an append begins, and one that
// adds no bytes must succeed. The gateway still refuses a deletion that follows at once.
const rangelessPosition = "whole"

func formatSourcePosition(source Object, offset int64) string {
	return fmt.Sprintf("%d:%d", source.entry.Content, offset)
}

func newSelfCopyError(name Name) error {
	return s3error.InvalidRequest.Errorf("the copy of key %q onto itself sets no metadata; to replace that, use CopyObject with the directive REPLACE and a header such as Content-Type", name.Key)
}

// lacksChecksum reports whether algorithm asks for a checksum that the object does not have.
func (o Object) lacksChecksum(algorithm checksum.Algorithm) bool {
	return algorithm != "" && algorithm != o.Checksum.Algorithm
}

// IsNameOf reports whether object is at n.
func (n Name) IsNameOf(object Object) bool {
	return n.getPath() == object.entry.Path && n.Key == object.Key
}

// CheckPlainCopy rejects a CopyObject that sets no header, if d is source and algorithm adds no checksum.
func (d Destination) CheckPlainCopy(source Object, algorithm checksum.Algorithm) error {
	if !d.IsNameOf(source) || source.lacksChecksum(algorithm) {
		return nil
	}
	if d.Precondition != nil {
		return cmp.Or(d.Precondition(&source), newSelfCopyError(d.Name))
	}
	return newSelfCopyError(d.Name)
}

// checkMultipartCopy rejects ranges that are the whole current object of upload, in order, unless upload sets a new header value.
func (s Store) checkMultipartCopy(ctx context.Context, upload Upload, parts []Part) error {
	if parts[0].Headers[sourcePositionHeader] == "" {
		return nil
	}
	current, err := s.StatObject(ctx, upload.Name)
	if errors.Is(err, s3error.NoSuchKey) {
		return nil
	} else if err != nil {
		return err
	}
	currentHeaders := Headers{"content-type": DefaultContentType}
	maps.Copy(currentHeaders, current.GetHeadersWithMD5())
	for name, value := range upload.Headers {
		if currentHeaders[name] != value {
			return nil
		}
	}
	var offset int64
	for _, part := range parts {
		if part.Headers[sourcePositionHeader] != formatSourcePosition(current, offset) {
			return nil
		}
		offset += part.Size
	}
	if offset != current.Size {
		return nil
	}
	return newSelfCopyError(upload.Name)
}
