package catalog_test

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// visitDeepTreeSteps takes one file below depth directories through its life, and passes each step to run.
func visitDeepTreeSteps(t testing.TB, depth int, sendsDeclarations bool, run func(name string, step func())) {
	fixture := catalogtest.New(t)
	fixture.AddSites(3)
	s := session{Fixture: fixture, t: t, ctx: catalogtest.WithUser(t.Context(), "alice")}
	request := &pb.OpenUploadRequest{Root: []byte("/d"), Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: sendsDeclarations}
	opened, err := s.OpenUpload(s.ctx, request, math.MaxInt32)
	require.NoError(t, err)
	var updates []*pb.FileUpdate
	for level := 1; level <= depth; level++ {
		update := &pb.FileUpdate{Path: []byte(strings.Repeat("/d", level)), Commit: &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o750}}}
		if sendsDeclarations {
			update.Declaration = &pb.Declaration{Expectation: pb.Expectation_EXPECTATION_OPEN}
		}
		updates = append(updates, update)
	}
	file := catalogtest.NewFile(strings.Repeat("/d", depth)+"/file", 1)
	run("save", func() {
		for _, result := range s.SaveFiles(s.ctx, opened.GetToken(), append([]*pb.FileUpdate{file}, updates...)...) {
			require.Empty(t, result.GetErrorMessage())
		}
	})
	run("close", func() {
		s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{Token: opened.GetToken(), Completed: true}}})
	})
	run("chmod", func() {
		require.NoError(t, s.changeAccess(&pb.ChangeAccessRequest{Path: []byte("/d"), Recursive: true, ModeChanges: newModeAssignment(0o700)}))
	})
	run("move", func() { require.NoError(t, s.moveTree("/d", "/e")) })
	run("remove", func() { require.NoError(t, s.removeTree("/e")) })
	run("restore", func() { require.NoError(t, s.restore("/e"+string(file.GetPath())[len("/d"):], "")) })
	run("purge", func() {
		require.NoError(t, s.emptyTrash("/"))
		require.NoError(t, s.propose(&pb.Command{Operation: &pb.Command_CollectEntries{CollectEntries: &pb.CollectEntriesCommand{}}}))
	})
}

// Every row that is read or written is allocated, so allocations count the work without a clock.
func TestCostOfACommandIsLinearInDepth(t *testing.T) {
	const depth, factor = 100, 8
	for _, sendsDeclarations := range []bool{false, true} {
		countAllocations := func(depth int) map[string]uint64 {
			counts := map[string]uint64{}
			visitDeepTreeSteps(t, depth, sendsDeclarations, func(name string, step func()) {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				step()
				runtime.ReadMemStats(&after)
				counts[name] = after.Mallocs - before.Mallocs
			})
			return counts
		}
		shallowCounts := countAllocations(depth)
		for name, count := range countAllocations(factor * depth) {
			require.Less(t, count, 2*factor*shallowCounts[name], name)
		}
	}
}

func BenchmarkDeepTree(b *testing.B) {
	seconds := map[string]float64{}
	for b.Loop() {
		visitDeepTreeSteps(b, 1900, false, func(name string, step func()) {
			start := b.Elapsed()
			step()
			seconds[name] += (b.Elapsed() - start).Seconds()
		})
	}
	for name, total := range seconds {
		b.ReportMetric(1000*total/float64(b.N), fmt.Sprint("ms/", name))
	}
}
