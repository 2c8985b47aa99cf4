package depotclient

import (
	"fmt"
	"io"
	"net/http/httputil"

	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// minSampleSize arrives at a forwarding depot within TCP's initial window, so waiting for it costs no round trip.
const minSampleSize = 4 << 10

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

// chunkedBody sends each Write as one HTTP chunk, and ends the body with the stream's last bytes.
type chunkedBody struct{ stream *Stream }

func (b chunkedBody) Write(data []byte) (int, error) {
	count, err := httputil.NewChunkedWriter(b.stream.conn).Write(data)
	if err == nil && b.stream.unsentBytes.Load() == 0 {
		_, err = io.WriteString(b.stream.conn, lastChunk)
	}
	return count, err
}
