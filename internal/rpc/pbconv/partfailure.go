package pbconv

import (
	"bytes"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// MaxPartHistoryBytes bounds the encoded size of a [pb.PartHistory] or [pb.PartFailure].
const MaxPartHistoryBytes = 64 << 10

// IsInRange reports whether passed contains position. It is false if either is nil.
func IsInRange(position *pb.SeriesPosition, passed *pb.PartFailure_Range) bool {
	key := position.GetSortKey()
	return position != nil && bytes.Equal(position.GetSeriesId(), passed.GetSeriesId()) &&
		bytes.Compare(passed.GetStartKey(), key) <= 0 && bytes.Compare(key, passed.GetEndKey()) < 0
}
