package managerclient

import (
	"net/http"
	"strings"
)

func isStream(request *http.Request) bool {
	return strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")
}

// openStream returns the manager's reply as soon as it begins.
func (e *endpoint) openStream(original *http.Request) (*http.Response, error) {
	request := original.Clone(original.Context())
	request.URL.Host, request.Host, request.GetBody = e.address, "", nil
	return e.transport.RoundTrip(request)
}
