package uploadservice

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRequestIsBoundedInDirectories(t *testing.T) {
	siblings, separate, deepPath := &pb.SaveFilesRequest{}, &pb.SaveFilesRequest{}, strings.Repeat("/d", 1900)
	for index := range 100 {
		siblings.Files = append(siblings.Files, &pb.FileUpdate{Path: fmt.Append(nil, deepPath, "/", index)})
		separate.Files = append(separate.Files, &pb.FileUpdate{Path: fmt.Append(nil, "/", index, deepPath)})
	}
	require.NoError(t, checkRequestSize(siblings))
	require.ErrorContains(t, checkRequestSize(separate), "directories")
}
