package payload

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/frontend/gateway/checksum"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
	"github.com/suvela/depotfs/internal/frontend/gateway/sigv4"
)

// referenceBody is from the example of trailing headers in the S3 API reference, as are the keys below.
var referenceBody = "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n" + strings.Repeat("a", 65536) +
	"\r\n400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n" + strings.Repeat("a", 1024) +
	"\r\n0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n" +
	"x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"

func readReferenceRequest(t *testing.T, body string) ([]byte, error) {
	request := httptest.NewRequest(http.MethodPut, "/examplebucket/chunkObject.txt", iotest.DataErrReader(iotest.HalfReader(strings.NewReader(body))))
	request.Host, request.Header = "s3.amazonaws.com", http.Header{
		"Content-Encoding": {"aws-chunked"}, sigv4.PayloadHashHeader: {signedChunksWithTrailer}, "X-Amz-Date": {"20130524T000000Z"},
		"X-Amz-Decoded-Content-Length": {"66560"}, "X-Amz-Storage-Class": {"REDUCED_REDUNDANCY"}, "X-Amz-Trailer": {"x-amz-checksum-crc32c"},
		"Authorization": {"AWS4-HMAC-SHA256 Credential=example/20130524/us-east-1/s3/aws4_request," +
			"SignedHeaders=content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer," +
			"Signature=106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e"},
	}
	verifier := sigv4.Verifier{Credentials: sigv4.Credentials{AccessKey: "example", SecretKey: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}}
	chain, err := verifier.VerifyRequest(request, nil, time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC))
	require.NoError(t, err)
	reader, err := NewRequestReader(request, chain, checksum.Checksum{})
	require.NoError(t, err)
	return io.ReadAll(reader)
}

func TestSignedChunksMatchTheS3Reference(t *testing.T) {
	content, err := readReferenceRequest(t, referenceBody)
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("a", 66560), string(content))
}

func TestModifiedSignedChunksAreRejected(t *testing.T) {
	for _, change := range [][2]string{{"aaaa", "aaab"}, {"=1c13", "=0c13"}, {"=2ca2", "=0ca2"}, {"sOO8", "tOO8"}, {":d81f", ":081f"}} {
		_, err := readReferenceRequest(t, strings.Replace(referenceBody, change[0], change[1], 1))
		require.ErrorIs(t, err, s3error.SignatureDoesNotMatch, change)
	}
	for length := 65600; length < len(strings.TrimSpace(referenceBody)); length++ {
		_, err := readReferenceRequest(t, referenceBody[:length])
		require.ErrorAs(t, err, new(*s3error.Error), "length %d", length)
	}
}

func TestInconsistentHeadersAreRejected(t *testing.T) {
	for _, header := range []http.Header{
		{"Content-Md5": {"AA=="}},
		{"X-Amz-Trailer": {"x-amz-checksum-crc32"}},
		{"Content-Encoding": {"aws-chunked"}, "X-Amz-Decoded-Content-Length": {"1"}},
		{sigv4.PayloadHashHeader: {"STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD"}},
		{sigv4.PayloadHashHeader: {unsignedChunksWithTrailer}, "X-Amz-Decoded-Content-Length": {"-1"}},
		{sigv4.PayloadHashHeader: {unsignedChunksWithTrailer}, "X-Amz-Trailer": {"x-amz-checksum-unknown"}},
	} {
		_, err := NewRequestReader(&http.Request{Header: header, Body: http.NoBody}, nil, checksum.Checksum{})
		require.ErrorAs(t, err, new(*s3error.Error), header)
	}
}

func readUnsignedChunks(t *testing.T, body string) (string, error) {
	request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader(body))
	request.Header = http.Header{sigv4.PayloadHashHeader: {unsignedChunksWithTrailer}, "X-Amz-Trailer": {"x-amz-checksum-sha256"}}
	reader, err := NewRequestReader(request, nil, checksum.Checksum{})
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	return string(content), err
}

func computeSHA256(content string) string {
	hash := checksum.SHA256.NewHash()
	hash.Write([]byte(content))
	return checksum.New(checksum.SHA256, hash.Sum(nil)).Value
}

// FuzzChunks uses its input both as a body and as content.
func FuzzChunks(f *testing.F) {
	f.Add("1\r\na\r\n0\r\nx-amz-checksum-sha256:"+computeSHA256("a")+"\n\r\n\r\n", uint8(3))
	f.Add("7fffffffffffffff\r\n", uint8(0))
	f.Add("0\r\n\r\n", uint8(200))
	f.Fuzz(func(t *testing.T, text string, chunkSize uint8) {
		if content, err := readUnsignedChunks(t, text); err == nil {
			require.Contains(t, text, computeSHA256(content))
		} else {
			require.ErrorAs(t, err, new(*s3error.Error))
		}
		var body strings.Builder
		for chunk := range slices.Chunk([]byte(text), int(chunkSize)+1) {
			fmt.Fprintf(&body, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		content, err := readUnsignedChunks(t, body.String()+"0\r\nx-amz-checksum-sha256:"+computeSHA256(text)+"\r\n\r\n")
		require.NoError(t, err)
		require.Equal(t, text, content)
	})
}
