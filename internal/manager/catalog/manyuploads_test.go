package catalog_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) interruptUploads(count int) {
	for index := range count {
		root := fmt.Sprint("/runs/interrupted-", index)
		s.startTree(root, "source", root+"/file").closeUpload(true)
	}
}

func (s session) saveRun(index int) {
	root := fmt.Sprint("/runs/finished-", index)
	s.startTree(root, "source", root+"/file").completeUpload()
}

// Allocated bytes stand in for time, which a test cannot measure reliably.
func TestCostOfAPutIsIndependentOfInterruptedUploads(t *testing.T) {
	const runCount = 20
	s := startSession(t)
	measureLeastBytes := func(firstIndex int) uint64 {
		leastBytes := ^uint64(0)
		for index := range runCount {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			s.saveRun(firstIndex + index)
			runtime.ReadMemStats(&after)
			leastBytes = min(leastBytes, after.TotalAlloc-before.TotalAlloc)
		}
		return leastBytes
	}
	idleBytes := measureLeastBytes(0)
	s.interruptUploads(500)
	require.Less(t, measureLeastBytes(runCount), 2*idleBytes)
}

func BenchmarkPutBesideInterruptedUploads(b *testing.B) {
	for _, count := range []int{0, 3000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			s := startSession(b)
			s.interruptUploads(count)
			for index := 0; b.Loop(); index++ {
				s.saveRun(index)
			}
		})
	}
}

func TestMarksOfManyUploadsFollowTheirTree(t *testing.T) {
	const uploadCount = 50
	s := startSession(t)
	s.interruptUploads(uploadCount)
	require.NoError(t, s.abortUploads("/runs/interrupted-0"))
	require.Len(t, s.listMarks("/"), uploadCount-1)

	require.NoError(t, s.moveTree("/runs", "/archive"))
	require.Len(t, s.listMarks("/archive"), uploadCount-1)
	require.Len(t, s.listMarks("/"), uploadCount-1)
	checkInvariants(t, s.GetView())

	require.NoError(t, s.purgeTree("/archive"))
	require.Empty(t, s.listMarks("/"))
	for range 5 { // the final check of invariants finds any row that outlives its directory
		require.NoError(t, s.propose(&pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}}))
	}
	hasEntries, err := s.GetView().HasPurgedEntries()
	require.NoError(t, err)
	require.False(t, hasEntries)
}

func TestAbortOfManyUploadsOrMarksTakesSeveralCommands(t *testing.T) {
	s := startSession(t)
	s.interruptUploads(catalog.BatchLimit / 4)
	wide := s.startTree("/wide", "source")
	for index := range catalog.BatchLimit + 10 {
		wide.mustSaveFile(catalogtest.NewFile(fmt.Sprintf("/wide/%d/file", index), 0))
	}
	for _, path := range []string{"/runs", "/wide"} {
		newCommand := func() *pb.Command {
			return &pb.Command{Operation: &pb.Command_AbortUploads{AbortUploads: &pb.AbortUploadsRequest{Path: []byte(path), IsBatched: true}}}
		}
		for hasMore := s.MustPropose(s.ctx, newCommand()).GetAbortUploads().GetHasMore(); ; {
			require.True(t, hasMore)
			require.NotEmpty(t, s.listMarks(path))
			checkInvariants(t, s.GetView())
			if hasMore = s.MustPropose(s.ctx, newCommand()).GetAbortUploads().GetHasMore(); !hasMore {
				break
			}
		}
		require.Empty(t, s.listMarks(path))
	}
}
