package sigv4

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
)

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
