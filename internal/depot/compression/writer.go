package compression

import (
	"bytes"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/suvela/depotfs/internal/rpc/transport"
)

// trialInterval is the number of frames after which a Writer tries both methods again.
const trialInterval = 16

var (
	zeros         [maxFrameLength]byte
	outputBuffers = sync.Pool{New: func() any { return new([]byte) }}
	compressors   = sync.Pool{New: func() any { return newCompressor() }}
)

// Writer encodes a body. It buffers nothing: each Write is one Write of whole frames to the destination.
type Writer struct {
	policy      *Policy
	destination io.Writer
	inspectPath func() transport.Path

	method           method // the better one at the last trial
	framesUntilTrial int
}

// NewWriter returns a Writer. inspectPath describes the connection to which destination writes.
func (p *Policy) NewWriter(destination io.Writer, inspectPath func() transport.Path) *Writer {
	return &Writer{policy: p, destination: destination, inspectPath: inspectPath}
}

func (w *Writer) Write(data []byte) (int, error) {
	buffer := outputBuffers.Get().(*[]byte)
	defer outputBuffers.Put(buffer)
	output, isPathSlow := (*buffer)[:0], isSlowerThanCompressor(w.inspectPath())
	// The first frame is the short one. Callers end their writes with a block, so the other frames coincide with blocks.
	for remaining := data; len(remaining) > 0; {
		length := (len(remaining)-1)%maxFrameLength + 1
		output, remaining = w.appendFrame(output, remaining[:length], isPathSlow), remaining[length:]
	}
	*buffer = output
	if _, err := w.destination.Write(output); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (w *Writer) appendFrame(output, data []byte, isPathSlow bool) []byte {
	frameMethod, payload := methodRaw, data
	if bytes.Equal(data, zeros[:len(data)]) {
		frameMethod, payload = methodZeros, nil
	} else if isPathSlow && isLikelyCompressible(data) && w.policy.HasSpareCPU() {
		compressor := compressors.Get().(*compressor)
		defer compressors.Put(compressor)
		// A smaller gain is not worth the receivers' time.
		if compressed := w.compressFrame(compressor, data); len(compressed) < len(data)-len(data)/32 {
			frameMethod, payload = w.method, compressed
		}
	}
	if len(data)-len(payload) >= minCompressedLength {
		w.policy.recordGain()
	}
	return append(appendHeader(output, frameHeader{frameMethod, len(data), len(payload)}), payload...)
}

// compressFrame returns the payload for w.method, which it may change.
func (w *Writer) compressFrame(compressor *compressor, data []byte) []byte {
	defer w.policy.recordWorkSince(time.Now())
	if w.framesUntilTrial > 0 {
		w.framesUntilTrial--
		if w.method == methodZstd {
			return compressor.compressPlain(data)
		}
		return compressor.compressTransposed(data)
	}
	if len(data) > maxFrameLength/8 { // a short frame, such as a list of hashes, says little about the next ones
		w.framesUntilTrial = trialInterval
	}
	plain, transposed := compressor.compressPlain(data), compressor.compressTransposed(data)
	if len(transposed) < len(plain) {
		w.method = methodTransposed
		return transposed
	}
	w.method = methodZstd
	return plain
}

// compressor holds the memory for compressing one frame. A result is valid until the next call of the same method.
type compressor struct {
	encoder                         *zstd.Encoder
	planes                          [maxFrameLength]byte
	plainPayload, transposedPayload []byte
}

func newCompressor() *compressor {
	// Digests cover the bytes, so zstd's checksum is not needed. Planes of exponents have few matches, but a low entropy.
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(maxFrameLength), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		panic(err) // the options are constant
	}
	return &compressor{encoder: encoder}
}

func (c *compressor) compressPlain(data []byte) []byte {
	c.plainPayload = c.encoder.EncodeAll(data, c.plainPayload[:0])
	return c.plainPayload
}

// compressTransposed makes one zstd frame of each plane, so that each has its own entropy code.
func (c *compressor) compressTransposed(data []byte) []byte {
	planes, planeLength, payload := c.planes[:len(data)], getPlaneLength(len(data)), c.transposedPayload[:0]
	transposeBytes(planes, data)
	for range wordSize - 1 {
		payload, planes = c.encoder.EncodeAll(planes[:planeLength], payload), planes[planeLength:]
	}
	c.transposedPayload = c.encoder.EncodeAll(planes, payload)
	return c.transposedPayload
}
