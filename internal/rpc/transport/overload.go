package transport

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/fairqueue"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

const maxConnectionCount = 16384

// Limits bound what clients can take from a node. Managers, and at a manager also depots,
// are essential callers: their requests never wait, and their connections displace clients'.
type Limits struct {
	// ConnectionCount defaults to half of the process's descriptor limit, and at most 16,384.
	ConnectionCount int
	// RequestCount limits the clients' requests in progress; one caller may have half. It defaults to 16,384.
	RequestCount int
	// BufferedBytesByPath has the largest body of each endpoint, other than an RPC, that reads its request into memory.
	BufferedBytesByPath map[string]int64
}

// GetDescriptorShare returns an eighth of the process's descriptor limit. A node gives four
// shares to inbound connections, one to those that it opens for clients, and the rest to files and renewal.
func GetDescriptorShare() int { return max(1, platform.GetDescriptorLimit()/8) }

// overloadGuard applies Limits.
type overloadGuard struct {
	serverRole          identity.Role
	connections         *inboundTable
	bufferedBytesByPath map[string]int64
	// An anonymous caller is only an address. All of them together count as one caller of shares, and anonymousShares divides its part.
	shares, anonymousShares requestShares
}

func newOverloadGuard(serverRole identity.Role, limits Limits) *overloadGuard {
	requestCount := int64(cmp.Or(limits.RequestCount, maxConnectionCount))
	return &overloadGuard{
		serverRole:          serverRole,
		connections:         newInboundTable(cmp.Or(limits.ConnectionCount, min(maxConnectionCount, 4*GetDescriptorShare()))),
		bufferedBytesByPath: limits.BufferedBytesByPath,
		shares:              newRequestShares(requestCount, bufferedRequestBytes),
		anonymousShares:     newRequestShares((requestCount+1)/2, bufferedRequestBytes/4),
	}
}

// guardRequests refuses, before its body is read, a request for which the node has no room.
func (g *overloadGuard) guardRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer := GetPeer(request.Context())
		caller := cmp.Or(peer.Name, "anonymous caller at "+getHost(request.RemoteAddr))
		refuseRequest := func(resource string) { WriteError(writer, request, g.newOverloadError(resource, caller)) }
		isEssential := peer.Role == identity.RoleManager || (peer.Role == identity.RoleDepot && g.serverRole == identity.RoleManager)
		conn := getInboundConn(request.Context())
		if !conn.beginRequest(caller, isEssential) {
			writer.Header().Set("Connection", "close")
			refuseRequest("connection")
			return
		}
		defer conn.endRequest()
		if !isEssential {
			release, resource := g.acquireShares(request, caller)
			if release == nil {
				refuseRequest(resource)
				return
			}
			defer release()
			defer g.limitExpansion(request, caller)()
		}
		handler.ServeHTTP(writer, request)
	})
}

func (g *overloadGuard) newOverloadError(resource, caller string) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the %s is overloaded, and has no %s left for %s", g.serverRole, resource, caller))
}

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
