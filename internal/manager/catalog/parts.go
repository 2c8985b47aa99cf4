package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Each of several parts stages an output in a directory of its own. Its seal merges that into the whole, in bounded
// steps. The whole's entry records which parts are sealed, and is published once the others have succeeded without the output.

// partSet is a bit set of part numbers.
type partSet []byte

func (s partSet) has(part uint32) bool { return int(part/8) < len(s) && s[part/8]&(1<<(part%8)) != 0 }

func (s partSet) with(part uint32) partSet {
	added := slices.Concat(s, make(partSet, max(0, int(part/8)+1-len(s))))
	added[part/8] |= 1 << (part % 8)
	return added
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
type comparisonRequest struct{ sealed Entry }

func (r comparisonRequest) Error() string {
	return fmt.Sprintf("%q must be compared with its source", r.sealed.Path)
}

// encodeSealedOutputKey is that of a tombstone for an output of which all parts were sealed. Without it, one part could
// stage the output again after its removal, and the others would count as empty.
func encodeSealedOutputKey(upload Upload, path string) key {
	return newKey(tableTombstone).withString("s").withUint64(upload.Run.GetStagingVersion()).withString(path)
}

func (r *reader) getStagedEntry(upload Upload, part int, outputPath string) (Entry, bool, error) {
	return r.GetEntry(exnode.FormatStagedPath(outputPath, upload.formatStagingName(part)))
}

// editOutputRecord changes the record of a staged output. Readers see no change.
func (t *transaction) editOutputRecord(entry *Entry, edit func(*pb.OutputRecord)) {
	stored, _, err := t.getChild(newRootEntry(entry.parent), entry.name, entry.IsDirectory())
	entry.output = proto.CloneOf(cmp.Or(stored.output, &pb.OutputRecord{}))
	edit(entry.output)
	stored.output, t.writeErr = entry.output, cmp.Or(t.writeErr, err)
	t.setEntryRow(stored)
}

func describeLateChange(part uint32, path string) string {
	return fmt.Sprintf("part %d of %q has changed after it was sealed", part, path)
}

// recordPartChange precedes a change to the upload's part of an output.
func (w *outputWriter) recordPartChange(path string) error {
	if !w.upload.hasParts() {
		return nil
	}
	whole, _, err := w.getStagedEntry(w.upload, wholeVersion, path)
	switch part := w.upload.Run.GetPart(); {
	case err != nil || whole.output.GetFailure() != "":
	case partSet(whole.output.GetSealedParts()).has(part):
		w.editOutputRecord(&whole, func(record *pb.OutputRecord) { record.Failure = describeLateChange(part, path) })
	case partSet(whole.output.GetSealingParts()).has(part):
		err = reject(connect.CodeFailedPrecondition, "part %d of %q is being sealed, and cannot change", part, path)
	}
	return err
}

func (r *reader) describeStagedOutput(run uploadRun, path string) (*pb.StagedOutput, error) {
	output := &pb.StagedOutput{Path: []byte(path), State: pb.OutputState_OUTPUT_STATE_STAGED, HasOwnEntry: true, UnsealedPartCount: 1}
	if !run.upload.hasParts() {
		return output, nil
	}
	part := run.upload.Run.GetPart()
	_, hasOwnEntry, ownErr := r.getStagedEntry(run.upload, int(part), path)
	whole, _, err := r.getStagedEntry(run.upload, wholeVersion, path)
	output.HasOwnEntry, output.SealedPath, output.Failure = hasOwnEntry, []byte(whole.Path), whole.output.GetFailure()
	output.UnsealedPartCount = run.countUnsealedParts(whole)
	switch {
	case output.GetFailure() != "":
		output.State = pb.OutputState_OUTPUT_STATE_FAILED
	case partSet(whole.output.GetSealedParts()).has(part) || run.hasSucceeded() && !hasOwnEntry:
		output.State = pb.OutputState_OUTPUT_STATE_SEALED
	case partSet(whole.output.GetSealingParts()).has(part):
		output.State = pb.OutputState_OUTPUT_STATE_SEALING
	}
	return output, cmp.Or(ownErr, err)
}

// countUnsealedParts does not count those that have succeeded.
func (r uploadRun) countUnsealedParts(whole Entry) (count uint32) {
	for part := range r.upload.Run.GetPartCount() {
		if !partSet(whole.output.GetSealedParts()).has(part) && !partSet(r.attempt.GetSucceededParts()).has(part) {
			count++
		}
	}
	return count
}

// sealPart is sealOutput for one of several parts. own is nil unless the part has staged the output.
func (w *outputWriter) sealPart(path string, own *Entry, seal *pb.Seal) (*pb.SealResult, error) {
	part := w.upload.Run.GetPart()
	_, wasSealed, tombstoneErr := w.getTombstone(encodeSealedOutputKey(w.upload, path))
	whole, hasWhole, err := w.getStagedEntry(w.upload, wholeVersion, path)
	switch err = cmp.Or(tombstoneErr, err); {
	case err != nil:
	case wasSealed && own != nil:
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_FAILED, Failure: describeLateChange(part, path)}, nil
	case wasSealed:
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_PUBLISHED}, nil
	case whole.output.GetFailure() != "" || partSet(whole.output.GetSealedParts()).has(part):
	case !hasWhole && own == nil:
		failure := fmt.Sprintf("no part has %q any longer", path) // another may have just closed the run
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_FAILED, Failure: failure}, w.checkSealedTotals(path, nil, seal)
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
	return w.publishIfSealed(w.run, whole)
}

