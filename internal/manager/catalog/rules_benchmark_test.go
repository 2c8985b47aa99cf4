package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func startDiskSession(b *testing.B) session {
	fixture := catalogtest.Open(b, catalog.StoreConfig{Directory: b.TempDir()})
	fixture.AddSites(8)
	return session{Fixture: fixture, t: b}.switchUser("alice")
}

func (s session) newBatchCommand(directory string) *pb.Command {
	updates := make([]*pb.FileUpdate, benchmarkBatchSize)
	for index := range updates {
		updates[index] = catalogtest.NewFile(fmt.Sprintf("%s/file-%04d", directory, index), 1)
	}
	command := s.NewSaveCommand(s.ctx, s.token, updates...)
	command.Space = s.NewSpace(ampleSiteBytes)
	return command
}

// BenchmarkSaveWithRules times commands of benchmarkBatchSize files, without the scans to which they leave their excess.
func BenchmarkSaveWithRules(b *testing.B) {
	for _, test := range []struct {
		name, root, include string
		ruleCount           int
	}{
		{"none", "", "", 0}, {"elsewhere", "/other", "plt*", 4096}, {"no match", "/runs", "chk*", 1},
		{"match", "/runs", "plt*", 1}, {"match", "/runs", "plt*", 3}, {"match", "/runs", "plt*", 1024},
	} {
		b.Run(fmt.Sprint(test.name, "/", test.ruleCount), func(b *testing.B) {
			s := startDiskSession(b)
			for index := range test.ruleCount {
				owner := s
				owner.ctx = catalogtest.WithUser(b.Context(), fmt.Sprint("user-", index))
				owner.addRule(newRuleRequest(test.root, fmt.Sprint("site-0", 4+index%4), test.include))
			}
			s.finishRuleScans()
			for index := 0; b.Loop(); index++ {
				b.StopTimer()
				command := s.newBatchCommand(fmt.Sprint("/runs/42/plt", index))
				command.RequestId, command.Caller, command.Format = fmt.Append(nil, index), &pb.Caller{Name: "alice"}, catalog.FormatVersion
				encoded, err := proto.Marshal(command)
				require.NoError(b, err)
				b.StartTimer()
				_, err = s.Log.Propose(s.ctx, encoded) // the catalog's Propose would pace the series
				require.NoError(b, err)
			}
			require.EqualValues(b, b.N*benchmarkBatchSize, s.GetView().Counters().Files)
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*benchmarkBatchSize), "µs/file")
		})
	}
}

// BenchmarkRuleScan times the application and the withdrawal of a rule.
func BenchmarkRuleScan(b *testing.B) {
	const batchCount = 100
	s := startDiskSession(b)
	for index := range batchCount {
		s.MustPropose(s.ctx, s.newBatchCommand(fmt.Sprint("/runs/42/plt", index)))
	}
	for b.Loop() {
		id := s.addRule(newRuleRequest("/runs", "site-04", "plt*"))
		s.finishRuleScans()
		require.NoError(b, s.removeRule(id))
		s.finishRuleScans()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(2*b.N*batchCount*benchmarkBatchSize), "µs/file")
}

// BenchmarkSmallCommandWithRules saves one file at a time, while each of the rules has a pin on another path.
func BenchmarkSmallCommandWithRules(b *testing.B) {
	for _, ruleCount := range []int{0, 4096} {
		b.Run(fmt.Sprint(ruleCount), func(b *testing.B) {
			s := startDiskSession(b)
			for index := range ruleCount {
				owner, path := s, fmt.Sprint("/runs/other-", index)
				owner.ctx = catalogtest.WithUser(b.Context(), fmt.Sprint("user-", index%300))
				s.saveWithSpace(path)
				owner.addRule(newRuleRequest(path, "site-04"))
			}
			s.finishRuleScans()
			for index := 0; b.Loop(); index++ {
				s.saveWithSpace(fmt.Sprint("/runs/42/file-", index))
			}
		})
	}
}
