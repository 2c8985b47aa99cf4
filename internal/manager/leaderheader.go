package manager

import (
	"net/http"

	"github.com/suvela/depotfs/internal/rpc/transport"
)

// announceLeader adds the leader's address to each response to a member of the cluster.
func (m *manager) announceLeader(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status := m.node.Status()
		for _, member := range status.Members {
			if member.Name == status.Leader && transport.GetPeer(request.Context()).Role != "" {
				writer.Header().Set(transport.LeaderHeader, member.Address)
			}
		}
		handler.ServeHTTP(writer, request)
	})
}
