package managerclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/validity"
)

// statusCanceled is the Connect protocol's status for a handler whose context ended.
const statusCanceled = 499

// endpoint is one manager.
type endpoint struct {
	address   string
	site      exnode.Site
	transport http.RoundTripper

	isAtClientSite bool
	dialDuration   atomic.Int64              // of the last connection
	answeredAt     atomic.Pointer[time.Time] // of the last call that succeeded
	failedAt       atomic.Pointer[time.Time]
	clock          validity.RemoteClock

	lifetime   context.Context // of probes
	probeMutex sync.Mutex      // guards lastProbe
	lastProbe  *probe
}

// replyError is a manager's answer that it cannot serve a request.
type replyError struct{ error }

func isReply(err error) bool { return errors.As(err, new(replyError)) }

// sendRequest returns the manager's whole reply, or an error if another manager might do better.
func (e *endpoint) sendRequest(ctx context.Context, original *http.Request, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, original.Method, "https://"+e.address+original.URL.Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = original.Header.Clone()
	// Without GetBody, net/http does not repeat a request at a manager that is shutting down. Another
	// manager is the better choice, and in Go 1.26 that repeat has a data race with the end of ctx.
	request.GetBody = nil
	response, err := e.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("manager %s: %w", e.address, err)
	}
	defer response.Body.Close()
	e.clock.RecordResponse(response.Header)
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("manager %s: %w", e.address, err)
	}
	switch response.StatusCode {
	case http.StatusServiceUnavailable, http.StatusGatewayTimeout, statusCanceled:
		failure := struct{ Message string }{Message: response.Status}
		_ = json.Unmarshal(reply, &failure) // the status stands if there is no message
		return nil, replyError{fmt.Errorf("manager %s: %s", e.address, failure.Message)}
	}
	response.Body = io.NopCloser(bytes.NewReader(reply))
	return response, nil
}

func isStream(request *http.Request) bool {
	return strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")
}

// openStream returns the manager's reply as soon as it begins.
func (e *endpoint) openStream(original *http.Request) (*http.Response, error) {
	request := original.Clone(original.Context())
	request.URL.Host, request.Host, request.GetBody = e.address, "", nil
	return e.transport.RoundTrip(request)
}
