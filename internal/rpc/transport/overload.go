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

const (
	maxConnectionCount = 16384
	// An RPC's request is read into memory. Those over smallRequestBytes share bufferedRequestBytes.
	rpcPathPrefix        = "/depotfs.v1."
	smallRequestBytes    = 16 << 10
	largestRequestBytes  = 16 << 20
	bufferedRequestBytes = 256 << 20
	// overloadTimeout is how long a request waits for its share before it is refused.
	overloadTimeout = 5 * time.Second
)

// Limits bound what clients can take from a node. Managers, and at a manager also depots,
// are essential callers: their requests never wait, and their connections displace clients'.
type Limits struct {
	// ConnectionCount defaults to half of the process's descriptor limit, and at most 16,384.
	ConnectionCount int
	// RequestCount limits the clients' requests in progress; one caller may have half. It defaults to 16,384.
	RequestCount int
}

// GetDescriptorShare returns an eighth of the process's descriptor limit. A node gives four
// shares to inbound connections, one to those that it opens for clients, and the rest to files and renewal.
func GetDescriptorShare() int { return max(1, platform.GetDescriptorLimit()/8) }

// overloadGuard applies Limits.
type overloadGuard struct {
	serverRole            identity.Role
	connections           *inboundTable
	requests, bufferBytes *fairqueue.Queue[string] // by caller
}

func newOverloadGuard(serverRole identity.Role, limits Limits) *overloadGuard {
	requestCount := int64(cmp.Or(limits.RequestCount, maxConnectionCount))
	return &overloadGuard{
		serverRole:  serverRole,
		connections: newInboundTable(cmp.Or(limits.ConnectionCount, min(maxConnectionCount, 4*GetDescriptorShare()))),
		requests:    fairqueue.New[string](fairqueue.Limits{Capacity: requestCount, FlowCapacity: (requestCount + 1) / 2, WaiterCount: int(requestCount+1) / 2}),
		bufferBytes: fairqueue.New[string](fairqueue.Limits{Capacity: bufferedRequestBytes, FlowCapacity: bufferedRequestBytes / 4, WaiterCount: int(requestCount)}),
	}
}

// guardRequests refuses, before its body is read, a request for which the node has no room.
func (g *overloadGuard) guardRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer := GetPeer(request.Context())
		caller := cmp.Or(peer.Name, "anonymous caller at "+getHost(request.RemoteAddr))
		refuseRequest := func(resource string) {
			err := fmt.Errorf("the %s is overloaded, and has no %s left for %s", g.serverRole, resource, caller)
			WriteError(writer, request, connect.NewError(connect.CodeUnavailable, err))
		}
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
		}
		handler.ServeHTTP(writer, request)
	})
}

// acquireShares returns nil and the name of a resource if the request cannot have its part of that.
func (g *overloadGuard) acquireShares(request *http.Request, caller string) (release func(), resource string) {
	ctx, cancel := context.WithTimeout(request.Context(), overloadTimeout)
	defer cancel()
	releaseRequest, err := g.requests.Acquire(ctx, caller, 1)
	byteCount := request.ContentLength
	if byteCount < 0 {
		byteCount = largestRequestBytes
	}
	if err != nil || byteCount <= smallRequestBytes || !strings.HasPrefix(request.URL.Path, rpcPathPrefix) {
		return releaseRequest, "request slot"
	}
	releaseBytes, err := g.bufferBytes.Acquire(ctx, caller, min(byteCount, largestRequestBytes))
	if err != nil {
		releaseRequest()
		return nil, "memory"
	}
	return func() {
		releaseBytes()
		releaseRequest()
	}, ""
}
