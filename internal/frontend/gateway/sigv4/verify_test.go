package sigv4

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

var (
	testCredentials = Credentials{AccessKey: "access", SecretKey: "secret"}
	testVerifier    = Verifier{Credentials: testCredentials}
	testTime        = time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)
)

func signRequest(t *testing.T, request *http.Request, secretKey, region string, signedAt time.Time) {
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	keys := aws.Credentials{AccessKeyID: testCredentials.AccessKey, SecretAccessKey: secretKey}
	require.NoError(t, signer.SignHTTP(t.Context(), keys, request, UnsignedPayload, "s3", region, signedAt))
}

func TestVerifierFollowsChangesOfScope(t *testing.T) {
	verifier := Verifier{Credentials: testCredentials}
	for _, now := range []time.Time{testTime, testTime.AddDate(0, 0, 1)} {
		for _, region := range []string{"east", "east", "west", "east"} {
			for _, secretKey := range []string{"other", testCredentials.SecretKey} {
				request := &http.Request{Method: http.MethodGet, Host: "127.0.0.1:9000", URL: &url.URL{Path: "/"}, Header: http.Header{PayloadHashHeader: {UnsignedPayload}}}
				signRequest(t, request, secretKey, region, now)
				_, err := verifier.VerifyRequest(request, nil, now)
				require.Equal(t, secretKey == testCredentials.SecretKey, err == nil, "region %s at %v: %v", region, now, err)
			}
		}
	}
}

func FuzzAcceptsWhatTheAWSSDKSigns(f *testing.F) {
	f.Add("bucket/a b+c%2F//../é~*", "prefix-2", "a b+/=&\xff")
	f.Add("", "é", "")
	f.Fuzz(func(t *testing.T, path, name, value string) {
		if name == signatureParameter {
			t.Skip()
		}
		query := url.Values{"prefix": {"b"}}
		query.Add(name, value)
		address := &url.URL{Path: "/" + path, RawPath: httpbinding.EscapePath("/"+path, false), RawQuery: query.Encode()}
		header := http.Header{PayloadHashHeader: {UnsignedPayload}, "X-Amz-Meta-List": {"a   b", "c"}}
		request := &http.Request{Method: http.MethodGet, Host: "127.0.0.1:9000", URL: address, Header: header}
		signRequest(t, request, testCredentials.SecretKey, "any-region", testTime)

		_, err := testVerifier.VerifyRequest(request, query, testTime)
		require.NoError(t, err)
		query.Add(name, value)
		_, err = testVerifier.VerifyRequest(request, query, testTime)
		require.ErrorIs(t, err, s3error.SignatureDoesNotMatch)
	})
}

func FuzzRejectsArbitraryAuthorization(f *testing.F) {
	const credential, timestamp = "access/20260102/r/s3/aws4_request", "20260102T030405Z"
	f.Add(algorithm+" Credential="+credential+", SignedHeaders=host;x-amz-date, Signature=00", timestamp, "")
	f.Add("", timestamp, "X-Amz-Algorithm="+algorithm+"&X-Amz-Credential="+credential+"&X-Amz-Date="+timestamp+"&X-Amz-Expires=9&X-Amz-SignedHeaders=host&X-Amz-Signature=00")
	f.Add(algorithm+" Credential=////", "", "")
	f.Fuzz(func(t *testing.T, authorization, date, rawQuery string) {
		query, _ := url.ParseQuery(rawQuery)
		header := http.Header{"Authorization": {authorization}, "X-Amz-Date": {date}, PayloadHashHeader: {UnsignedPayload}}
		_, err := testVerifier.VerifyRequest(&http.Request{URL: &url.URL{Path: "/"}, Header: header}, query, testTime)
		require.ErrorAs(t, err, new(*s3error.Error))
	})
}
