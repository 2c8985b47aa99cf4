package transport

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/base/fairqueue"
)

const (
	// An RPC's request is read into memory. Those over smallRequestBytes share bufferedRequestBytes.
	rpcPathPrefix        = "/depotfs.v1."
	smallRequestBytes    = 16 << 10
	largestRequestBytes  = 16 << 20
	bufferedRequestBytes = 256 << 20
	// MaxAnonymousRPCBytes must be the limit of each RPC handler that needs no certificate.
	MaxAnonymousRPCBytes = 64 << 10
	// overloadTimeout is how long a request waits for its share before it is refused.
	overloadTimeout = 5 * time.Second
)

// requestShares divides the requests in progress, and the memory of their bodies, among callers.
type requestShares struct{ requests, bufferBytes *fairqueue.Queue[string] }

func newRequestShares(requestCount, byteCount int64) requestShares {
	return requestShares{
		requests:    fairqueue.New[string](fairqueue.Limits{Capacity: requestCount, FlowCapacity: (requestCount + 1) / 2, WaiterCount: int(requestCount+1) / 2}),
		bufferBytes: fairqueue.New[string](fairqueue.Limits{Capacity: byteCount, FlowCapacity: byteCount / 4, WaiterCount: int(requestCount)}),
	}
}

// acquireShare returns nil and the name of a resource if the caller cannot have its part of that.
func (s requestShares) acquireShare(ctx context.Context, caller string, byteCount int64, mayWait bool) (release func(), resource string) {
	acquireFrom := func(queue *fairqueue.Queue[string], cost int64) func() {
		if !mayWait {
			return queue.TryAcquire(caller, cost)
		}
		release, _ := queue.Acquire(ctx, caller, cost) // nil after an error
		return release
	}
	releaseRequest := acquireFrom(s.requests, 1)
	if releaseRequest == nil || byteCount <= smallRequestBytes {
		return releaseRequest, "request slot"
	}
	return joinReleases(releaseRequest, acquireFrom(s.bufferBytes, byteCount)), "memory"
}

// joinReleases returns a function that calls both. If second is nil, it calls first and returns nil.
func joinReleases(first, second func()) func() {
	if second == nil {
		first()
		return nil
	}
	return func() {
		second()
		first()
	}
}

// acquireShares is acquireShare for a request.
func (g *overloadGuard) acquireShares(request *http.Request, caller string) (release func(), resource string) {
	ctx, cancel := context.WithTimeout(request.Context(), overloadTimeout)
	defer cancel()
	if GetPeer(ctx).Role != "" {
		return g.shares.acquireShare(ctx, caller, g.countBufferedBytes(request, largestRequestBytes), true)
	}
	mayWait := request.ContentLength >= 0 && request.ContentLength <= smallRequestBytes // HTTP/2 buffers the body of a waiting request
	byteCount := g.countBufferedBytes(request, MaxAnonymousRPCBytes)
	releaseOwn, resource := g.anonymousShares.acquireShare(ctx, caller, byteCount, mayWait)
	if releaseOwn == nil {
		return nil, resource
	}
	releaseCommon, resource := g.shares.acquireShare(ctx, "", byteCount, mayWait)
	return joinReleases(releaseOwn, releaseCommon), resource
}

// countBufferedBytes returns the most that the handler of a request reads into memory.
func (g *overloadGuard) countBufferedBytes(request *http.Request, maxRPCBytes int64) int64 {
	maxBytes := g.bufferedBytesByPath[request.URL.Path]
	if strings.HasPrefix(request.URL.Path, rpcPathPrefix) {
		maxBytes = maxRPCBytes
	}
	if request.ContentLength < 0 {
		return maxBytes
	}
	return min(request.ContentLength, maxBytes)
}
