package outputs

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Up to format 5, a part that had succeeded counted as empty without evidence, and a failed one sent the ranges of the names that
// it had passed. This file has what such log entries need, and records a failure in any format.

// encodePartFailureKey is that of a tombstone. Its eviction only leaves outputs unpublished.
func encodePartFailureKey(upload pending.Upload, part uint32) core.Key {
	return core.NewKey(core.TableTombstone).WithString("f").WithUint64(upload.Run.GetStagingVersion()).WithUint64(uint64(part))
}

// recordFailure does nothing for an attempt that cannot publish.
func (t *Transaction) recordFailure(run UploadRun, failure *pb.PartFailure) error {
	if !run.upload.HasParts() {
		return core.Reject(connect.CodeInvalidArgument, "part_failure is set, but the upload of %q is not one of several parts", run.upload.Root)
	} else if size := proto.Size(failure); size > pbconv.MaxPartHistoryBytes {
		return core.Reject(connect.CodeInvalidArgument, "part_failure has %d bytes, the limit is %d", size, pbconv.MaxPartHistoryBytes)
	}
	if part := run.upload.Run.GetPart(); t.getRunState(run) == pb.RunState_RUN_STATE_OPEN {
		run.attempt.FailedParts = partSet(run.attempt.GetFailedParts()).with(part)
		t.writeRun(run)
		if t.PredatesFormat(6) {
			t.SetTombstone(encodePartFailureKey(run.upload, part), &pb.TombstoneRecord{PartFailure: failure})
		}
	}
	return nil
}

// addFailedParts returns the sealed parts of whole, with each failed part that has passed position and has not staged path.
func (w *OutputWriter) addFailedParts(whole namespace.Entry, path string, position *pb.SeriesPosition) (partSet, error) {
	sealedParts, readCount := partSet(whole.Output.GetSealedParts()), 0
	for part := range w.upload.Run.GetPartCount() {
		if position == nil || part == w.upload.Run.GetPart() || !partSet(w.Run.attempt.GetFailedParts()).has(part) || sealedParts.has(part) {
			continue
		}
		tombstone, _, tombstoneErr := w.GetTombstone(encodePartFailureKey(w.upload, part))
		_, isStaged, err := w.getStagedEntry(w.upload, int(part), path)
		if readCount++; cmp.Or(tombstoneErr, err) != nil {
			return nil, cmp.Or(tombstoneErr, err)
		}
		if !isStaged && slices.ContainsFunc(tombstone.GetPartFailure().GetPassedRanges(), func(passed *pb.PartFailure_Range) bool {
			return pbconv.IsInRange(position, passed)
		}) {
			sealedParts = sealedParts.with(part)
		}
	}
	w.StepEntryCount += readCount
	return sealedParts, nil
}

// hasAllFormat5Parts is hasAllParts for a command of format 5.
func (t *Transaction) hasAllFormat5Parts(run UploadRun, whole namespace.Entry) (_ bool, readCount int, _ error) {
	sealedParts := partSet(whole.Output.GetSealedParts())
	lackingCount := run.upload.Run.GetPartCount() - sealedParts.count()
	if run.countUnsealedParts(whole) > 0 || whole.Output.GetNeedsEveryPart() && (lackingCount > 0 || whole.Output.GetHasOrdinaryPart()) {
		return false, 0, nil
	} else if lackingCount >= extentsPerStepEntry {
		if err := t.CheckStep(); err != nil {
			return false, 0, err
		}
		readCount = int(lackingCount)
	}
	for part := range run.upload.Run.GetPartCount() {
		if sealedParts.has(part) {
			continue
		} else if _, isStaged, err := t.GetDescendant(*whole.Above.Above, run.upload.FormatStagingName(int(part))+"/"+whole.Name); isStaged || err != nil {
			return false, readCount, err
		}
	}
	return true, readCount, nil
}
