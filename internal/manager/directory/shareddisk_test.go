package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestDepotsOnOneFileSystemShareItsFreeSpace(t *testing.T) {
	service := newService()
	depots := []struct {
		fileSystemID             uint64
		freeBytes, expectedBytes int64
	}{{1, 90, 60}, {1, 45, 30}, {2, 40, 40}, {2, 50, 50}, {0, 90, 90}, {0, 90, 90}}
	for index, depot := range depots {
		request, secret := newRequest(), exnode.DepotSecret{byte(index)}
		request.DepotSecret, request.FreeBytes, request.FileSystemId, request.FileSystemFreeBytes = secret[:], depot.freeBytes, depot.fileSystemID, 90
		sendHeartbeat(t, service, request)
	}
	for index, depot := range depots {
		require.Equal(t, depot.expectedBytes, service.Directory.Get(exnode.DepotSecret{byte(index)}.DepotID()).FreeBytes, "depot %d", index)
	}
}
