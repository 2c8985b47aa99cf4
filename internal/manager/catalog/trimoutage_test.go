package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTrimOfOneSiteKeepsTheReplicasOfOfflineSites(t *testing.T) {
	f, sites := newReplicaFixture(t, 1), []string{"site-01", "site-02", "site-03", "site-04", "site-05", "site-06"}
	f.applyCommands(f.newAddition(4, 5, 6))
	require.NoError(t, f.changePolicy(&pb.PolicyChange{Sites: sites}))
	trimFirstSite := func(onlineSites []string) error {
		request := &pb.ChangePolicyRequest{Path: []byte("/file"), Change: &pb.PolicyChange{Trim: true, Sites: sites[:1]}}
		_, err := f.Propose(t.Context(), &pb.Command{Operation: &pb.Command_ChangePolicy{ChangePolicy: &pb.ChangePolicyCommand{Request: request, OnlineSites: onlineSites}}})
		return err
	}

	require.Equal(t, connect.CodeAborted, connect.CodeOf(trimFirstSite(sites[:3])))
	require.NoError(t, trimFirstSite(sites[:4]))

	content, _ := f.getExtent()
	require.Equal(t, 5, content.Policy.TargetReplicas)
	require.Len(t, content.Policy.PinnedSites, 5)
}
