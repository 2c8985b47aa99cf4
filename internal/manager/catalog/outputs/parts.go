package outputs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Each of several parts stages an output in a directory of its own. Its seal merges that into the whole, in bounded
// steps. The whole's entry records which parts are sealed, and is published once the others count as empty.

// partSet is a bit set of part numbers.
type partSet []byte

func (s partSet) has(part uint32) bool { return int(part/8) < len(s) && s[part/8]&(1<<(part%8)) != 0 }

func (s partSet) with(part uint32) partSet {
	added := slices.Concat(s, make(partSet, max(0, int(part/8)+1-len(s))))
	added[part/8] |= 1 << (part % 8)
	return added
}

func (s partSet) without(part uint32) partSet {
	remaining := slices.Clone(s)
	if s.has(part) {
		remaining[part/8] &^= 1 << (part % 8)
	}
	return remaining
}

func (s partSet) hasAll(other partSet) bool {
	for index, element := range other {
		if element != 0 && (index >= len(s) || element&^s[index] != 0) {
			return false
		}
	}
	return true
}

func (s partSet) count() (count uint32) {
	for _, element := range s {
		count += uint32(bits.OnesCount8(element))
	}
	return count
}

// partConflict is the reason for which an output fails.
type partConflict struct{ error }

// comparisonRequest interrupts a merge at a file that only the client can compare.
type comparisonRequest struct{ sealed namespace.Entry }

func (r comparisonRequest) Error() string {
	return fmt.Sprintf("%q must be compared with its source", r.sealed.Path)
}

// encodeSealedOutputKey is that of a tombstone for an output of which all parts were sealed. Without it, one part could
// stage the output again after its removal, and the others would count as empty.
func encodeSealedOutputKey(upload pending.Upload, path string) core.Key {
	return core.NewKey(core.TableTombstone).WithString("s").WithUint64(upload.Run.GetStagingVersion()).WithString(path)
}

func (r *Reader) getStagedEntry(upload pending.Upload, part int, outputPath string) (namespace.Entry, bool, error) {
	return r.GetEntry(exnode.FormatStagedPath(outputPath, upload.FormatStagingName(part)))
}

func describeLateChange(part uint32, path string) string {
	return fmt.Sprintf("part %d of %q has changed after it was sealed", part, path)
}

// RecordPartChange precedes a change to the upload's part of an output.
func (w *OutputWriter) RecordPartChange(path string) error {
	if !w.upload.HasParts() {
		return nil
	}
	whole, _, err := w.getStagedEntry(w.upload, pending.WholeVersion, path)
	if err == nil {
		err = w.recordFirstStaging(path)
	}
	switch part := w.upload.Run.GetPart(); {
	case err != nil || whole.Output.GetFailure() != "":
	case partSet(whole.Output.GetSealedParts()).has(part):
		w.EditOutputRecord(&whole, func(record *pb.OutputRecord) { record.Failure = describeLateChange(part, path) })
	case partSet(whole.Output.GetSealingParts()).has(part):
		err = core.Reject(connect.CodeFailedPrecondition, "part %d of %q is being sealed, and cannot change", part, path)
	}
	return err
}

func (r *Reader) describeStagedOutput(run UploadRun, path string, history *pb.PartHistory) (*pb.StagedOutput, error) {
	output := &pb.StagedOutput{Path: []byte(path), State: pb.OutputState_OUTPUT_STATE_STAGED, HasOwnEntry: true, UnsealedPartCount: 1}
	if !run.upload.HasParts() {
		return output, nil
	}
	part := run.upload.Run.GetPart()
	_, hasOwnEntry, ownErr := r.getStagedEntry(run.upload, int(part), path)
	whole, _, err := r.getStagedEntry(run.upload, pending.WholeVersion, path)
	output.HasOwnEntry, output.SealedPath, output.Failure = hasOwnEntry, []byte(whole.Path), whole.Output.GetFailure()
	if output.UnsealedPartCount = run.countUnsealedParts(whole); err == nil {
		output.NeedsEmptySeal, err = r.needsEmptySeal(run, whole, history)
	}
	switch {
	case output.GetFailure() != "":
		output.State = pb.OutputState_OUTPUT_STATE_FAILED
	case partSet(whole.Output.GetSealedParts()).has(part) || run.HasSucceeded() && !hasOwnEntry:
		output.State = pb.OutputState_OUTPUT_STATE_SEALED
	case partSet(whole.Output.GetSealingParts()).has(part):
		output.State = pb.OutputState_OUTPUT_STATE_SEALING
	}
	return output, cmp.Or(ownErr, err)
}

