package validity

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

type guard struct {
	handler   http.Handler
	clockID   uint64
	startedAt time.Time
	windows   sync.Map // by the ID in requestHeader
}

// GuardRequests gives the context of each request to handler the Window that the request states, and serves RenewalPath.
func GuardRequests(handler http.Handler) http.Handler {
	return &guard{handler: handler, clockID: rand.Uint64() | 1, startedAt: time.Now()}
}

func (g *guard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if transport.GetPeer(request.Context()).Role != identity.RoleManager { // managers compare clocks in their envelopes
		writer = &clockWriter{ResponseWriter: writer, guard: g}
	}
	if request.Header.Get(requestHeader) == "" {
		g.handler.ServeHTTP(writer, request)
		return
	}
	id, deadline, err := g.parseHeader(request)
	switch {
	case err != nil:
		transport.WriteError(writer, request, connect.NewError(connect.CodeInvalidArgument, err))
	case request.URL.Path == RenewalPath:
		if window, isInProgress := g.windows.Load(id); isInProgress {
			window.(*Window).Extend(deadline)
		}
		writer.WriteHeader(http.StatusOK)
	default:
		ctx, window := WithWindow(request.Context(), deadline)
		g.windows.Store(id, window)
		defer g.windows.CompareAndDelete(id, window)
		g.handler.ServeHTTP(writer, request.WithContext(ctx))
	}
}

func (g *guard) parseHeader(request *http.Request) (id string, deadline time.Time, _ error) {
	var period, reading time.Duration
	var clockID uint64
	value := request.Header.Get(requestHeader)
	if _, err := fmt.Sscanf(value, requestFormat, &id, &period, &clockID, &reading); err != nil {
		return "", deadline, fmt.Errorf("header %s is %.100q, expected an ID and three integers: %w", requestHeader, value, err)
	}
	start := max(0, transport.GetAcceptTime(request.Context()).Sub(g.startedAt))
	if clockID == g.clockID {
		start = max(start, min(reading, time.Since(g.startedAt)))
	}
	return id, g.startedAt.Add(start).Add(period), nil
}

// clockWriter reads the clock when the response begins, which can be long after the request has.
type clockWriter struct {
	http.ResponseWriter
	guard      *guard
	hasReading bool
}

func (w *clockWriter) addReading() {
	if !w.hasReading {
		w.hasReading = true
		w.Header().Set(clockHeader, fmt.Sprintf(clockFormat, w.guard.clockID, time.Since(w.guard.startedAt)))
	}
}

func (w *clockWriter) WriteHeader(status int) {
	w.addReading()
	w.ResponseWriter.WriteHeader(status)
}

func (w *clockWriter) Write(data []byte) (int, error) {
	w.addReading()
	return w.ResponseWriter.Write(data)
}

// Flush implements [http.Flusher], which streaming RPCs require.
func (w *clockWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() } // the next write fails too

// Unwrap serves [http.ResponseController].
func (w *clockWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
