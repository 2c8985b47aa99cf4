// Package payload decodes the body of an S3 request, and checks it against
// every length, hash, signature and checksum that the request declares.
package payload

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/internal/base/hashpipe"
	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
	"github.com/suvela/depotfs/internal/frontend/gateway/sigv4"
)

// The values of [sigv4.PayloadHashHeader] for aws-chunked bodies.
const (
	signedChunks              = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksWithTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	unsignedChunksWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// Reader yields the content of a body. It returns [io.EOF] only after every
// check has passed, so a consumer that commits at EOF stores nothing unverified.
type Reader struct {
	input     io.Reader
	size      int64 // -1 if unknown
	readBytes int64
	err       error

	algorithm                         checksum.Algorithm
	md5Hash, sha256Hash, checksumHash hash.Hash // the last two may be nil
	hashes                            hashpipe.Writer
	expectedMD5, expectedSHA256       []byte
	// checksumSource is the header or trailer with the expected checksum, or nil.
	checksumSource http.Header
}

// NewReader returns a Reader that hashes size bytes of input, with algorithm unless that is empty.
func NewReader(input io.Reader, size int64, algorithm checksum.Algorithm) *Reader {
	r := &Reader{input: input, size: size, md5Hash: md5.New()}
	r.hashes.Hashes = []hash.Hash{r.md5Hash}
	_ = r.RequireAlgorithm(algorithm) // there is no other yet
	return r
}

// NewRequestReader returns a Reader for the body of a request whose signature gave chain.
// headerChecksum is the checksum of the body in the request's header, if any.
func NewRequestReader(request *http.Request, chain *sigv4.Chain, headerChecksum checksum.Checksum) (*Reader, error) {
	r := NewReader(request.Body, request.ContentLength, headerChecksum.Algorithm)
	if headerChecksum.Algorithm != "" {
		r.checksumSource = request.Header
	}
	if values := request.Header.Values("Content-Md5"); len(values) > 0 {
		var err error
		if r.expectedMD5, err = base64.StdEncoding.DecodeString(values[0]); err != nil || len(r.expectedMD5) != md5.Size {
			return nil, s3error.InvalidDigest.Errorf("Content-MD5 is %q, expected %d bytes in base64", values[0], md5.Size)
		}
	}
	switch payloadHash := cmp.Or(request.Header.Get(sigv4.PayloadHashHeader), sigv4.UnsignedPayload); payloadHash {
	case signedChunks, signedChunksWithTrailer:
		return r, r.expectChunks(request.Header, chain)
	case unsignedChunksWithTrailer:
		return r, r.expectChunks(request.Header, nil)
	default:
		return r, r.expectPlainBody(request.Header, payloadHash)
	}
}

func (r *Reader) expectPlainBody(header http.Header, payloadHash string) (err error) {
	// Storing such a body would make its framing part of the content.
	if header.Get("X-Amz-Trailer") != "" || header.Get("X-Amz-Decoded-Content-Length") != "" && strings.Contains(header.Get("Content-Encoding"), "aws-chunked") {
		return s3error.InvalidRequest.Errorf("the body is aws-chunked, but %s is %q", sigv4.PayloadHashHeader, payloadHash)
	}
	if payloadHash == sigv4.UnsignedPayload {
		return nil
	}
	if r.expectedSHA256, err = hex.DecodeString(payloadHash); err != nil || len(r.expectedSHA256) != sha256.Size {
		return s3error.InvalidArgument.Errorf("%s is %q, expected a SHA-256 value, %s or a supported streaming mode", sigv4.PayloadHashHeader, payloadHash, sigv4.UnsignedPayload)
	}
	r.sha256Hash = sha256.New()
	r.hashes.Hashes = append(r.hashes.Hashes, r.sha256Hash)
	return nil
}

func (r *Reader) expectChunks(header http.Header, chain *sigv4.Chain) error {
	chunks := newChunkReader(r.input, chain)
	r.input, r.size = chunks, -1
	if text := header.Get("X-Amz-Decoded-Content-Length"); text != "" {
		size, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return s3error.InvalidArgument.Errorf("x-amz-decoded-content-length is %q, expected a byte count", text)
		}
		r.size = int64(size)
	}
	if chunks.trailerName = header.Get("X-Amz-Trailer"); chunks.trailerName == "" {
		return nil
	}
	if r.checksumSource != nil {
		return s3error.InvalidRequest.Errorf("the request has a checksum in both its header and its trailer")
	}
	algorithm, err := checksum.ParseHeaderName(chunks.trailerName)
	r.checksumSource = chunks.trailer
	return cmp.Or(err, r.RequireAlgorithm(algorithm))
}

// RequireAlgorithm makes Checksum use algorithm, unless that is empty. It must precede the first Read.
func (r *Reader) RequireAlgorithm(algorithm checksum.Algorithm) error {
	if algorithm == "" || algorithm == r.algorithm {
		return nil
	}
	if r.algorithm != "" {
		return s3error.InvalidRequest.Errorf("the checksum algorithm is %s, expected %s", r.algorithm, algorithm)
	}
	r.algorithm, r.checksumHash = algorithm, algorithm.NewHash()
	r.hashes.Hashes = append(r.hashes.Hashes, r.checksumHash)
	return nil
}

// Size returns the declared length of the content, or -1.
func (r *Reader) Size() int64 { return r.size }

// MD5 returns the MD5 of the content, which must have been read to its end.
func (r *Reader) MD5() []byte { return r.md5Hash.Sum(nil) }

// Checksum returns the checksum of the content, which must have been read to its end, if an algorithm was selected.
func (r *Reader) Checksum() checksum.Checksum {
	if r.checksumHash == nil {
		return checksum.Checksum{}
	}
	return checksum.New(r.algorithm, r.checksumHash.Sum(nil))
}

func (r *Reader) Read(buffer []byte) (byteCount int, err error) {
	if r.err != nil {
		return 0, r.err
	}
	byteCount, r.err = r.input.Read(buffer)
	r.readBytes += int64(byteCount)
	_, _ = r.hashes.Write(buffer[:byteCount])
	if r.err == io.EOF { //nolint:errorlint // only a bare io.EOF ends a stream
		r.hashes.Flush()
		r.err = cmp.Or(r.verifyContent(), io.EOF)
	}
	return byteCount, r.err
}

func (r *Reader) verifyContent() error {
	switch {
	case r.size >= 0 && r.readBytes != r.size:
		return s3error.IncompleteBody.Errorf("the content has %d bytes, but the request declares %d", r.readBytes, r.size)
	case r.sha256Hash != nil && !bytes.Equal(r.sha256Hash.Sum(nil), r.expectedSHA256):
		return s3error.ContentSHA256Mismatch.Errorf("the SHA-256 of the body is %x, but the request has %x", r.sha256Hash.Sum(nil), r.expectedSHA256)
	case r.expectedMD5 != nil && !bytes.Equal(r.MD5(), r.expectedMD5):
		return s3error.BadDigest.Errorf("the MD5 of the content is %x, but Content-MD5 is %x", r.MD5(), r.expectedMD5)
	case r.checksumSource != nil:
		return r.Checksum().Verify(r.checksumSource.Get(r.algorithm.HeaderName()))
	}
	return nil
}
