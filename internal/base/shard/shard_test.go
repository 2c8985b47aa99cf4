package shard

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPiecesHaveEachByteOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		count, size, path := 1+random.IntN(40), random.Int64N(1<<random.IntN(44)), fmt.Sprint("/run/", random.Int())
		var pieces []Piece
		for index := range count {
			piece, found := Shard{index, count}.FindPiece(path, size)
			if found {
				pieces = append(pieces, piece)
			}
			if isFirst := found && piece.Index == 0; isFirst != (Shard{index, count}).Owns(path) {
				t.Fatalf("shard %d/%d has piece %+v of %q, but Owns is %t", index, count, piece, path, !isFirst)
			}
		}
		slices.SortFunc(pieces, func(a, b Piece) int { return cmp.Compare(a.Index, b.Index) })
		var end int64
		for _, piece := range pieces {
			isEven := piece.GetLength() <= size/int64(len(pieces))+2*64<<10
			if piece.Start != end || piece.Count != len(pieces) || !isEven || len(pieces) > 1 && piece.GetLength() < minPieceSize-64<<10 {
				t.Fatalf("%d bytes on %d shards have the pieces %+v", size, count, pieces)
			}
			end = piece.End
		}
		if end != size || len(pieces) == 0 {
			t.Fatalf("%d bytes on %d shards have the pieces %+v", size, count, pieces)
		}
	}
}

func TestNumberedSmallFilesSpreadEvenly(t *testing.T) {
	const shardCount, fileCount = 8, 8000
	for index := range shardCount {
		ownedCount := 0
		for number := range fileCount {
			if (Shard{index, shardCount}).Owns(fmt.Sprintf("/runs/42/plt%05d", number*shardCount)) {
				ownedCount++
			}
		}
		if ownedCount < 900 || ownedCount > 1100 {
			t.Errorf("shard %d/%d owns %d of %d files", index, shardCount, ownedCount, fileCount)
		}
	}
}

func TestParseRejectsBadShards(t *testing.T) {
	if parsed, err := Parse("3/4"); err != nil || parsed != (Shard{3, 4}) {
		t.Errorf(`Parse("3/4") = %v, %v`, parsed, err)
	}
	for _, text := range []string{"", "1", "/4", "1/", "4/4", "-1/4", "0/0", "0/-1", "0/1025", "1/2/3", "a/b", "1.5/4", "$SLURM_PROCID/4"} {
		if parsed, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) = %v, expected an error", text, parsed)
		}
	}
}

func TestFewNumberedFilesSpreadEvenly(t *testing.T) {
	const shardCount, fileCount = 8, 96
	for _, format := range []string{"/runs/42/plt%05d", "/runs/43/out.%d.h5", "/runs/44/blast.out1.%05d.athdf", "/runs/45/rank.%d"} {
		for _, stride := range []int{1, 2, 5, 10, 50, 100, 1000} {
			for index := range shardCount {
				ownedCount := 0
				for number := range fileCount {
					if (Shard{index, shardCount}).Owns(fmt.Sprintf(format, number*stride)) {
						ownedCount++
					}
				}
				if ownedCount > fileCount/shardCount*4/3 {
					t.Errorf("shard %d/%d owns %d of %d files %q with stride %d", index, shardCount, ownedCount, fileCount, format, stride)
				}
			}
		}
	}
}
