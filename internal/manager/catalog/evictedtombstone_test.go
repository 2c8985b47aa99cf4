package catalog_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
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
	require.False(t, s.mayRead("bob", saved))
}

func TestOneDisplacedTreeEvictsFewTombstones(t *testing.T) {
	catalog.SetMaxTombstones(t, 300)
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/private/file", 1))
	s.mustSetMode("/private", 0o700, "")
	require.NoError(t, s.purgeTree("/private"))
	for index := range 310 {
		request := &pb.MakeDirectoryRequest{Path: fmt.Append(nil, "/run/", index), Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o700}}
		s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_MakeDirectory{MakeDirectory: request}})
	}
	for index := range 9 {
		require.NoError(t, s.moveTree("/run", fmt.Sprint("/old-", index)))
		s.mustSaveFile(catalogtest.NewFile("/run/logs/log", 1))
	}
	s.mustReleasePaths("/")
	require.False(t, s.mayRead("bob", s.mustSaveFile(catalogtest.NewFile("/private/later", 1))))
}

func TestUnrelatedRemovalsEvictNoProtectingTombstone(t *testing.T) {
	for name, leavePath := range map[string]func(session) error{
		"purged":                 func(s session) error { return s.purgeTree("/run/sub/private") },
		"moved with an ancestor": func(s session) error { return s.moveTree("/run", "/old") },
		"purged with an ancestor": func(s session) error {
			defer collectAllGarbage(s.t, s.Fixture)
			return s.purgeTree("/run")
		},
		"succeeded by another user's": func(s session) error {
			require.NoError(s.t, s.purgeTree("/run/sub/private"))
			s.mustReleasePaths("/")
			bob := s.switchUser("bob")
			bob.mustSaveFile(catalogtest.NewFile("/run/sub/private/file", 1))
			return bob.purgeTree("/run/sub/private")
		},
	} {
		t.Run(name, func(t *testing.T) {
			catalog.SetMaxTombstones(t, 16)
			s := startSession(t)
			s.mustSaveFile(catalogtest.NewFile("/run/sub/private/file", 1))
			s.mustSetMode("/run/sub/private", 0o700, "")
			require.NoError(t, leavePath(s))
			s.mustReleasePaths("/")
			bob := s.switchUser("bob")
			for index := range 20 {
				publicPath, privatePath := fmt.Sprint("/public-", index), fmt.Sprint("/bob-", index)
				s.mustSaveFile(catalogtest.NewFile(publicPath+"/file", 1))
				bob.mustSaveFile(catalogtest.NewFile(privatePath+"/file", 1))
				bob.mustSetMode(privatePath, 0o700, "")
				require.NoError(t, cmp.Or(s.purgeTree(publicPath), bob.purgeTree(privatePath)))
			}
			require.False(t, s.mayRead("carol", s.mustSaveFile(catalogtest.NewFile("/run/sub/private/later", 1))))
			checkInvariants(t, s.GetView())
		})
	}
}