// countUnsealedParts does not count those that have succeeded.
func (r UploadRun) countUnsealedParts(whole namespace.Entry) (count uint32) {
	for part := range r.upload.Run.GetPartCount() {
		if !partSet(whole.Output.GetSealedParts()).has(part) && !partSet(r.attempt.GetSucceededParts()).has(part) {
			count++
		}
	}
	return count
}

// sealPart is SealOutput for one of several parts. own is nil unless the part has staged the output.
func (w *OutputWriter) sealPart(path string, own *namespace.Entry, seal *pb.Seal) (*pb.SealResult, error) {
	part := w.upload.Run.GetPart()
	_, wasSealed, tombstoneErr := w.GetTombstone(encodeSealedOutputKey(w.upload, path))
	whole, hasWhole, err := w.getStagedEntry(w.upload, pending.WholeVersion, path)
	switch err = cmp.Or(tombstoneErr, err); {
	case err != nil:
	case wasSealed && own != nil:
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_FAILED, Failure: describeLateChange(part, path)}, nil
	case wasSealed:
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_PUBLISHED}, nil
	case whole.Output.GetFailure() != "" || partSet(whole.Output.GetSealedParts()).has(part):
	case !hasWhole && own == nil:
		failure := fmt.Sprintf("no part has %q any longer", path) // another may have just closed the run
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_FAILED, Failure: failure}, w.checkSealedTotals(path, nil, seal)
	case w.Run.HasSucceeded() && !w.PredatesFormat(6): // its history decides whether it is empty
	default:
		whole, err = w.addPart(whole, own, path, seal)
	}
	if request, isRequest := errors.AsType[comparisonRequest](err); isRequest {
		return &pb.SealResult{
			State: pb.OutputState_OUTPUT_STATE_SEALING, ComparedPath: []byte(request.sealed.Path), ComparedContentId: uint64(request.sealed.Content),
		}, nil
	} else if err != nil {
		return nil, err
	}
	return w.publishIfSealed(w.Run, whole)
}

// addPart merges own, which may be nil, into whole, which may be the zero value. It returns the new whole.
func (w *OutputWriter) addPart(whole namespace.Entry, own *namespace.Entry, path string, seal *pb.Seal) (_ namespace.Entry, err error) {
	part := w.upload.Run.GetPart()
	if !partSet(whole.Output.GetSealingParts()).has(part) {
		if err := w.checkSealedTotals(path, own, seal); err != nil {
			return whole, err
		}
	}
	if err := validatePosition(seal.GetPosition()); err != nil && !w.PredatesFormat(6) {
		return whole, err
	}
	switch {
	case own == nil:
	case whole.Path == "":
		whole, err = w.createWhole(*own, path)
	default:
		w.EditOutputRecord(&whole, func(record *pb.OutputRecord) {
			record.SealingParts = partSet(record.GetSealingParts()).with(part)
			record.NeedsEveryPart = record.GetNeedsEveryPart() || seal.GetNeedsEveryPart()
		})
		mergeErr := w.mergeEntry(*own, whole, seal)
		if whole, _, err = w.GetEntry(whole.Path); err == nil {
			err = mergeErr
		}
	}
	if conflict, isConflict := errors.AsType[partConflict](err); isConflict {
		w.EditOutputRecord(&whole, func(record *pb.OutputRecord) { record.Failure = conflict.Error() })
		return whole, nil
	} else if err != nil {
		return whole, err
	}
	sealedParts := partSet(whole.Output.GetSealedParts())
	if w.PredatesFormat(6) {
		sealedParts, err = w.addFailedParts(whole, path, seal.GetPosition())
	} else if own != nil {
		err = w.recordFilledPart(&whole, path, seal)
	}
	if err != nil {
		return whole, err
	}
	w.EditOutputRecord(&whole, func(record *pb.OutputRecord) {
		hasEmptyPart := own == nil || !bytes.Equal(sealedParts, record.GetSealedParts())
		record.SealedParts = sealedParts.with(part)
		record.HasOrdinaryPart = record.GetHasOrdinaryPart() || hasEmptyPart || !seal.GetNeedsEveryPart()
		record.NeedsEveryPart = record.GetNeedsEveryPart() || seal.GetNeedsEveryPart()
	})
	if own == nil {
		return whole, nil
	}
	return whole, w.DeleteEmptyStagingDirectory(*own.Above)
}

