package gateway

import (
	"fmt"
	"io"
	"net/http"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// Some clients take every error status for an absent key, and go on with a default value. No client takes a broken transfer
// for one. So a read of an object that may exist fails in both ways at once (journal/readers-in-place.md).

// isFailedObjectRead reports whether failure keeps a GET or HEAD from an object that may exist, and that the user may read.
// The unfinished marker has no content that a default value could replace.
func (c *call) isFailedObjectRead(failure *s3error.Error) bool {
	isRead := c.request.Method == http.MethodGet || c.request.Method == http.MethodHead
	hidesContent := failure.Code.Status == http.StatusConflict || isServerFault(failure)
	return isRead && hidesContent && c.name.Key != "" && !c.query.Has("uploadId") && !exnode.HasMarkerName(c.name.Key)
}

// sendBrokenError sends an error response without its last, empty line, and closes the connection.
// A strict HTTP library reports a broken transfer, and a tolerant one the status and the document.
func (r *response) sendBrokenError(failure *s3error.Error, request *http.Request) {
	lastLines := fmt.Sprintf("HTTP/1.1 %d %s\r\nConnection: close\r\n", failure.Code.Status, http.StatusText(failure.Code.Status))
	if request.Method != http.MethodHead {
		r.sendError(failure, request.URL.Path)
		_ = r.controller.Flush() // selects the chunked encoding; the next write fails too
		// Without a trailer, rclone would retry every status.
		lastLines = fmt.Sprintf("0\r\nX-Amz-Error-Code: %s\r\n", failure.Code.Name)
	}
	connection, _, err := r.controller.Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer connection.Close()
	_, _ = io.WriteString(connection, lastLines) // the client is gone
}
