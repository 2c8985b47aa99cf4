package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestDirectoryIsRecreatableOnlyIfItWouldKeepItsGroup(t *testing.T) {
	s := startSession(t)
	s.addGroup("team", "alice")
	for _, test := range []struct {
		parentMode, mode uint32
		group            string
		isExpected       bool
	}{
		{0o1777, 0o1777, "", true},
		{0o1777, 0o1777, "team", false},
		{0o1777, 0o755, "", true},
		{0o1777, 0o755, "team", false},
		{0o755, 0o755, "team", true},
	} {
		s.saveFileWithMode("/bucket/directory/key", 0o640)
		s.mustSetMode("/bucket", test.parentMode, "")
		s.mustSetMode("/bucket/directory", test.mode, test.group)
		require.NoError(t, s.purgeTree("/bucket/directory/key"))
		_, err := s.remove(&pb.RemoveRequest{Path: []byte("/bucket/directory"), IfRecreatable: true})
		require.Equal(t, test.isExpected, err == nil, "%+v: %v", test, err)
	}
}
