package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// boto3, s3fs and version 1 of the AWS CLI presign URLs with signature version 2 unless they are told otherwise.

// legacyParameters describe a URL's signature of version 2. botocore also copies the two signed content headers there.
var legacyParameters = []string{"AWSAccessKeyId", "Signature", "Expires", "content-type", "content-md5"}

// legacySubresources are the query parameters that version 2 signs, besides "response-*". They include all that select an operation which changes something.
var legacySubresources = strings.Fields(`accelerate acl analytics cors defaultObjectAcl delete inventory lifecycle location logging metrics
	notification object-lock partNumber policy replication requestPayment restore select select-type storageClass tagging torrent
	uploadId uploads versionId versioning versions website`)

func isLegacyPresigned(header http.Header, query url.Values) bool {
	return query.Has("Signature") && !query.Has(signatureParameter) && header.Get("Authorization") == ""
}

// verifyLegacyURL removes legacyParameters from query if the signature is valid.
func (v *Verifier) verifyLegacyURL(request *http.Request, query url.Values, now time.Time) error {
	expiry, err := strconv.ParseInt(query.Get("Expires"), 10, 64)
	switch {
	case query.Get("AWSAccessKeyId") != v.Credentials.AccessKey:
		return errWrongAccessKey
	case err != nil:
		return s3error.AccessDenied.Errorf("Expires is %q, expected seconds since 1970", query.Get("Expires"))
	case now.Unix() > expiry:
		return newExpiryError(time.Unix(expiry, 0))
	}
	mac := hmac.New(sha1.New, []byte(v.Credentials.SecretKey))
	mac.Write([]byte(buildLegacyStringToSign(request, query)))
	if !hmac.Equal([]byte(query.Get("Signature")), base64.StdEncoding.AppendEncode(nil, mac.Sum(nil))) {
		return s3error.SignatureDoesNotMatch.Errorf("the URL's signature does not match; check the secret key, and that Content-Type is as it was signed")
	}
	for _, name := range legacyParameters {
		query.Del(name)
	}
	return nil
}

func buildLegacyStringToSign(request *http.Request, query url.Values) string {
	lines := []string{request.Method, request.Header.Get("Content-Md5"), request.Header.Get("Content-Type"), query.Get("Expires")}
	// An x-amz-* parameter of the query takes the place of that header.
	headers := collectAmazonValues(request.Header)
	maps.Copy(headers, collectAmazonValues(query))
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		lines = append(lines, name+":"+strings.Join(headers[name], ","))
	}
	resource := request.URL.EscapedPath()
	if len(resource) > 1 && strings.Count(resource, "/") == 1 { // a bucket
		resource += "/"
	}
	separator := "?"
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(legacySubresources, name) && !strings.HasPrefix(name, "response-") {
			continue
		}
		for _, value := range query[name] {
			resource, separator = resource+separator+name, "&"
			if value != "" {
				resource += "=" + value
			}
		}
	}
	return strings.Join(append(lines, resource), "\n")
}

func collectAmazonValues(fields map[string][]string) map[string][]string {
	collected := map[string][]string{}
	for name, values := range fields {
		if name = strings.ToLower(name); strings.HasPrefix(name, "x-amz-") {
			collected[name] = append(collected[name], values...)
		}
	}
	return collected
}
