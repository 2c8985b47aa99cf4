package compression

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/suvela/depotfs/internal/depot/wire"
)

var (
	frameBuffers  = sync.Pool{New: func() any { return new(frameBuffer) }}
	decompressors = sync.Pool{New: func() any { return newDecompressor() }}
)

type frameBuffer struct {
	encoded [headerSize + maxFrameLength]byte
	decoded [maxFrameLength]byte
}

// Reader decodes a body in a fixed amount of memory, whatever the body contains.
type Reader struct {
	policy *Policy
	source io.Reader
	buffer *frameBuffer
	unread []byte
	err    error
}

// NewReader returns a Reader, which the caller must release.
func (p *Policy) NewReader(source io.Reader) *Reader {
	return &Reader{policy: p, source: source, buffer: frameBuffers.Get().(*frameBuffer)}
}

// Release returns the Reader's memory to a pool.
func (r *Reader) Release() {
	frameBuffers.Put(r.buffer)
	r.buffer, r.unread = nil, nil
}

// Read returns bytes of one frame. The error is io.EOF only if the body ends between frames.
func (r *Reader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.readFrame()
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

func (r *Reader) readFrame() ([]byte, error) {
	if _, err := io.ReadFull(r.source, r.buffer.encoded[:headerSize]); err != nil {
		return nil, err
	}
	header, err := parseHeader(r.buffer.encoded[:headerSize])
	if err != nil {
		return nil, err
	}
	payload := r.buffer.encoded[headerSize:][:header.payloadLength]
	if _, err := io.ReadFull(r.source, payload); err != nil {
		return nil, wire.RejectEOF(err)
	}
	return r.decodePayload(header, payload)
}

func (r *Reader) decodePayload(header frameHeader, payload []byte) ([]byte, error) {
	switch header.method {
	case methodRaw:
		return payload, nil
	case methodZeros:
		return zeros[:header.decodedLength], nil
	default:
		defer r.policy.recordWorkSince(time.Now())
		decompressor := decompressors.Get().(*decompressor)
		defer decompressors.Put(decompressor)
		decoded := r.buffer.decoded[:header.decodedLength]
		if err := decompressor.decompressPayload(decoded, payload, header.method); err != nil {
			return nil, err
		}
		return decoded, nil
	}
}

// decompressor holds the memory for decompressing one frame.
type decompressor struct {
	decoder *zstd.Decoder
	output  [maxFrameLength]byte
}

func newDecompressor() *decompressor {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(maxFrameLength))
	if err != nil {
		panic(err) // the options are constant
	}
	return &decompressor{decoder: decoder}
}

// decompressPayload fills decoded, or fails.
func (d *decompressor) decompressPayload(decoded, payload []byte, payloadMethod method) error {
	output, err := d.decoder.DecodeAll(payload, d.output[:0:len(decoded)])
	switch {
	case err != nil:
		return fmt.Errorf("frame's payload is invalid: %v", err) //nolint:errorlint // A wrapped io.EOF would look like the end of the body.
	case len(output) != len(decoded):
		return fmt.Errorf("frame decodes to %d bytes, expected %d", len(output), len(decoded))
	case payloadMethod == methodTransposed:
		restoreBytes(decoded, output)
	default:
		copy(decoded, output)
	}
	return nil
}
