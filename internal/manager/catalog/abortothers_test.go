package catalog_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestAbortClosesAnotherUsersRunOnlyOnRequestAndNeverInASharedDirectory(t *testing.T) {
	t.Parallel()
	for mode, mayClose := range map[uint32]bool{0o777: true, 0o1777: false} {
		alice := startSession(t)
		alice.mustSaveFile(newDirectoryUpdate("/run", mode))
		alice.switchUser("bob").interruptWatch()
		abort := func(includesOtherUsers bool) error {
			request := &pb.AbortUploadsRequest{Path: []byte("/run"), IncludesOtherUsers: includesOtherUsers}
			return alice.propose(&pb.Command{Operation: &pb.Command_AbortUploads{AbortUploads: request}})
		}
		requireErrorCode(t, connect.CodePermissionDenied, abort(false))
		require.Empty(t, alice.listTexts("/run"))
		require.Equal(t, mayClose, abort(true) == nil)
		require.Equal(t, mayClose, len(alice.listTexts("/run")) > 0)
	}
}
