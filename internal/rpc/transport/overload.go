package transport

import (
	"cmp"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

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
