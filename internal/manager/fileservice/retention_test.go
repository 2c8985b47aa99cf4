package fileservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTrashShowsNoMoreTimeThanTheRetention(t *testing.T) {
	f := newFixture(t)
	f.token = f.MustOpenUpload(f.ctx, &pb.Policy{RetentionNanos: int64(time.Minute)})
	f.saveFile(catalogtest.NewFile("/file", 1))
	_, err := f.service.Remove(f.ctx, &pb.RemoveRequest{Path: []byte("/file")})
	require.NoError(t, err)
	response, err := f.service.ListTrash(f.ctx, &pb.ListTrashRequest{Path: []byte("/")})
	require.NoError(t, err)
	require.Less(t, time.Duration(response.GetItems()[0].GetRemainingNanos()), 2*time.Minute)
}
