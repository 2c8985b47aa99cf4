package sigv4

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

const (
	signatureParameter = "X-Amz-Signature"
	maxLifetimeSeconds = 7 * 24 * 60 * 60
)

// authorization is what a request claims about its signature.
type authorization struct {
	accessKey     string
	scope         string // DATE/REGION/s3/aws4_request
	signedAt      time.Time
	lifetime      time.Duration // of a presigned URL, otherwise zero
	signedHeaders []string
	signature     string
	payloadHash   string
}

func (a authorization) isPresigned() bool { return a.lifetime > 0 }

func parseAuthorization(header http.Header, query url.Values) (authorization, error) {
	scheme, parameters, _ := strings.Cut(header.Get("Authorization"), " ")
	switch {
	case scheme != "" && query.Has(signatureParameter):
		return authorization{}, s3error.InvalidArgument.Errorf("the request has both an Authorization header and %s", signatureParameter)
	case scheme == algorithm:
		return parseHeaderAuthorization(header, parameters)
	case query.Get("X-Amz-Algorithm") == algorithm:
		return parseQueryAuthorization(query)
	case scheme != "" || query.Has(signatureParameter):
		return authorization{}, s3error.InvalidRequest.Errorf("the authorization mechanism is not supported; use %s (signature version 4)", algorithm)
	default:
		return authorization{}, s3error.AccessDenied.Errorf("the request is not signed")
	}
}

func parseHeaderAuthorization(header http.Header, parameters string) (authorization, error) {
	fields := map[string]string{}
	for field := range strings.SplitSeq(parameters, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	timestamp := header.Get("X-Amz-Date")
	if date, err := http.ParseTime(header.Get("Date")); err == nil {
		timestamp = cmp.Or(timestamp, date.Format(timeFormat))
	}
	claimed, err := parseFields(fields["Credential"], timestamp, fields["SignedHeaders"], fields["Signature"])
	if err != nil {
		return authorization{}, s3error.AuthorizationHeaderMalformed.Errorf("%v", err)
	}
	if claimed.payloadHash = header.Get(PayloadHashHeader); claimed.payloadHash == "" {
		return authorization{}, s3error.InvalidRequest.Errorf("header %s is required", PayloadHashHeader)
	}
	return claimed, nil
}

func parseQueryAuthorization(query url.Values) (authorization, error) {
	claimed, err := parseFields(query.Get("X-Amz-Credential"), query.Get("X-Amz-Date"), query.Get("X-Amz-SignedHeaders"), query.Get(signatureParameter))
	if err != nil {
		return authorization{}, s3error.AuthorizationQueryParametersError.Errorf("%v", err)
	}
	expires := query.Get("X-Amz-Expires")
	seconds, err := strconv.Atoi(expires)
	if err != nil || seconds < 1 || seconds > maxLifetimeSeconds {
		return authorization{}, s3error.AuthorizationQueryParametersError.Errorf("X-Amz-Expires is %q, expected 1 to %d seconds", expires, maxLifetimeSeconds)
	}
	claimed.lifetime, claimed.payloadHash = time.Duration(seconds)*time.Second, cmp.Or(query.Get(PayloadHashHeader), UnsignedPayload)
	return claimed, nil
}

func parseFields(credential, timestamp, signedHeaders, signature string) (authorization, error) {
	signedAt, err := time.Parse(timeFormat, timestamp)
	if err != nil {
		return authorization{}, fmt.Errorf("X-Amz-Date is %q, expected the form %s", timestamp, timeFormat)
	}
	accessKey, scope, _ := strings.Cut(credential, "/")
	date := signedAt.Format("20060102")
	if strings.Count(scope, "/") != 3 || !strings.HasPrefix(scope, date+"/") || !strings.HasSuffix(scope, "/s3/aws4_request") {
		return authorization{}, fmt.Errorf("the credential does not have the form ACCESS_KEY/%s/REGION/s3/aws4_request", date)
	}
	if signedHeaders == "" || signature == "" {
		return authorization{}, errors.New("SignedHeaders and Signature are required")
	}
	return authorization{accessKey: accessKey, scope: scope, signedAt: signedAt, signedHeaders: strings.Split(signedHeaders, ";"), signature: signature}, nil
}