func (w *OutputWriter) createWhole(own namespace.Entry, path string) (namespace.Entry, error) {
	w.Saving.IsStaged = true
	destination, err := w.FindTarget(exnode.FormatStagedPath(path, w.upload.FormatStagingName(pending.WholeVersion)))
	if err != nil {
		return namespace.Entry{}, err
	}
	return w.RelinkEntry(own, w.CreateParents(destination, 0), own.Name)
}

// mergeEntry deletes source once sealed has all of it.
func (w *OutputWriter) mergeEntry(source, sealed namespace.Entry, seal *pb.Seal) error {
	isSame, isKnown, err := w.compareEntries(source, sealed)
	if !isKnown && err == nil {
		if seal.GetComparedContentId() != uint64(sealed.Content) {
			return comparisonRequest{sealed}
		}
		isSame = seal.GetIsIdentical()
	}
	if err != nil {
		return err
	} else if !isSame {
		staged, _ := exnode.ParseStagedPath(sealed.Path)
		return partConflict{fmt.Errorf("%q differs between part %d and another part", staged.FinalPath, w.upload.Run.GetPart())}
	}
	if mode := sealed.Attributes.GetMode() &^ (0o077 &^ source.Attributes.GetMode()); mode != sealed.Attributes.GetMode() {
		w.UpdateEntry(sealed, sealed.WithMode(mode))
	}
	if source.IsDirectory() {
		if err := w.mergeChildren(source, sealed, seal); err != nil {
			return err
		}
	}
	return w.DeleteEntry(source)
}

func (w *OutputWriter) mergeChildren(source, sealed namespace.Entry, seal *pb.Seal) error {
	for child, err := range w.ScanChildren(source, "") {
		if err != nil {
			return err
		}
		counterpart, found, err := w.GetChild(sealed, child.Name, child.IsDirectory())
		if err = cmp.Or(err, w.CheckStep()); err != nil {
			return err
		} else if found {
			err = w.mergeEntry(child, counterpart, seal)
		} else {
			_, err = w.RelinkEntry(child, sealed, child.Name)
		}
		if w.StepEntryCount++; err != nil { // counted afterwards, so that each step reaches the bottom of a deep tree
			return err
		}
	}
	return nil
}

// compareEntries compares the types and bytes of two entries, without their descendants.
// Digests prove nothing about files whose extents have different boundaries.
func (t *Transaction) compareEntries(a, b namespace.Entry) (isSame, isKnown bool, _ error) {
	if a.Attributes.GetType() != b.Attributes.GetType() || a.Size != b.Size ||
		!bytes.Equal(a.Attributes.GetLinkTarget(), b.Attributes.GetLinkTarget()) {
		return false, true, nil
	} else if a.Size == 0 {
		return true, true, nil
	}
	extents, hasMore, err := core.Collect(t.ScanExtents(a.Content, 0), maxComparedExtents)
	others, _, otherErr := core.Collect(t.ScanExtents(b.Content, 0), len(extents))
	t.StepEntryCount += len(extents) / extentsPerStepEntry
	for index, other := range others {
		if extent := extents[index]; !extent.HasSameBytes(other) {
			return false, extent.Length == other.Length, cmp.Or(err, otherErr)
		}
	}
	return !hasMore, !hasMore, cmp.Or(err, otherErr)
}

// publishIfSealed publishes whole if each part has sealed it, or counts as empty.
func (t *Transaction) publishIfSealed(run UploadRun, whole namespace.Entry) (*pb.SealResult, error) {
	if failure := whole.Output.GetFailure(); failure != "" {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_FAILED, Failure: failure}, nil
	}
	isReady, readCount, err := t.hasAllParts(run, whole)
	defer func() { t.StepEntryCount += readCount }()
	if !isReady {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_SEALED}, err
	}
	path, filledParts := core.JoinPath(whole.Above.Above.Path, whole.Name), partSet(whole.Output.GetFilledParts())
	result, err := t.publishOutput(whole, path, proposal{
		declaration: whole.Output.GetDeclaration(), stagedSince: core.Revision(run.attempt.GetRevision()),
		filledParts: filledParts, hasEmptyPart: filledParts.count() < run.upload.Run.GetPartCount(),
	})
	switch state := result.GetState(); {
	case err != nil || state == pb.OutputState_OUTPUT_STATE_SEALED:
	case state == pb.OutputState_OUTPUT_STATE_FAILED:
		t.EditOutputRecord(&whole, func(record *pb.OutputRecord) { record.Failure = result.GetFailure() })
	default:
		t.SetTombstone(encodeSealedOutputKey(run.upload, path), &pb.TombstoneRecord{})
	}
	return result, err
}
