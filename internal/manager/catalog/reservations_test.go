package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestOvertakenHeartbeatDoesNotReserveRegisteredBytesAgain(t *testing.T) {
	const totalBytes = 3 * catalogtest.ExtentLength
	fixture, ctx := catalogtest.New(t), catalogtest.WithUser(t.Context(), "alice")
	fixture.AddSites(3)
	opened, err := fixture.OpenUpload(ctx, &pb.OpenUploadRequest{Root: []byte("/"), RemainingBytes: totalBytes}, 1<<20)
	require.NoError(t, err)
	fixture.SaveFiles(ctx, opened.GetToken(), catalogtest.NewFile("/file", 2))

	request := &pb.UpdateUploadRequest{Token: opened.GetToken(), RemainingBytes: totalBytes, TotalBytes: totalBytes}
	fixture.MustPropose(ctx, &pb.Command{Operation: &pb.Command_UpdateUpload{UpdateUpload: &pb.UpdateUploadCommand{Request: request}}})

	pool, err := fixture.GetView().ReadPool(fixture.NewSpace(1 << 20))
	require.NoError(t, err)
	require.EqualValues(t, catalogtest.ExtentLength, pool.Reserved.CountBytes())
}
