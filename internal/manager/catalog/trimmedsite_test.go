package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestCopyForAPinIsNotListedAfterATrimOfItsSite(t *testing.T) {
	s := startSession(t)
	saved := s.mustSaveFile(catalogtest.NewFile("/file", 1))
	extent, manageKey := s.listExtents(saved)[0], exnode.NewManageKey()
	require.NoError(t, s.requestPolicy(&pb.PolicyChange{Sites: []string{"site-04"}}))
	command := &pb.AddReplicasCommand{
		Additions: []*pb.AddReplicasCommand_Addition{{Replica: extent.EncodeReplicaReference(4, manageKey), Digest: extent.Digest[:], UnlessExcluded: true}},
		Time:      int64(s.GetView().Time()), ValidityNanos: int64(time.Hour),
	}
	require.NoError(t, s.requestPolicy(&pb.PolicyChange{Trim: true, Sites: []string{"site-04"}}))
	s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: command}})
	require.Negative(t, s.listExtents(saved)[0].FindReplica(4, manageKey))
}
