// Package compression implements the content coding with which the bodies of
// store requests and load responses cross wide-area links. The coding knows
// nothing of items or digests. docs/depot-protocol.md is the specification.
package compression

import (
	"encoding/binary"
	"fmt"
	"net/http"

	"golang.org/x/net/http/httpguts"

	"github.com/suvela/depotfs/exnode"
)

// Coding is the name of the coding in the headers Accept-Encoding and Content-Encoding.
const Coding = "depotfs-frames"

// IsAccepted reports whether header's Accept-Encoding names Coding, without a weight.
func IsAccepted(header http.Header) bool {
	return httpguts.HeaderValuesContainsToken(header.Values("Accept-Encoding"), Coding)
}

const (
	// maxFrameLength is the most bytes that a frame decodes to. It is one block, so
	// that a reader can verify and use each block as soon as its frame has arrived.
	maxFrameLength = exnode.BlockSize
	headerSize     = 1 + 4 + 4
)

// method says how a frame's payload represents its bytes.
type method byte

const (
	methodRaw        method = iota // the bytes themselves
	methodZeros                    // no payload; all bytes are zero
	methodZstd                     // one or more zstd frames
	methodTransposed               // the same, of the transposed bytes
)

type frameHeader struct {
	method                       method
	decodedLength, payloadLength int
}

func appendHeader(buffer []byte, header frameHeader) []byte {
	buffer = append(buffer, byte(header.method))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(header.decodedLength))
	return binary.BigEndian.AppendUint32(buffer, uint32(header.payloadLength))
}

// parseHeader returns a header whose lengths are both at most maxFrameLength.
func parseHeader(data []byte) (frameHeader, error) {
	frameMethod, decodedLength, payloadLength := method(data[0]), binary.BigEndian.Uint32(data[1:]), binary.BigEndian.Uint32(data[5:])
	if decodedLength < 1 || decodedLength > maxFrameLength {
		return frameHeader{}, fmt.Errorf("frame's decoded length is %d, expected 1 to %d", decodedLength, maxFrameLength)
	}
	var isValid bool
	switch frameMethod {
	case methodRaw:
		isValid = payloadLength == decodedLength
	case methodZeros:
		isValid = payloadLength == 0
	case methodZstd, methodTransposed:
		isValid = payloadLength > 0 && payloadLength < decodedLength
	default:
		return frameHeader{}, fmt.Errorf("frame's method is %d, expected 0 to %d", frameMethod, methodTransposed)
	}
	if !isValid {
		return frameHeader{}, fmt.Errorf("frame of method %d has a payload of %d bytes for %d decoded bytes", frameMethod, payloadLength, decodedLength)
	}
	return frameHeader{frameMethod, int(decodedLength), int(payloadLength)}, nil
}
