package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestCommitIsDeferredUntilItIsConfirmedForTheInheritedPolicy(t *testing.T) {
	s := startSession(t)
	s.token = s.MustOpenUpload(s.ctx, &pb.Policy{MinReplicas: 5, PinnedSites: []string{"site-01"}})
	s.mustSaveFile(catalogtest.NewFile("/file", 0))

	s.token = s.MustOpenUpload(s.ctx, nil)
	update := catalogtest.NewFile("/file", 1)
	result := s.saveFile(update)
	require.Zero(t, result.GetVersion())
	require.EqualValues(t, 5, result.GetInheritedPolicy().GetMinReplicas())
	require.Equal(t, []string{"site-01"}, result.GetInheritedPolicy().GetPinnedSites())
	require.Len(t, result.GetDeficientExtents(), 1)

	update.Commit.SetsMinReplicas = true
	s.mustSaveFile(update)
}
