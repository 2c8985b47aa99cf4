// Package sigv4 verifies AWS Signature Version 4 as S3 uses it: in the
// Authorization header, in presigned URLs, and on the chunks of a body. For
// presigned URLs it also accepts version 2.
package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

const (
	algorithm    = "AWS4-HMAC-SHA256"
	timeFormat   = "20060102T150405Z"
	maxClockSkew = 15 * time.Minute

	// PayloadHashHeader has the SHA-256 of the body, or names another way to protect it.
	PayloadHashHeader = "X-Amz-Content-Sha256"
	// UnsignedPayload is the payload hash of a body that the signature does not cover.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
)

var errWrongAccessKey = s3error.InvalidAccessKeyID.Errorf("the access key is not that of this gateway")

func newExpiryError(expiry time.Time) error {
	return s3error.AccessDenied.Errorf("the presigned URL expired at %s", expiry.UTC().Format(time.RFC3339))
}

// Credentials are the key pair that requests must be signed with.
type Credentials struct {
	AccessKey, SecretKey string
}

// Verifier checks signatures against one key pair. It is safe for concurrent use.
type Verifier struct {
	Credentials Credentials
	// lastKey verified the last request. A scope has a date and a region, so it rarely changes.
	lastKey atomic.Pointer[signingKey]
}

// signingKey is the key that a secret key yields for one scope.
type signingKey struct {
	scope string
	value []byte
}

// VerifyRequest checks the signature of request, in any region, at wall-clock
// time now. It does not read the body: the caller checks that against
// PayloadHashHeader, or with the returned Chain, which is nil for version 2.
func (v *Verifier) VerifyRequest(request *http.Request, query url.Values, now time.Time) (*Chain, error) {
	if isLegacyPresigned(request.Header, query) {
		return nil, v.verifyLegacyURL(request, query, now)
	}
	claimed, err := parseAuthorization(request.Header, query)
	if err != nil {
		return nil, err
	}
	if claimed.accessKey != v.Credentials.AccessKey {
		return nil, errWrongAccessKey
	}
	if err := claimed.checkTime(now); err != nil {
		return nil, err
	}
	if err := checkSignedHeaders(request.Header, claimed.signedHeaders); err != nil {
		return nil, err
	}
	chain := &Chain{key: v.getSigningKey(claimed.scope), timestamp: claimed.signedAt.Format(timeFormat)}
	if err := chain.verifyNext("request", claimed.signature, algorithm, hashText(buildCanonicalRequest(request, query, claimed))); err != nil {
		return nil, err
	}
	v.lastKey.Store(chain.key)
	return chain, nil
}

func (v *Verifier) getSigningKey(scope string) *signingKey {
	if key := v.lastKey.Load(); key != nil && key.scope == scope {
		return key
	}
	key := &signingKey{scope: scope, value: []byte("AWS4" + v.Credentials.SecretKey)}
	for element := range strings.SplitSeq(scope, "/") {
		key.value = computeHMAC(key.value, element)
	}
	return key
}

func (a authorization) checkTime(now time.Time) error {
	age := now.Sub(a.signedAt)
	switch {
	case a.isPresigned() && age > a.lifetime:
		return newExpiryError(a.signedAt.Add(a.lifetime))
	case age < -maxClockSkew || !a.isPresigned() && age > maxClockSkew:
		return s3error.RequestTimeTooSkewed.Errorf("the request time %s differs from the gateway's time %s by more than %s",
			a.signedAt.Format(time.RFC3339), now.UTC().Format(time.RFC3339), maxClockSkew)
	}
	return nil
}

// checkSignedHeaders keeps the recipient of a presigned URL from adding a header such as X-Amz-Copy-Source.
func checkSignedHeaders(header http.Header, signedHeaders []string) error {
	required := []string{"host"}
	for name := range header {
		if strings.HasPrefix(name, "X-Amz-") && name != PayloadHashHeader {
			required = append(required, strings.ToLower(name))
		}
	}
	for _, name := range required {
		if !slices.Contains(signedHeaders, name) {
			return s3error.AccessDenied.Errorf("header %s is not signed", name)
		}
	}
	return nil
}

// buildCanonicalRequest returns the text whose hash the client has signed.
func buildCanonicalRequest(request *http.Request, query url.Values, claimed authorization) string {
	lines := []string{request.Method, EscapePath(request.URL.Path), buildCanonicalQuery(query)}
	for _, name := range claimed.signedHeaders {
		value := strings.Join(request.Header.Values(name), ",")
		switch name { // net/http removes these from the header map
		case "host":
			value = request.Host
		case "transfer-encoding":
			value = strings.Join(request.TransferEncoding, ",")
		}
		words := strings.FieldsFunc(value, func(character rune) bool { return character == ' ' || character == '\t' })
		lines = append(lines, name+":"+strings.Join(words, " "))
	}
	return strings.Join(append(lines, "", strings.Join(claimed.signedHeaders, ";"), claimed.payloadHash), "\n")
}

// buildCanonicalQuery sorts by encoded name and value, whereas [url.Values.Encode] sorts before encoding.
func buildCanonicalQuery(query url.Values) string {
	var pairs []string
	for name, values := range query {
		for _, value := range values {
			if name != signatureParameter {
				pairs = append(pairs, escapeText(name)+" "+escapeText(value)) // a space sorts before every encoded byte
			}
		}
	}
	slices.Sort(pairs)
	return strings.ReplaceAll(strings.Join(pairs, "&"), " ", "=")
}

func escapeText(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }

// EscapePath percent-encodes every byte except "/" and the unreserved characters of RFC 3986.
func EscapePath(path string) string { return strings.ReplaceAll(escapeText(path), "%2F", "/") }

// Chain verifies the signatures of one request in order. Each covers the one before it.
type Chain struct {
	key               *signingKey
	timestamp         string
	previousSignature string
}

// VerifyChunk checks the signature of the next chunk, whose data has the SHA-256 dataHash.
func (c *Chain) VerifyChunk(signature string, dataHash []byte) error {
	return c.verifyNext("chunk", signature, algorithm+"-PAYLOAD", c.previousSignature, hashText(""), hex.EncodeToString(dataHash))
}

// VerifyTrailer checks the signature of the trailer, given as lines of the form "name:value\n".
func (c *Chain) VerifyTrailer(signature, trailer string) error {
	return c.verifyNext("trailer", signature, algorithm+"-TRAILER", c.previousSignature, hashText(trailer))
}

func (c *Chain) verifyNext(subject, signature, variant string, fields ...string) error {
	stringToSign := strings.Join(append([]string{variant, c.timestamp, c.key.scope}, fields...), "\n")
	if !hmac.Equal([]byte(signature), hex.AppendEncode(nil, computeHMAC(c.key.value, stringToSign))) {
		return s3error.SignatureDoesNotMatch.Errorf("the %s signature does not match; check the secret key", subject)
	}
	c.previousSignature = signature
	return nil
}

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func hashText(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}
