package directory

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// fetchRevokedNames repeats request until the service would hold it, and returns the names of each reply.
func fetchRevokedNames(service *Service, request *pb.HeartbeatRequest) (pages [][]string) {
	for {
		cluster := service.describeCluster(request)
		if bytes.Equal(cluster.GetDigest(), request.GetClusterDigest()) {
			return pages
		}
		request.ClusterDigest, pages = cluster.GetDigest(), append(pages, cluster.GetRevokedNames())
	}
}

func TestDepotReceivesEachRevokedNameOnce(t *testing.T) {
	var names []string
	for index := range maxRevokedNamesPerReply + 1 {
		names = append(names, fmt.Sprint("user-", index))
	}
	service, request := newService(), &pb.HeartbeatRequest{}
	service.Directory.revocations.Add(names...)
	require.Equal(t, slices.Collect(slices.Chunk(names, maxRevokedNamesPerReply)), fetchRevokedNames(service, request))
	service.Directory.revocations.Add("user-0", "another")
	require.Equal(t, [][]string{{"another"}}, fetchRevokedNames(service, request))

	restarted := newService()
	restarted.Directory.revocations.Add(service.Directory.revocations.List()...)
	require.Len(t, slices.Concat(fetchRevokedNames(restarted, request)...), len(names)+1, "the earlier cursor is of another order")

	var received identity.Revocations
	received.Add(append(names, "another")...)
	_, digest := received.GetLog()
	require.Empty(t, slices.Concat(fetchRevokedNames(restarted, &pb.HeartbeatRequest{RevokedNamesDigest: digest})...))
}
