package gateway

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/payload"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
	"github.com/suvela/depotfs/internal/frontend/gateway/sigv4"
)

// maxDocumentSize admits a list of 10,000 parts with checksums, or of 1,000 long keys.
const maxDocumentSize = 8 << 20

// call is one request and its response.
type call struct {
	ctx      context.Context
	server   *Server
	store    objectstore.Store
	request  *http.Request
	response *response
	body     *requestBody // nil if the request has none

	// Set by authenticateRequest.
	name  objectstore.Name
	query url.Values
	chain *sigv4.Chain
}

func newCall(server *Server, writer http.ResponseWriter, request *http.Request) *call {
	ctx, config := request.Context(), server.config
	c := &call{ctx: ctx, server: server, store: config.Store, request: request.Clone(ctx), response: newResponse(writer, config.Timeout)}
	if request.ContentLength != 0 {
		c.body = &requestBody{ReadCloser: request.Body, response: c.response}
		c.body.isArriving.Store(request.Header.Get("Expect") == "")
		c.body.extendDeadline() // net/http also reads a body that the handler has left unread
		c.request.Body = c.body
	}
	// net/http omits this for an empty body, and botocore then misreads the connection's next response.
	if c.request.ContentLength == 0 && c.request.Header.Get("Expect") != "" {
		c.response.writer.WriteHeader(http.StatusContinue)
	}
	return c
}

// authenticateRequest parses the URL and verifies the signature.
func (c *call) authenticateRequest(verifier *sigv4.Verifier) (err error) {
	c.name = objectstore.SplitName(c.request.URL.Path)
	if c.query, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return s3error.InvalidURI.Errorf("the query is malformed: %v", err)
	}
	if c.chain, err = verifier.VerifyRequest(c.request, c.query, clock.Wall()); err != nil {
		return err
	}
	for name, values := range c.query { // a presigned URL carries these headers in its query
		if name = http.CanonicalHeaderKey(name); strings.HasPrefix(name, "X-Amz-") {
			c.request.Header[name] = values
		}
	}
	return nil
}

// openContent returns the body of a request whose x-amz-checksum header, if any, describes that body.
func (c *call) openContent() (*payload.Reader, error) {
	headerChecksum, err := checksum.ParseHeader(c.request.Header)
	if err != nil {
		return nil, err
	}
	return payload.NewRequestReader(c.request, c.chain, headerChecksum)
}

// decodeDocument reads content to its end, which verifies it, and then parses it as XML.
func decodeDocument(content io.Reader, document any) error {
	text, err := io.ReadAll(io.LimitReader(content, maxDocumentSize+1))
	if err != nil {
		return err
	}
	if len(text) > maxDocumentSize {
		return s3error.MaxMessageLengthExceeded.Errorf("the XML body has more than %d bytes", maxDocumentSize)
	}
	if err := xml.Unmarshal(text, document); err != nil {
		return s3error.MalformedXML.Errorf("the XML body is malformed: %v", err)
	}
	return nil
}

// parseCount parses a non-negative parameter, or returns defaultValue if text is empty.
func parseCount(name, text string, defaultValue int) (int, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 0 {
		return 0, s3error.InvalidArgument.Errorf("%s is %q, expected a non-negative integer", name, text)
	}
	return count, nil
}

// requestBody applies the progress timeout to a body, and attributes its failures to the S3 client.
type requestBody struct {
	io.ReadCloser
	response *response
	// isArriving is false while the client waits for 100 Continue, and once the body has ended or failed.
	isArriving atomic.Bool
}

// discardRemainder reads what the client is still sending. Closing a connection with
// unread bytes resets it, and the client would report that instead of the response.
func (b *requestBody) discardRemainder() {
	if b != nil && b.isArriving.Load() {
		_, _ = io.Copy(io.Discard, b) // the request has already failed
	}
}

func (b *requestBody) extendDeadline() {
	_ = b.response.controller.SetReadDeadline(time.Now().Add(b.response.timeout)) // Read reports a closed connection
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.extendDeadline()
	byteCount, err := b.ReadCloser.Read(buffer)
	b.isArriving.Store(err == nil)
	switch {
	case errors.Is(err, io.EOF):
		// net/http keeps reading to detect a disconnect, and a timeout there would cancel the request.
		_ = b.response.controller.SetReadDeadline(time.Time{})
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = s3error.RequestTimeout.Errorf("the request body made no progress for %s", b.response.timeout)
	case err != nil:
		err = s3error.IncompleteBody.Errorf("reading the request body: %v", err)
	}
	return byteCount, err
}
