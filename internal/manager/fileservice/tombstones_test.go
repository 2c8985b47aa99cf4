package fileservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestStatBatchReportsTombstonesToReadersOfTheParent(t *testing.T) {
	alice := newFixture(t)
	alice.saveFile(catalogtest.NewFile("/run/plt1/data", 0))
	_, err := alice.service.Remove(alice.ctx, &pb.RemoveRequest{Path: []byte("/run/plt1"), Recursive: true})
	require.NoError(t, err)
	alice.setMode("/run", 0o711)
	request := &pb.StatBatchRequest{Paths: [][]byte{[]byte("/run/plt1"), []byte("/run/plt2")}, IncludeTombstones: true}
	page, err := alice.service.StatBatch(alice.ctx, request)
	require.NoError(t, err)
	require.Equal(t, request.GetPaths()[:1], page.GetTombstonePaths())
	page, err = alice.service.StatBatch(alice.switchToBob().ctx, request)
	require.NoError(t, err)
	require.Empty(t, page.GetTombstonePaths())
}
