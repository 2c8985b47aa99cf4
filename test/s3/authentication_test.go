package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func testAuthentication(t *testing.T, f fixture) {
	c := f.plain
	c.sendRequest(c.newPresignedRequest("PUT", "a%20key", "original")).requireSuccess()
	recent, old, future, wrongSecret, wrongKey := c, c, c, c, c
	recent.clockOffset, old.clockOffset, future.clockOffset = -30*time.Minute, -2*time.Hour, 2*time.Hour
	wrongSecret.credentials.SecretAccessKey, wrongKey.credentials.AccessKeyID = "other", "other"
	require.Equal(t, "original", c.sendRequest(recent.newPresignedRequest("GET", "a%20key", "")).body)

	c.sendRequest(c.newRequest("DELETE", "a%20key", "")).requireError(403, "AccessDenied")
	c.sendRequest(c.newRequest("DELETE", "a%20key", "", "Authorization", "AWS key:signature")).requireError(400, "InvalidRequest")
	for _, test := range []struct {
		signer                    bucketClient
		headerCode, presignedCode string
	}{
		{wrongSecret, "SignatureDoesNotMatch", "SignatureDoesNotMatch"},
		{wrongKey, "InvalidAccessKeyId", "InvalidAccessKeyId"},
		{old, "RequestTimeTooSkewed", "AccessDenied"},
		{future, "RequestTimeTooSkewed", "RequestTimeTooSkewed"},
	} {
		test.signer.send("DELETE", "a%20key", "").requireError(403, test.headerCode)
		c.sendRequest(test.signer.newPresignedRequest("DELETE", "a%20key", "")).requireError(403, test.presignedCode)
	}
	for _, test := range []struct {
		code   string
		modify func(*http.Request)
	}{
		{"SignatureDoesNotMatch", func(request *http.Request) { request.Method = http.MethodDelete }},
		{"SignatureDoesNotMatch", func(request *http.Request) { request.URL.Path += "2" }},
		{"SignatureDoesNotMatch", func(request *http.Request) { request.URL.RawQuery += "&uploads" }},
		{"AccessDenied", func(request *http.Request) { request.Header.Set("X-Amz-Copy-Source", "authentication/a%20key") }},
	} {
		for _, request := range []*http.Request{c.newSignedRequest("PUT", "other", ""), c.newPresignedRequest("PUT", "other", "")} {
			test.modify(request)
			c.sendRequest(request).requireError(403, test.code)
		}
	}
	c.requireKeys("", "a key")
	c.requireContent("a%20key", "original")
}

func testUsageErrors(t *testing.T, f fixture) {
	for _, test := range []struct{ flags, secretKey, expected string }{
		{"--listen 127.0.0.1:0", "", "DEPOTFS_S3_SECRET_KEY"},
		{"--listen :0", "secret", "only on a loopback address"},
		{"--listen 0.0.0.0:0", "secret", "only on a loopback address"},
		{"--listen 127.0.0.1:0 --tls-cert absent.pem", "secret", "tls-key"},
		{"--listen 127.0.0.1:0 --replicas 0", "secret", "--replicas"},
	} {
		command := f.cli.Command(strings.Fields("gateway " + test.flags)...)
		command.Env = append(command.Env, "DEPOTFS_S3_ACCESS_KEY=key", "DEPOTFS_S3_SECRET_KEY="+test.secretKey)
		require.Contains(t, command.Run().RequireExitCode(2).Stderr, test.expected)
	}
}
