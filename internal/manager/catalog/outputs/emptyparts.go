package outputs

import (
	"bytes"
	"cmp"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// A part counts as empty once it has passed an output. For a directory it also needs evidence that it never had the output;
// a file is whole in any one part. This file keeps that evidence in tombstones, whose eviction leaves outputs unpublished.

const maxPositionIDLength = 32

// encodeFirstStagingKey is that of a tombstone whose sequence orders the outputs of an attempt.
func encodeFirstStagingKey(upload pending.Upload, path string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("po").WithUint64(upload.Run.GetStagingVersion()).WithString(path)
}

func encodePartHistoryKey(upload pending.Upload, part uint32) core.Key {
	return core.NewKey(core.TableTombstone).WithString("ph").WithUint64(upload.Run.GetStagingVersion()).WithUint64(uint64(part))
}

func encodeSeriesKey(upload pending.Upload, part uint32, position *pb.SeriesPosition) core.Key {
	return encodePartHistoryKey(upload, part).WithString("/").WithBytes(position.GetSeriesId())
}

func encodeGroupKey(upload pending.Upload, position *pb.SeriesPosition) core.Key {
	return core.NewKey(core.TableTombstone).WithString("pg").WithUint64(upload.Run.GetStagingVersion()).WithBytes(position.GetGroupId())
}

// encodeFlagKey is the same for all attempts of a run.
func encodeFlagKey(upload pending.Upload, position *pb.SeriesPosition) core.Key {
	return core.NewKey(core.TableTombstone).WithString("pf").WithUint64(upload.Run.GetRunId()).WithBytes(position.GetFlagId())
}

func (r *Reader) getProgress(key core.Key) (*pb.PartProgress, error) {
	tombstone, _, err := r.GetTombstone(key)
	return tombstone.GetPartProgress(), err
}

func (t *Transaction) editProgress(key core.Key, edit func(*pb.PartProgress)) error {
	stored, err := t.getProgress(key)
	progress := proto.CloneOf(cmp.Or(stored, &pb.PartProgress{}))
	if edit(progress); err == nil {
		t.SetTombstone(key, &pb.TombstoneRecord{PartProgress: progress})
	}
	return err
}

func (w *OutputWriter) recordFirstStaging(path string) error {
	if w.PredatesFormat(6) {
		return nil
	}
	key := encodeFirstStagingKey(w.upload, path)
	_, found, err := w.GetTombstone(key)
	if !found && err == nil {
		w.SetTombstone(key, &pb.TombstoneRecord{PartProgress: &pb.PartProgress{Revision: uint64(w.Revision())}})
	}
	return err
}

func validatePosition(position *pb.SeriesPosition) error {
	if length := max(len(position.GetSeriesId()), len(position.GetFlagId()), len(position.GetGroupId())); length > maxPositionIDLength {
		return core.Reject(connect.CodeInvalidArgument, "an ID in the seal's position has %d bytes, the limit is %d", length, maxPositionIDLength)
	}
	return nil
}

// hasOlderFiles reports whether an earlier job may have left the sealed part. Without a watch, all files are older than their attempt.
// They count as such if they may be from a job with watches or another N, and no published version tells what the whole has.
func (w *OutputWriter) hasOlderFiles(path string, seal *pb.Seal) (bool, error) {
	if seal.GetHasOlderFiles() || w.upload.Run.GetIsWatch() || seal.GetFirstWriteTimeUnixNanos() >= w.Run.attempt.GetRepartitionTimeUnixNanos() {
		return seal.GetHasOlderFiles(), nil
	}
	published, _, err := w.GetEntry(path)
	return !published.Output.GetIsPublished(), err
}

// recordFilledPart takes the seal of a part that is not empty, before whole lists it as sealed.
func (w *OutputWriter) recordFilledPart(whole *namespace.Entry, path string, seal *pb.Seal) error {
	part, position := w.upload.Run.GetPart(), seal.GetPosition()
	hasOlderFiles, err := w.hasOlderFiles(path, seal)
	if err != nil {
		return err
	}
	w.EditOutputRecord(whole, func(record *pb.OutputRecord) {
		if len(record.GetFilledParts()) == 0 {
			record.FilledParts = record.GetSealedParts() // by commands of format 5
		}
		if len(record.GetSealedParts()) == 0 {
			record.Declaration, record.FirstWriteTimeUnixNanos = seal.GetDeclaration(), seal.GetFirstWriteTimeUnixNanos()
			record.Position = &pb.SeriesPosition{SeriesId: position.GetSeriesId(), FlagId: position.GetFlagId(), GroupId: position.GetGroupId()}
		}
		record.FilledParts, record.Declaration = partSet(record.GetFilledParts()).with(part), min(record.GetDeclaration(), seal.GetDeclaration())
		record.FirstWriteTimeUnixNanos = min(record.GetFirstWriteTimeUnixNanos(), seal.GetFirstWriteTimeUnixNanos())
		record.HasOlderFiles = record.GetHasOlderFiles() || hasOlderFiles
	})
	addPart := func(progress *pb.PartProgress) { progress.Parts = partSet(progress.GetParts()).with(part) }
	if err := w.editProgress(encodeFlagKey(w.upload, position), addPart); err != nil || position == nil || hasOlderFiles {
		return err
	}
	staging, _, err := w.GetTombstone(encodeFirstStagingKey(w.upload, path))
	if err == nil && len(position.GetGroupId()) > 0 {
		err = w.editProgress(encodeGroupKey(w.upload, position), func(group *pb.PartProgress) {
			if addPart(group); position.GetCompletesGroup() {
				group.CompleteParts = partSet(group.GetCompleteParts()).with(part)
			}
		})
	}
	return cmp.Or(err, w.editProgress(encodeSeriesKey(w.upload, part, position), func(last *pb.PartProgress) {
		if staging.GetSequence() > last.GetStagingOrder() {
			last.StagingOrder, last.GroupId = staging.GetSequence(), position.GetGroupId()
		}
	}))
}

// recordHistory precedes the success or failure of a part, after which the catalog decides for it.
func (t *Transaction) recordHistory(run UploadRun, history *pb.PartHistory) error {
	if t.PredatesFormat(6) || !run.upload.HasParts() || run.HasSucceeded() {
		return nil
	} else if size := proto.Size(history); size > pbconv.MaxPartHistoryBytes {
		return core.Reject(connect.CodeInvalidArgument, "history has %d bytes, the limit is %d", size, pbconv.MaxPartHistoryBytes)
	}
	return t.editProgress(encodePartHistoryKey(run.upload, run.upload.Run.GetPart()), func(progress *pb.PartProgress) { progress.History = history })
}

// emptyPartCheck has what the catalog knows about one staged whole.
type emptyPartCheck struct {
	*Reader
	run     UploadRun
	whole   namespace.Entry
	path    string
	staging *pb.TombstoneRecord // nil if the whole has been moved
	group   *pb.PartProgress
}

func (r *Reader) newEmptyPartCheck(run UploadRun, whole namespace.Entry) (emptyPartCheck, error) {
	check := emptyPartCheck{Reader: r, run: run, whole: whole, path: core.JoinPath(whole.Above.Above.Path, whole.Name)}
	var stagingErr, err error
	check.staging, _, stagingErr = r.GetTombstone(encodeFirstStagingKey(run.upload, check.path))
	check.group, err = r.getProgress(encodeGroupKey(run.upload, whole.Output.GetPosition()))
	return check, cmp.Or(stagingErr, err)
}

// acceptsEmptyParts reports whether the sealed parts were all written in this attempt and epoch, as far as that matters.
func (c emptyPartCheck) acceptsEmptyParts() bool {
	isOfEpoch := c.staging != nil && c.staging.GetPartProgress().GetRevision() >= consensus.GetEpochStart(uint64(c.Revision()))
	return !c.whole.Output.GetNeedsEveryPart() && (!c.whole.IsDirectory() || isOfEpoch && !c.whole.Output.GetHasOlderFiles())
}

// isEmpty takes a part that has not sealed the output.
func (c emptyPartCheck) isEmpty(part uint32, history *pb.PartHistory) (bool, error) {
	record, upload := c.whole.Output, c.run.upload
	_, isStaged, err := c.GetDescendant(*c.whole.Above.Above, upload.FormatStagingName(int(part))+"/"+c.whole.Name)
	if isStaged || err != nil {
		return false, err
	} else if !partSet(c.run.attempt.GetSucceededParts()).has(part) && !partSet(c.group.GetCompleteParts()).has(part) {
		last, err := c.getProgress(encodeSeriesKey(upload, part, record.GetPosition()))
		isSameGroup := len(last.GetGroupId()) > 0 && bytes.Equal(last.GetGroupId(), record.GetPosition().GetGroupId())
		if err != nil || c.staging == nil || last.GetStagingOrder() <= c.staging.GetSequence() || isSameGroup {
			return false, err
		}
	}
	switch {
	case !c.whole.IsDirectory():
		return true, nil
	case slices.ContainsFunc(history.GetUnsealedPaths(), func(path []byte) bool { return exnode.IsWithin(c.path, string(path)) }):
		return false, nil
	case partSet(c.group.GetParts()).has(part) || history.GetGapEndTimeUnixNanos() <= record.GetFirstWriteTimeUnixNanos():
		return true, nil
	}
	flag, err := c.getProgress(encodeFlagKey(upload, record.GetPosition()))
	return flag != nil && !partSet(flag.GetParts()).has(part), err
}

// listUnsealedParts returns false if one of them may still seal the output by itself.
func (c emptyPartCheck) listUnsealedParts() (parts []uint32, haveAllEnded bool) {
	for part := range c.run.upload.Run.GetPartCount() {
		if partSet(c.whole.Output.GetSealedParts()).has(part) {
			continue
		} else if !c.hasEnded(part) && !partSet(c.group.GetCompleteParts()).has(part) {
			return nil, false
		}
		parts = append(parts, part)
	}
	return parts, true
}

func (c emptyPartCheck) hasEnded(part uint32) bool {
	return partSet(c.run.attempt.GetSucceededParts()).has(part) || partSet(c.run.attempt.GetFailedParts()).has(part)
}

// areEmpty takes a result of listUnsealedParts.
func (c emptyPartCheck) areEmpty(parts []uint32) (bool, error) {
	for _, part := range parts {
		ended, err := c.getProgress(encodePartHistoryKey(c.run.upload, part))
		if err != nil || ended == nil && c.hasEnded(part) && c.whole.IsDirectory() {
			return false, err
		} else if isEmpty, err := c.isEmpty(part, ended.GetHistory()); !isEmpty {
			return false, err
		}
	}
	return true, nil
}

// hasAllParts reports whether each part has sealed whole or counts as empty, and the parts may form one version.
// The caller charges readCount last, so that each step can still publish.
func (t *Transaction) hasAllParts(run UploadRun, whole namespace.Entry) (_ bool, readCount int, _ error) {
	if t.PredatesFormat(6) {
		return t.hasAllFormat5Parts(run, whole)
	} else if partSet(whole.Output.GetFilledParts()).count() == run.upload.Run.GetPartCount() {
		return !whole.Output.GetNeedsEveryPart() || !whole.Output.GetHasOrdinaryPart(), 0, nil
	}
	check, err := t.newEmptyPartCheck(run, whole)
	unsealedParts, haveAllEnded := check.listUnsealedParts()
	if err != nil || !haveAllEnded || !check.acceptsEmptyParts() {
		return false, 0, err
	} else if err := t.CheckStep(); err != nil && len(unsealedParts) > 0 {
		return false, 0, err
	}
	areEmpty, err := check.areEmpty(unsealedParts)
	return areEmpty, len(unsealedParts), err
}

// needsEmptySeal returns that field of a [pb.StagedOutput].
func (r *Reader) needsEmptySeal(run UploadRun, whole namespace.Entry, history *pb.PartHistory) (bool, error) {
	if whole.Path == "" || whole.Output.GetFailure() != "" {
		return false, nil
	}
	check, err := r.newEmptyPartCheck(run, whole)
	if part := run.upload.Run.GetPart(); err != nil || !check.acceptsEmptyParts() {
		return false, err
	} else if !partSet(whole.Output.GetSealedParts()).has(part) && !run.HasSucceeded() {
		return check.isEmpty(part, history)
	} else if unsealedParts, _ := check.listUnsealedParts(); len(unsealedParts) > 0 { // the last of them may have been killed
		return check.areEmpty(unsealedParts)
	}
	return false, nil
}
