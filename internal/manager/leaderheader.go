package manager

import (
	"net/http"

	"github.com/suvela/depotfs/internal/rpc/transport"
)

// announceGroup names the managers and their leader in each response to a user or node of the cluster.
func (m *manager) announceGroup(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status, role := m.node.Status(), transport.GetPeer(request.Context()).Role
		for _, member := range status.Members {
			if role != "" && member.Name == status.Leader {
				writer.Header().Set(transport.LeaderHeader, member.Address)
			}
			if role != "" && !role.IsNode() { // a depot learns them from its heartbeats
				writer.Header().Add(transport.MemberHeader, member.Address+" "+string(member.Site))
			}
		}
		handler.ServeHTTP(writer, request)
	})
}
