package payload

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
	"github.com/suvela/depotfs/internal/frontend/gateway/sigv4"
)

const maxTrailerSize = 4096

var errTruncated = s3error.IncompleteBody.Errorf("the aws-chunked body ends before its final chunk")

// chunkReader decodes the aws-chunked encoding. It buffers no chunk, so it
// yields data before its signature is checked; a mismatch fails a later Read.
type chunkReader struct {
	input          *bufio.Reader
	remainingBytes int64 // of the current chunk

	chain     *sigv4.Chain // nil if the chunks are unsigned
	signature string       // of the current chunk
	dataHash  hash.Hash

	trailerName string      // the only field that the trailer may have
	trailer     http.Header // complete at EOF
}

func newChunkReader(input io.Reader, chain *sigv4.Chain) *chunkReader {
	return &chunkReader{input: bufio.NewReader(input), chain: chain, dataHash: sha256.New(), trailer: http.Header{}}
}

func (c *chunkReader) Read(buffer []byte) (int, error) {
	if c.remainingBytes == 0 {
		if err := c.startChunk(); err != nil {
			return 0, err
		}
	}
	byteCount, err := c.input.Read(buffer[:min(int64(len(buffer)), c.remainingBytes)])
	if c.chain != nil {
		c.dataHash.Write(buffer[:byteCount])
	}
	c.remainingBytes -= int64(byteCount)
	if errors.Is(err, io.EOF) {
		err = errTruncated
	} else if err == nil && c.remainingBytes == 0 {
		err = c.finishChunk()
	}
	return byteCount, err
}

// startChunk reads a chunk header. After the final chunk it reads the trailer, and returns io.EOF.
func (c *chunkReader) startChunk() error {
	line, err := c.readLine()
	if err != nil {
		return err
	}
	sizeText, signature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return s3error.InvalidRequest.Errorf("aws-chunked chunk size %.40q is not a hexadecimal number", sizeText)
	}
	c.remainingBytes, c.signature = int64(size), signature
	if size > 0 {
		return nil
	}
	if err := c.verifyChunk(); err != nil {
		return err
	}
	if err := c.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (c *chunkReader) finishChunk() error {
	if line, err := c.readLine(); err != nil {
		return err
	} else if line != "" {
		return s3error.InvalidRequest.Errorf("an aws-chunked chunk is longer than its declared size")
	}
	return c.verifyChunk()
}

func (c *chunkReader) verifyChunk() error {
	if c.chain == nil {
		return nil
	}
	defer c.dataHash.Reset()
	return c.chain.VerifyChunk(c.signature, c.dataHash.Sum(nil))
}

func (c *chunkReader) readLine() (string, error) {
	line, err := c.input.ReadSlice('\n')
	switch {
	case errors.Is(err, io.EOF):
		return "", errTruncated
	case errors.Is(err, bufio.ErrBufferFull):
		return "", s3error.InvalidRequest.Errorf("an aws-chunked line has more than %d bytes", len(line))
	}
	return strings.TrimSuffix(string(line), "\r\n"), err
}

// readTrailer reads the rest of the body. Clients differ in its line endings and empty lines.
func (c *chunkReader) readTrailer() error {
	text, err := io.ReadAll(io.LimitReader(c.input, maxTrailerSize+1))
	if err != nil {
		return err
	}
	if len(text) > maxTrailerSize {
		return s3error.InvalidRequest.Errorf("the aws-chunked trailer has more than %d bytes", maxTrailerSize)
	}
	var signature, signedText string
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		switch name, value = strings.ToLower(name), strings.TrimSpace(value); name {
		case "":
		case "x-amz-trailer-signature":
			signature = value
		case strings.ToLower(c.trailerName):
			c.trailer.Set(name, value)
			signedText = name + ":" + value + "\n"
		default:
			return s3error.InvalidRequest.Errorf("trailer %.40q is not declared in x-amz-trailer", name)
		}
	}
	if c.chain == nil || c.trailerName == "" {
		return nil
	}
	return c.chain.VerifyTrailer(signature, signedText)
}
