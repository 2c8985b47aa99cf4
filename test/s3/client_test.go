package s3

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/test/harness"
)

const payloadHashHeader = "X-Amz-Content-Sha256"

// bucketClient sends requests for one bucket to one gateway.
type bucketClient struct {
	t           *testing.T
	http        *http.Client
	endpoint    string
	bucket      string
	credentials aws.Credentials
	clockOffset time.Duration
}

func newBucketClient(t *testing.T, gateway harness.Gateway, bucket string) bucketClient {
	roots := x509.NewCertPool()
	if gateway.CertificatePath != "" {
		certificate, err := os.ReadFile(gateway.CertificatePath)
		require.NoError(t, err)
		roots.AppendCertsFromPEM(certificate)
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableCompression: true}
	t.Cleanup(transport.CloseIdleConnections)
	return bucketClient{
		t: t, http: &http.Client{Transport: transport, Timeout: harness.Timeout}, endpoint: gateway.URL, bucket: bucket,
		credentials: aws.Credentials{AccessKeyID: harness.AccessKey, SecretAccessKey: harness.SecretKey},
	}
}

// newRequest returns an unsigned request. target is an escaped key and a query; headers are names and values in turn.
func (c bucketClient) newRequest(method, target, body string, headers ...string) *http.Request {
	address := c.endpoint + "/" + strings.TrimPrefix(c.bucket+"/"+target, "/")
	request, err := http.NewRequestWithContext(c.t.Context(), method, address, strings.NewReader(body))
	require.NoError(c.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	return request
}

func newSigner() *v4.Signer {
	return v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
}

func (c bucketClient) newSignedRequest(method, target, body string, headers ...string) *http.Request {
	request := c.newRequest(method, target, body, headers...)
	payloadHash := cmp.Or(request.Header.Get(payloadHashHeader), fmt.Sprintf("%x", sha256.Sum256([]byte(body))))
	request.Header.Set(payloadHashHeader, payloadHash)
	require.NoError(c.t, newSigner().SignHTTP(c.t.Context(), c.credentials, request, payloadHash, "s3", "eu-north-1", time.Now().Add(c.clockOffset)))
	return request
}

// newPresignedRequest returns a request whose URL is valid for an hour.
func (c bucketClient) newPresignedRequest(method, key, body string) *http.Request {
	template := c.newRequest(method, key+"?X-Amz-Expires=3600", "")
	address, _, err := newSigner().PresignHTTP(c.t.Context(), c.credentials, template, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now().Add(c.clockOffset))
	require.NoError(c.t, err)
	_, query, _ := strings.Cut(address, "?")
	return c.newRequest(method, key+"?"+query, body)
}

type response struct {
	t      *testing.T
	status int
	header http.Header
	body   string
	// isBroken means that the transfer of an error document did not end properly.
	isBroken bool
}

func (c bucketClient) sendRequest(request *http.Request) response {
	c.t.Helper()
	received, err := c.http.Do(request)
	require.NoError(c.t, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	mayBeBroken := received.StatusCode == http.StatusConflict || received.StatusCode >= http.StatusInternalServerError
	if !mayBeBroken || request.Method != http.MethodGet {
		require.NoError(c.t, err)
	}
	return response{c.t, received.StatusCode, received.Header, string(body), err != nil}
}

func (c bucketClient) send(method, target, body string, headers ...string) response {
	c.t.Helper()
	return c.sendRequest(c.newSignedRequest(method, target, body, headers...))
}

func (c bucketClient) mustSend(method, target, body string, headers ...string) response {
	c.t.Helper()
	return c.send(method, target, body, headers...).requireSuccess()
}

func (c bucketClient) requireContent(target, expected string) {
	c.t.Helper()
	actual := c.mustSend("GET", target, "").body
	require.True(c.t, actual == expected, "%s has %d bytes %.40q, expected %d bytes %.40q", target, len(actual), actual, len(expected), expected)
}

func (r response) requireSuccess() response {
	r.t.Helper()
	require.True(r.t, r.status/100 == 2 && !strings.HasSuffix(r.body, "</Error>"), "status %d: %.1000s", r.status, r.body)
	return r
}

func (r response) requireError(status int, code string) response {
	r.t.Helper()
	require.Equal(r.t, status, r.status, "%.1000s", r.body)
	require.Equal(r.t, code, decodeBody[struct{ Code string }](r).Code, r.body)
	return r
}

// requireErrorCode is requireError for an operation that sends status 200 early if it is slow.
func (r response) requireErrorCode(code string) {
	r.t.Helper()
	require.Contains(r.t, r.body, "<Code>"+code+"</Code>")
}

func decodeBody[T any](r response) (document T) {
	r.t.Helper()
	require.NoError(r.t, xml.Unmarshal([]byte(r.body), &document), r.body)
	return document
}

type listing struct {
	Contents []struct {
		Key, ETag string
		Size      int
	}
	CommonPrefixes                    []string `xml:"CommonPrefixes>Prefix"`
	IsTruncated                       bool
	NextMarker, NextContinuationToken string
}

func (c bucketClient) listPage(query string) listing {
	c.t.Helper()
	return decodeBody[listing](c.mustSend("GET", "?encoding-type=url&"+query, ""))
}

// decodeKeys returns a page's keys, followed by its common prefixes.
func (l listing) decodeKeys(t *testing.T) (keys []string) {
	for _, object := range l.Contents {
		keys = append(keys, unescapeKey(t, object.Key))
	}
	for _, prefix := range l.CommonPrefixes {
		keys = append(keys, unescapeKey(t, prefix))
	}
	return keys
}

func (c bucketClient) requireKeys(query string, expected ...string) {
	c.t.Helper()
	require.Equal(c.t, expected, c.listPage(query).decodeKeys(c.t))
}

func escapeKey(key string) string {
	return strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(key))
}

func unescapeKey(t *testing.T, escaped string) string {
	key, err := url.QueryUnescape(escaped)
	require.NoError(t, err)
	return key
}

func generateContent(size int) string {
	return string(sampledata.GenerateBytes(fmt.Sprint(size), size))
}

func computeETag(content string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))) }

func computeCRC32(content string) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(content))))
}
