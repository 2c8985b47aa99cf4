package depotclient

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"

	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/wire"
)

const (
	// minNegotiatedSize is the least body size at which compression can save the round trip of asking a depot.
	minNegotiatedSize = 512 << 10
	// minSampleSize arrives at a forwarding depot within TCP's initial window, so waiting for it costs no round trip.
	minSampleSize = 4 << 10
)

// lastChunk ends a body with the chunked transfer coding.
const lastChunk = "0\r\n\r\n"

func formatBodyHeaders(bodySize int64, isEncoded bool) string {
	if isEncoded {
		return fmt.Sprintf("Transfer-Encoding: chunked\r\nContent-Encoding: %s\r\n%s: %d", compression.Coding, wire.DecodedLengthHeader, bodySize)
	}
	return fmt.Sprintf("Content-Length: %d", bodySize)
}

// writeFirstBytes starts the request once it has enough of the body to choose the coding.
func (s *Stream) writeFirstBytes(data []byte) error {
	if len(s.sample) > 0 || len(data) < minSampleSize {
		s.sample = append(s.sample, data...)
		data = s.sample
	}
	if int64(len(data)) < min(minSampleSize, s.request.BodySize) {
		return nil
	}
	if err := s.startRequest(s.client.compression.ShouldEncode(data)); err != nil {
		return err
	}
	_, err := s.Write(data)
	return err
}

// negotiateCoding reports whether the depot accepts an encoded body. It asks only if no
// earlier response has told, since a depot that does not would refuse the whole request.
func (s *Stream) negotiateCoding() (isAccepted bool, err error) {
	if isAccepted, isKnown := s.client.acceptsCoding.Load(s.conn.address); isKnown {
		return isAccepted.(bool), nil
	} else if s.request.BodySize < minNegotiatedSize {
		return false, nil
	}
	if err := s.conn.writeHead(http.MethodOptions, wire.StorePath, s.request.Depot.ID, formatBodyHeaders(0, false)); err != nil {
		return false, err
	}
	response, err := s.readHead()
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusMethodNotAllowed { // the answer of a depot without compression
		if err := checkStatus(response); err != nil {
			return false, err
		}
	}
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return false, err
	}
	s.watchdog.recordMessage(nil)
	go s.client.stores.waitUntilReadable(s.conn)
	return compression.IsAccepted(response.Header), nil
}

// chunkedBody sends each Write as one HTTP chunk, and ends the body with the stream's last bytes.
type chunkedBody struct{ stream *Stream }

func (b chunkedBody) Write(data []byte) (int, error) {
	count, err := httputil.NewChunkedWriter(b.stream.conn).Write(data)
	if err == nil && b.stream.unsentBytes.Load() == 0 {
		_, err = io.WriteString(b.stream.conn, lastChunk)
	}
	return count, err
}