// addPart merges own, which may be nil, into whole, which may be the zero value. It returns the new whole.
func (w *outputWriter) addPart(whole Entry, own *Entry, path string, seal *pb.Seal) (_ Entry, err error) {
	part := w.upload.Run.GetPart()
	if !partSet(whole.output.GetSealingParts()).has(part) {
		if err := w.checkSealedTotals(path, own, seal); err != nil {
			return whole, err
		}
	}
	switch {
	case own == nil:
	case whole.Path == "":
		whole, err = w.createWhole(*own, path)
	default:
		w.editOutputRecord(&whole, func(record *pb.OutputRecord) {
			record.SealingParts = partSet(record.GetSealingParts()).with(part)
			record.NeedsEveryPart = record.GetNeedsEveryPart() || seal.GetNeedsEveryPart()
		})
		mergeErr := w.mergeEntry(*own, whole, seal)
		if whole, _, err = w.GetEntry(whole.Path); err == nil {
			err = mergeErr
		}
	}
	if conflict, isConflict := errors.AsType[partConflict](err); isConflict {
		w.editOutputRecord(&whole, func(record *pb.OutputRecord) { record.Failure = conflict.Error() })
		return whole, nil
	} else if err != nil {
		return whole, err
	}
	w.editOutputRecord(&whole, func(record *pb.OutputRecord) {
		record.SealedParts = partSet(record.GetSealedParts()).with(part)
		record.HasOrdinaryPart = record.GetHasOrdinaryPart() || own == nil || !seal.GetNeedsEveryPart()
		record.NeedsEveryPart = record.GetNeedsEveryPart() || seal.GetNeedsEveryPart()
	})
	if own == nil {
		return whole, nil
	}
	return whole, w.deleteEmptyStagingDirectory(*own.above)
}

func (w *outputWriter) createWhole(own Entry, path string) (Entry, error) {
	w.saving.isStaged = true
	destination, err := w.findTarget(exnode.FormatStagedPath(path, w.upload.formatStagingName(wholeVersion)))
	if err != nil {
		return Entry{}, err
	}
	return w.relinkEntry(own, w.createParents(destination, 0), own.name)
}

// mergeEntry deletes source once sealed has all of it.
func (w *outputWriter) mergeEntry(source, sealed Entry, seal *pb.Seal) error {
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
		w.updateEntry(sealed, sealed.withMode(mode))
	}
	if source.IsDirectory() {
		if err := w.mergeChildren(source, sealed, seal); err != nil {
			return err
		}
	}
	return w.deleteEntry(source)
}

func (w *outputWriter) mergeChildren(source, sealed Entry, seal *pb.Seal) error {
	for child, err := range w.scanChildren(source, "") {
		if err != nil {
			return err
		}
		counterpart, found, err := w.getChild(sealed, child.name, child.IsDirectory())
		if err = cmp.Or(err, w.checkStep()); err != nil {
			return err
		} else if found {
			err = w.mergeEntry(child, counterpart, seal)
		} else {
			_, err = w.relinkEntry(child, sealed, child.name)
		}
		if w.stepEntryCount++; err != nil { // counted afterwards, so that each step reaches the bottom of a deep tree
			return err
		}
	}
	return nil
}

// compareEntries compares the types and bytes of two entries, without their descendants.
// Digests prove nothing about files whose extents have different boundaries.
func (t *transaction) compareEntries(a, b Entry) (isSame, isKnown bool, _ error) {
	if a.Attributes.GetType() != b.Attributes.GetType() || a.Size != b.Size ||
		!bytes.Equal(a.Attributes.GetLinkTarget(), b.Attributes.GetLinkTarget()) {
		return false, true, nil
	} else if a.Size == 0 {
		return true, true, nil
	}
	extents, hasMore, err := Collect(t.ScanExtents(a.Content, 0), maxComparedExtents)
	others, _, otherErr := Collect(t.ScanExtents(b.Content, 0), len(extents))
	t.stepEntryCount += len(extents) / extentsPerStepEntry
	for index, other := range others {
		if extent := extents[index]; !extent.hasSameBytes(other) {
			return false, extent.Length == other.Length, cmp.Or(err, otherErr)
		}
	}
	return !hasMore, !hasMore, cmp.Or(err, otherErr)
}

// publishIfSealed publishes whole if each part has sealed it, or has succeeded without it.
func (t *transaction) publishIfSealed(run uploadRun, whole Entry) (*pb.SealResult, error) {
	if failure := whole.output.GetFailure(); failure != "" {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_FAILED, Failure: failure}, nil
	} else if run.countUnsealedParts(whole) > 0 {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_SEALED}, nil
	}
	path := joinPath(whole.above.above.Path, whole.name)
	lackingCount := run.upload.Run.GetPartCount() - partSet(whole.output.GetSealedParts()).count()
	if whole.output.GetNeedsEveryPart() && (lackingCount > 0 || whole.output.GetHasOrdinaryPart()) {
		return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_SEALED}, nil
	} else if lackingCount >= extentsPerStepEntry {
		if err := t.checkStep(); err != nil {
			return nil, err
		}
		defer func() { t.stepEntryCount += int(lackingCount) }()
	}
	for part := range run.upload.Run.GetPartCount() {
		if partSet(whole.output.GetSealedParts()).has(part) {
			continue
		}
		partPath := run.upload.formatStagingName(int(part)) + "/" + whole.name
		if _, isStaged, err := t.getDescendant(*whole.above.above, partPath); isStaged || err != nil {
			return &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_SEALED}, err
		}
	}
	result, err := t.publishOutput(whole, path, Revision(run.attempt.GetRevision()))
	if err == nil {
		t.setTombstone(encodeSealedOutputKey(run.upload, path), &pb.TombstoneRecord{})
	}
	return result, err
}
