package pbconv

import "github.com/suvela/depotfs/internal/rpc/pb"

// MaxClosurePaths bounds each list of a [pb.RunClosure].
const MaxClosurePaths = 100

// MergeRunClosure adds the result of one step of a run's closing to total.
func MergeRunClosure(total, step *pb.RunClosure) {
	appendPaths := func(paths, added [][]byte) [][]byte {
		return append(paths, added[:min(len(added), MaxClosurePaths-len(paths))]...)
	}
	total.IncompletePaths = appendPaths(total.GetIncompletePaths(), step.GetIncompletePaths())
	total.DroppedPaths = appendPaths(total.GetDroppedPaths(), step.GetDroppedPaths())
	total.IncompleteCount += step.GetIncompleteCount()
	total.DroppedCount += step.GetDroppedCount()
}
