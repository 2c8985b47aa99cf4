package outputs

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file is the publication check: a version may lack an entry of its predecessor only on a declaration that it is whole.

// proposal is what the clients have stated about a complete output.
type proposal struct {
	declaration pb.WholeDeclaration
	// stagedSince is a revision before which nothing of it was staged.
	stagedSince         core.Revision
	coveredLinkRevision core.Revision // as in [pb.Seal]
	// filledParts has the parts that are not empty. It is nil for an output without parts.
	filledParts  partSet
	hasEmptyPart bool
}

// checkReplacement returns the result of a seal if staged must not replace its predecessor, or else whether that must be kept.
// It continues where an earlier command has returned ErrStepFull.
func (t *Transaction) checkReplacement(staged *namespace.Entry, replaced namespace.Entry, p proposal) (refusal *pb.SealResult, mustKeep bool, _ error) {
	search, err := t.searchUndeclaredDrop(staged, replaced, p)
	if err != nil {
		return nil, false, err
	}
	isSubset, err := t.compareVersions(*staged, replaced, p)
	refusal = &pb.SealResult{State: pb.OutputState_OUTPUT_STATE_FAILED}
	switch hasDrop := len(search.GetDroppedPath()) > 0; {
	case err != nil:
		return nil, false, err
	case isSubset:
		refusal.State = pb.OutputState_OUTPUT_STATE_SUBSET
	case len(search.GetOutputPath()) > 0:
		refusal.Failure = fmt.Sprintf("%q holds published outputs, such as %q, so it is a run and no earlier version; "+
			"to save into it, end the destination with a slash", replaced.Path, search.GetOutputPath())
	case hasDrop && p.hasEmptyPart:
		t.EditOutputRecord(staged, func(record *pb.OutputRecord) { record.NeedsEveryPart = true })
		refusal.State = pb.OutputState_OUTPUT_STATE_SEALED
	case hasDrop && replaced.Output.GetIsPublished():
		refusal.Failure = fmt.Sprintf("the new version lacks %q, so the published one stays; "+
			"if the new one is whole, save it with put --atomic, or remove the published one first", search.GetDroppedPath())
	default:
		return nil, hasDrop, nil
	}
	return refusal, false, nil
}

// searchUndeclaredDrop returns nil if no search is needed.
func (t *Transaction) searchUndeclaredDrop(staged *namespace.Entry, replaced namespace.Entry, p proposal) (*pb.DropSearch, error) {
	if t.PredatesFormat(6) || !replaced.IsDirectory() {
		return nil, nil
	} else if mayDrop, err := t.mayDropEntries(replaced, p); mayDrop || err != nil {
		return nil, err
	}
	stagedVersion, stagedErr := t.GetTreeVersion(*staged)
	replacedVersion, err := t.GetTreeVersion(replaced)
	if err := cmp.Or(stagedErr, err); err != nil {
		return nil, err
	}
	isCurrent := max(stagedVersion, replacedVersion, replaced.LinkRevision) <= core.Revision(staged.Output.GetComparedRevision())
	search := &pb.DropSearch{}
	if isCurrent {
		proto.Merge(search, staged.Output.GetDropSearch())
	}
	if search.GetIsDone() {
		return search, nil
	}
	seeksOutputs := p.declaration == pb.WholeDeclaration_WHOLE_DECLARATION_ATOMIC
	err = t.continueDropSearch(search, *staged, replaced, seeksOutputs)
	search.IsDone = err == nil
	t.EditOutputRecord(staged, func(record *pb.OutputRecord) {
		if record.DropSearch, record.ComparedRevision = search, uint64(t.Revision()); !isCurrent {
			record.NextComparedKey, record.HasDifference = nil, false
		}
	})
	return search, err
}

// mayDropEntries reports whether the directory replaced may be replaced whatever its entries.
func (t *Transaction) mayDropEntries(replaced namespace.Entry, p proposal) (bool, error) {
	switch hadParts := partSet(replaced.Output.GetFilledParts()); {
	case !replaced.Output.GetIsPublished():
		return false, nil
	case p.coveredLinkRevision == replaced.LinkRevision:
		return true, nil
	case p.hasEmptyPart && (len(hadParts) == 0 || !p.filledParts.hasAll(hadParts)): // a declaration covers only its own part
		return false, nil
	case p.declaration != pb.WholeDeclaration_WHOLE_DECLARATION_NEXT:
		return p.declaration > pb.WholeDeclaration_WHOLE_DECLARATION_NEXT, nil
	case replaced.Output.GetPublishedRevision() < t.Saving.Upload.Run.GetAttemptRevision(): // a restarted job writes it again
		return true, nil
	}
	directory, err := t.ReadDirectory(replaced.Directory)
	return err == nil && t.hasNeverHeldOnlyCopy(replaced, directory), err
}

// continueDropSearch ends at the first entry that staged lacks, or if seeksOutputs, at the first published output.
func (t *Transaction) continueDropSearch(search *pb.DropSearch, staged, replaced namespace.Entry, seeksOutputs bool) error {
	prefixLength := len(replaced.SortKey())
	for entry, err := range t.ScanDescendants(replaced, namespace.Walk{Start: replaced.SortKey() + string(search.GetNextKey())}) {
		if err != nil {
			return err
		} else if err := t.ChargeStep(1); err != nil {
			search.NextKey = []byte(entry.SortKey()[prefixLength:])
			return err
		} else if seeksOutputs && entry.Output.GetIsPublished() {
			search.OutputPath = []byte(entry.Path)
			return nil
		} else if len(search.GetDroppedPath()) > 0 {
			continue
		}
		if _, found, err := t.GetDescendant(staged, entry.Path[prefixLength:]); err != nil {
			return err
		} else if !found {
			if search.DroppedPath = []byte(entry.Path); !seeksOutputs {
				return nil
			}
		}
	}
	return nil
}
