package depot

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// advertiseCoding tells the sender that stores may be compressed, in the way of RFC 7694.
func advertiseCoding(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Accept-Encoding", compression.Coding)
}

// requestBody is the decoded body of a store or a write.
type requestBody struct {
	source               io.Reader
	frames               *compression.Reader // nil for a plain body
	size, remainingBytes int64
}

// openRequestBody returns the body of request, which is read from source. The caller must release it.
func (s *Server) openRequestBody(request *http.Request, source io.Reader) (body *requestBody, err error) {
	body = &requestBody{source: source, size: request.ContentLength}
	switch coding := request.Header.Get("Content-Encoding"); coding {
	case "", "identity":
		if body.size < 0 {
			return nil, errors.New("header Content-Length is required")
		}
	case compression.Coding:
		text := request.Header.Get(wire.DecodedLengthHeader)
		if body.size, err = strconv.ParseInt(text, 10, 64); err != nil || body.size < 1 {
			return nil, fmt.Errorf("header %s is %q, expected a positive integer", wire.DecodedLengthHeader, text)
		}
		body.frames = s.compression.NewReader(source)
		body.source = body.frames
	default:
		return nil, fmt.Errorf("header Content-Encoding is %q, expected %s or none", coding, compression.Coding)
	}
	body.remainingBytes = body.size
	return body, nil
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	if b.remainingBytes -= int64(count); b.remainingBytes < 0 {
		return 0, fmt.Errorf("body decodes to more bytes than header %s declares", wire.DecodedLengthHeader)
	} else if b.remainingBytes > 0 {
		err = wire.RejectEOF(err)
	}
	return count, err
}

func (b *requestBody) release() {
	if b.frames != nil {
		b.frames.Release()
	}
}

// newLoadBody returns the writer for the response to a load of items.
func (s *Server) newLoadBody(response http.ResponseWriter, request *http.Request, items []wire.LoadItem) io.Writer {
	body := &loadBody{Writer: transport.NewBulkResponseWriter(response, request), header: response.Header(), request: request, policy: &s.compression}
	if compression.IsAccepted(request.Header) && compression.MayEncode(body.inspectPath(), sumLengths(items)) {
		return body
	}
	return body.Writer
}

// loadBody chooses the coding of a response when it sees the first bytes.
type loadBody struct {
	io.Writer
	header    http.Header
	request   *http.Request
	policy    *compression.Policy
	isStarted bool
}

func (b *loadBody) inspectPath() transport.Path { return transport.InspectRequestPath(b.request) }

func (b *loadBody) Write(data []byte) (int, error) {
	if !b.isStarted && b.policy.ShouldEncode(data) {
		b.header.Set("Content-Encoding", compression.Coding)
		b.header.Del("Content-Length")
		b.Writer = b.policy.NewWriter(b.Writer, b.inspectPath)
	}
	b.isStarted = true
	return b.Writer.Write(data)
}
