package catalog_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	benchmarkDepots    = 1000
	benchmarkBatchSize = 1000
)

// benchmarkApply times the state machine alone, on disk. One iteration is one
// command of benchmarkBatchSize extents, striped over 16 random chains.
func benchmarkApply(b *testing.B, unit string, newUpdates func(first int, extents []*pb.StoredExtent) []*pb.FileUpdate) {
	fixture := catalogtest.Open(b, catalog.StoreConfig{Directory: b.TempDir()})
	fixture.AddSites(benchmarkDepots)
	s, random := session{Fixture: fixture, t: b}.switchUser("alice"), rand.New(rand.NewPCG(1, 0))
	for first := 0; b.Loop(); first += benchmarkBatchSize {
		b.StopTimer()
		depots, extents := random.Perm(benchmarkDepots), make([]*pb.StoredExtent, benchmarkBatchSize)
		for index := range extents {
			chain := depots[index%16*3:]
			extents[index] = catalogtest.NewExtent(first+index, uint32(chain[0]+1), uint32(chain[1]+1), uint32(chain[2]+1))
		}
		command := s.NewSaveCommand(s.ctx, s.token, newUpdates(first, extents)...)
		command.RequestId, command.Caller, command.Format = fmt.Append(nil, first), &pb.Caller{Name: "alice"}, catalog.FormatVersion
		encoded, err := proto.Marshal(command)
		require.NoError(b, err)
		b.StartTimer()
		_, err = s.Log.Propose(s.ctx, encoded)
		require.NoError(b, err)
	}
	require.EqualValues(b, b.N*benchmarkBatchSize, s.GetView().Counters().Extents)
	b.ReportMetric(float64(b.N*benchmarkBatchSize)/b.Elapsed().Seconds(), unit)
}

func BenchmarkApplySmallFiles(b *testing.B) {
	benchmarkApply(b, "files/s", func(first int, extents []*pb.StoredExtent) (updates []*pb.FileUpdate) {
		for index, extent := range extents {
			extent.Offset = 0
			updates = append(updates, newCommitUpdate(fmt.Sprintf("/runs/run-%03d/output-%08d/file-%04d", first/1000%97, first, index), 1, extent))
		}
		return updates
	})
}

func BenchmarkApplyExtents(b *testing.B) {
	benchmarkApply(b, "extents/s", func(_ int, extents []*pb.StoredExtent) []*pb.FileUpdate {
		return []*pb.FileUpdate{newRegistration("/runs/checkpoint", extents...)}
	})
}

// BenchmarkOneExtent times the catalog's part of a range read and of a repair, at a random offset of a file.
func BenchmarkOneExtent(b *testing.B) {
	for _, extentCount := range []int{4_500, 450_000} {
		fixture := catalogtest.Open(b, catalog.StoreConfig{Directory: b.TempDir()})
		fixture.AddSites(4)
		s, random := session{Fixture: fixture, t: b}.switchUser("alice"), rand.New(rand.NewPCG(1, 0))
		for extents := range slices.Chunk(catalogtest.NewFile("/file", extentCount).GetExtents(), benchmarkBatchSize) {
			s.saveFile(newRegistration("/file", extents...))
		}
		content := exnode.ContentID(s.mustSaveFile(newCommitUpdate("/file", int64(extentCount))).GetContentId())
		require.NoError(b, s.Store.Restore(bytes.NewReader(encodeSnapshot(b, s.Store)))) // moves both files out of the memtable
		chooseOffset := func() int64 { return int64(random.IntN(extentCount)) * catalogtest.ExtentLength }

		b.Run(fmt.Sprint("read/", extentCount), func(b *testing.B) {
			for view := s.GetView(); b.Loop(); {
				_, found, err := view.GetExtentBefore(content, chooseOffset()+1)
				require.True(b, found, err)
			}
		})
		b.Run(fmt.Sprint("repair/", extentCount), func(b *testing.B) {
			for b.Loop() {
				s.replaceReplica(catalog.ExtentID{Content: content, Offset: chooseOffset()})
			}
		})
	}
}

// BenchmarkApplyRepair times the commands that replace one replica of each of benchmarkBatchSize small files, which are
// every tenth of a million, as on one of ten depots of a site.
func BenchmarkApplyRepair(b *testing.B) {
	const fileCount, stride = 1_000_000, 10
	fixture := catalogtest.Open(b, catalog.StoreConfig{Directory: b.TempDir()})
	fixture.AddSites(4)
	s := session{Fixture: fixture, t: b}.switchUser("alice")
	for first := 0; first < fileCount; first += benchmarkBatchSize {
		var updates []*pb.FileUpdate
		for index := range benchmarkBatchSize {
			updates = append(updates, catalogtest.NewFile(fmt.Sprintf("/run/output-%08d/file-%04d", first, index), 1))
		}
		s.SaveFiles(s.ctx, s.token, updates...)
	}
	view := s.OpenLocalView()
	rows := collectAll(b, view.ScanDepotIndex(1, catalog.IndexRow{}))
	view.Close()
	for batchIndex := 0; b.Loop(); batchIndex++ {
		b.StopTimer()
		view, additions, removals := s.OpenLocalView(), &pb.AddReplicasCommand{}, &pb.RemoveReplicasCommand{}
		for index := range benchmarkBatchSize {
			position := (batchIndex*benchmarkBatchSize + index) * stride
			row, manageKey := rows[position%fileCount+position/fileCount], exnode.NewManageKey()
			content, extent, _, err := view.GetLiveExtent(row.ExtentID)
			require.NoError(b, err)
			addition := &pb.AddReplicasCommand_Addition{Replica: row.EncodeReplicaReference(4, manageKey), Digest: extent.Digest[:]}
			additions.Additions = append(additions.Additions, addition)
			removals.Removals = append(removals.Removals, &pb.RemoveReplicasCommand_Removal{
				Extent: row.EncodeReference(), PolicyVersion: uint64(content.PolicyVersion), RemovedKeys: [][]byte{row.Key[:]},
				SurvivorKeys: [][]byte{extent.Replicas[1].Key[:], extent.Replicas[2].Key[:], manageKey[:]},
			})
		}
		view.Close()
		b.StartTimer()
		s.MustPropose(b.Context(), &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: additions}})
		s.MustPropose(b.Context(), &pb.Command{Operation: &pb.Command_RemoveReplicas{RemoveReplicas: removals}})
	}
	require.EqualValues(b, fileCount-b.N*benchmarkBatchSize, s.GetView().GetDepotUsage(1).Replicas)
	b.ReportMetric(float64(b.N*benchmarkBatchSize)/b.Elapsed().Seconds(), "replicas/s")
}

// replaceReplica delists the first replica of an extent and lists a new one, in two commands.
func (s session) replaceReplica(id catalog.ExtentID) {
	view := s.OpenLocalView()
	defer view.Close()
	extent, _, err := view.GetExtent(id)
	require.NoError(s.t, err)
	lost := extent.Replicas[0]
	marks := []*pb.MarkReplicasCommand_Mark{{Replica: id.EncodeReplicaReference(lost.Depot, lost.Key), State: pb.ReplicaState_REPLICA_STATE_ABSENT}}
	s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: &pb.MarkReplicasCommand{Marks: marks}}})
	additions := []*pb.AddReplicasCommand_Addition{{Replica: id.EncodeReplicaReference(lost.Depot, exnode.NewManageKey()), Digest: extent.Digest[:]}}
	s.MustPropose(s.ctx, &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: &pb.AddReplicasCommand{Additions: additions}}})
}
