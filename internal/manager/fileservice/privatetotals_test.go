package fileservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTotalsOmitAPrivateDirectory(t *testing.T) {
	alice := newFixture(t)
	bob := alice.switchToBob()
	getVisibleBytes := func() int64 {
		response, err := bob.service.Stat(bob.ctx, &pb.StatRequest{Path: []byte("/run")})
		require.NoError(t, err)
		return response.GetFile().GetTree().GetBytes()
	}
	alice.saveFile(catalogtest.NewFile("/run/inputs", 1))
	alice.setMode("/run", 0o755)
	publicBytes := getVisibleBytes()
	require.Positive(t, publicBytes)
	alice.saveFile(catalogtest.NewFile("/run/drafts/paper", 1))
	alice.setMode("/run/drafts", 0o700)
	require.Equal(t, publicBytes, getVisibleBytes())
}
