package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestPrivateDirectoryIsRecreatedPrivateAfterItsTombstoneIsEvicted(t *testing.T) {
	catalog.SetMaxTombstones(t, 4)
	s := startSession(t)
	for _, directory := range []string{"/private", "/a", "/b", "/c", "/d"} {
		s.mustSaveFile(catalogtest.NewFile(directory+"/file", 1))
		s.mustSetMode(directory, 0o700, "")
		require.NoError(t, s.purgeTree(directory))
	}
	saved := s.mustSaveFile(catalogtest.NewFile("/private/later", 1))
	knownbug.ExpectFailure(t, !s.mayRead("bob", saved), "a private directory is recreated public once its tombstone is evicted")
}
