package depotclient

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/wire"
)

type (
	queueHandlerKey    struct{}
	readTimeHandlerKey struct{}
)

// WithReadTimeHandler returns a context under which onReadTime receives each [wire.ReadTimeHeader] of a load that waits.
func WithReadTimeHandler(ctx context.Context, onReadTime func(time.Duration)) context.Context {
	return context.WithValue(ctx, readTimeHandlerKey{}, onReadTime)
}

// WithQueueHandler returns a context under which a load may wait in a depot's queue. While a request waits for a link or a disk,
// onQueued is called, on any goroutine, about once a second or more often. The depot is then busy, and not at fault.
func WithQueueHandler(ctx context.Context, onQueued func()) context.Context {
	return context.WithValue(ctx, queueHandlerKey{}, onQueued)
}

// ReportQueued calls the handler of ctx, if it has one.
func ReportQueued(ctx context.Context) {
	if onQueued, hasHandler := ctx.Value(queueHandlerKey{}).(func()); hasHandler {
		onQueued()
	}
}

// doQueued is Do for a request that may wait. It repeats the request for as long as the depot's queue is full.
func (c addressedClient) doQueued(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if ctx.Value(queueHandlerKey{}) == nil {
		return c.Do(request)
	}
	request.Header.Set(wire.QueueHeader, "true")
	onReadTime, _ := ctx.Value(readTimeHandlerKey{}).(func(time.Duration))
	trace := &httptrace.ClientTrace{Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
		if readTime, err := time.ParseDuration(header.Get(wire.ReadTimeHeader)); err == nil && onReadTime != nil {
			onReadTime(readTime)
		}
		ReportQueued(ctx)
		return nil
	}}
	request = request.WithContext(httptrace.WithClientTrace(ctx, trace))
	for {
		response, err := c.Do(request)
		if err != nil || response.StatusCode != http.StatusTooManyRequests || response.Header.Get("Retry-After") == "" {
			return response, err
		}
		_ = response.Body.Close() // it is empty
		ReportQueued(ctx)
		if err := wait.Sleep(ctx, wire.QueueRetryDelay); err != nil {
			return nil, err
		}
		request = request.WithContext(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}
