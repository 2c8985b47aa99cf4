package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTrashIsNotFreeSpaceDuringTheHold(t *testing.T) {
	f := catalogtest.New(t)
	f.AddSites(3)
	token := f.MustOpenUpload(t.Context(), nil)
	f.SaveFiles(t.Context(), token, catalogtest.NewFile("/file", 8))
	f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/file")}}})
	trashBytes := f.GetView().CountTrashBytes()
	require.Positive(t, trashBytes)
	openUpload := func(byteCount int64) error {
		_, err := f.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/"), RemainingBytes: byteCount}, trashBytes*3/2)
		return err
	}
	f.StartEpoch()

	require.ErrorContains(t, openUpload(trashBytes), "catalog release")
	require.NoError(t, openUpload(trashBytes/4))

	require.NoError(t, releaseHold(t.Context(), f, f.GetView().Revision()))
	require.NoError(t, openUpload(trashBytes))
}
