package catalog_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestSeriesOfShortCommandsOnALargeTreeIsRateLimited(t *testing.T) {
	alice := startFormat4Session(t)
	bob := alice.switchUser("bob")
	alice.SaveFiles(alice.ctx, alice.token, newEmptyFiles("/alice/0", 500)...)
	bob.SaveFiles(bob.ctx, bob.token, newEmptyFiles("/bob/0", 500)...)
	catalog.SetWorkLimits(t, 20_000, math.MaxInt)

	var refused *pb.Command
	for _, rename := range newRenameChain("/bob", 100) {
		command := bob.NewSaveCommand(bob.ctx, bob.token, rename)
		if err := bob.propose(command); err != nil {
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
			refused = command
			break
		}
	}
	require.NotNil(t, refused)
	bob.mustSaveFile(catalogtest.NewFile("/bob/small", 1))
	alice.SaveFiles(alice.ctx, alice.token, newRenameChain("/alice", 1)...)
	bob.AdvanceTime(3 * time.Second)
	require.NoError(t, bob.propose(refused), "a retry has the same request ID")
}

func TestPlanOfRepeatedCommitsIsLimited(t *testing.T) {
	s := startSession(t)
	s.saveFile(newRegistration("/file", catalogtest.NewFile("/file", 100).GetExtents()...))
	catalog.SetWorkLimits(t, 20_000, math.MaxInt)
	request := &pb.SaveFilesRequest{Token: s.token, Files: slices.Repeat([]*pb.FileUpdate{newCommitUpdate("/file", 100)}, 200)}
	_, err := s.GetView().PlanSaveFiles(request, "alice")
	require.ErrorContains(t, err, "split it")

	catalog.SetWorkLimits(t, 1, math.MaxInt)
	request.Files = []*pb.FileUpdate{catalogtest.NewFile("/before", 0), request.GetFiles()[0], catalogtest.NewFile("/after", 0)}
	_, err = s.GetView().PlanSaveFiles(request, "alice")
	require.NoError(t, err, "one file may have any size")
}

func TestRetainedChangesAreLimitedInBytes(t *testing.T) {
	s, directory := startSession(t), strings.Repeat("/"+strings.Repeat("d", 250), 15)
	catalog.SetWorkLimits(t, 1<<22, 1<<20)
	start := s.GetView().Revision()
	for _, update := range newEmptyFiles(directory, 100) {
		s.mustSaveFile(update)
	}
	_, isRetained := s.GetView().ListChanges(start)
	require.False(t, isRetained)
	_, isRetained = s.GetView().ListChanges(s.GetView().Revision() - 10)
	require.True(t, isRetained)
}
