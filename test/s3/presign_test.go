package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newLegacyPresignedRequest signs a URL with signature version 2, as boto3 does by default.
func (c bucketClient) newLegacyPresignedRequest(method, key, body string) *http.Request {
	expiry := fmt.Sprint(time.Now().Add(c.clockOffset + time.Hour).Unix())
	mac := hmac.New(sha1.New, []byte(c.credentials.SecretAccessKey))
	fmt.Fprintf(mac, "%s\n\n\n%s\n/%s/%s", method, expiry, c.bucket, key)
	query := url.Values{"AWSAccessKeyId": {c.credentials.AccessKeyID}, "Expires": {expiry}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}
	return c.newRequest(method, key+"?"+query.Encode(), body)
}

func testLegacyPresignedURLs(t *testing.T, f fixture) {
	c := f.plain
	c.sendRequest(c.newLegacyPresignedRequest("PUT", "a%20key", "original")).requireSuccess()
	require.Equal(t, "original", c.sendRequest(c.newLegacyPresignedRequest("GET", "a%20key", "")).body)

	old, wrongSecret, wrongKey := c, c, c
	old.clockOffset, wrongSecret.credentials.SecretAccessKey, wrongKey.credentials.AccessKeyID = -2*time.Hour, "other", "other"
	for code, signer := range map[string]bucketClient{"AccessDenied": old, "SignatureDoesNotMatch": wrongSecret, "InvalidAccessKeyId": wrongKey} {
		c.sendRequest(signer.newLegacyPresignedRequest("DELETE", "a%20key", "")).requireError(403, code)
	}
	for _, modify := range []func(*http.Request){
		func(request *http.Request) { request.Method = http.MethodDelete },
		func(request *http.Request) { request.URL.Path += "2" },
		func(request *http.Request) { request.URL.RawQuery += "&uploadId=1&partNumber=1" },
		func(request *http.Request) { request.URL.RawQuery += "&X-Amz-Copy-Source=" + c.bucket + "/a%20key" },
		func(request *http.Request) { request.Header.Set("X-Amz-Copy-Source", c.bucket+"/a%20key") },
	} {
		request := c.newLegacyPresignedRequest("PUT", "other", "")
		modify(request)
		c.sendRequest(request).requireError(403, "SignatureDoesNotMatch")
	}
	c.requireKeys("", "a key")
}
