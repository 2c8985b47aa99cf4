package depot

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// advertiseCoding tells the sender that stores may be compressed, in the way of RFC 7694.
func advertiseCoding(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Accept-Encoding", compression.Coding)
}

// parseBodyHeaders returns the decoded size of a store request's body.
func parseBodyHeaders(request *http.Request) (bodySize int64, isEncoded bool, err error) {
	switch coding := request.Header.Get("Content-Encoding"); coding {
	case "", "identity":
		if request.ContentLength < 0 {
			return 0, false, errors.New("header Content-Length is required")
		}
		return request.ContentLength, false, nil
	case compression.Coding:
		text := request.Header.Get(wire.DecodedLengthHeader)
		if bodySize, err = strconv.ParseInt(text, 10, 64); err != nil || bodySize < 1 {
			return 0, false, fmt.Errorf("header %s is %q, expected a positive integer", wire.DecodedLengthHeader, text)
		}
		return bodySize, true, nil
	default:
		return 0, false, fmt.Errorf("header Content-Encoding is %q, expected %s or none", coding, compression.Coding)
	}
}

// encodedBody decodes the body of a store request, and forwards each frame as it was received.
type encodedBody struct {
	hop            *storeHop
	frames         *compression.Reader
	remainingBytes int64 // of the declared decoded length
}

func newEncodedBody(hop *storeHop, bodySize int64) *encodedBody {
	body := &encodedBody{hop: hop, frames: hop.server.compression.NewReader(hop.exchange), remainingBytes: bodySize}
	body.frames.OnProgress, body.frames.OnFrame = body.recordBytes, hop.forwardFrame
	return body
}

// recordBytes fails before a frame that exceeds the declared length is decoded or forwarded.
func (b *encodedBody) recordBytes(byteCount int) error {
	b.remainingBytes -= int64(byteCount)
	if b.remainingBytes < 0 {
		return fmt.Errorf("body decodes to more bytes than header %s declares", wire.DecodedLengthHeader)
	}
	return b.hop.transfer.recordReceived(byteCount)
}

// Read fills buffer, so that the disk gets large writes.
func (b *encodedBody) Read(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		b.hop.transfer.setActivity(depotclient.ActivityReceiving)
		var count int
		count, err = b.frames.Read(buffer[total:])
		total += count
	}
	b.hop.transfer.setActivity(depotclient.ActivityDisk)
	if b.remainingBytes > 0 {
		err = wire.RejectEOF(err)
	}
	return total, err
}

// newLoadBody returns the writer for the response to a load of items.
func (s *Server) newLoadBody(response http.ResponseWriter, request *http.Request, items []wire.LoadItem) io.Writer {
	body := &loadBody{Writer: transport.NewBulkResponseWriter(response, request), header: response.Header(), request: request, policy: &s.compression}
	var bodySize int64
	for _, item := range items {
		bodySize += item.Length
	}
	if compression.IsAccepted(request.Header) && compression.MayEncode(body.inspectPath(), bodySize) {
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
