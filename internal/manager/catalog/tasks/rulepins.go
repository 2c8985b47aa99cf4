package tasks

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Rules' pins are a layer above a content's own policy and additions. Whatever edits those takes the layer off and puts it back,
// so nobody can trim what another has asked for. Each user pays for one replica at each site to which their rules pin a file.

const (
	// A file takes maxRulePinsPerFile pins. Up to maxReservedRulePins, it also takes each user's first minRulePinsPerUser.
	maxRulePinsPerFile, maxReservedRulePins, minRulePinsPerUser = 64, 256, 4
	// maxRuleExtents bounds the extents of one file that a change of its pins reads. The others are queued for reassessment.
	maxRuleExtents = 16
	// rowsPerPinChange is an estimate of the rows that such a change reads and writes, apart from extents.
	rowsPerPinChange = 4
	// matchStepsPerRow take as long as a row. A name that could take over maxRuleMatchSteps is not matched.
	matchStepsPerRow, maxRuleMatchSteps = 1 << 12, 1 << 26
)

// ruleApplier brings one rule's pins on some entries up to date. visitEntry only reads, and writePins writes.
type ruleApplier struct {
	*Transaction
	rule        Rule
	owner       *namespace.Access
	extents     *replication.ExtentReader
	depotCounts map[exnode.Site]int64

	lastParent         core.DirectoryID
	hasPinInLastParent bool

	pinned, unpinned []pinChange
	kept             []policyEdit // the files that have the pin already
	gaps             []*pb.RuleGap
}

// pinChange is a content with its new pins.
type pinChange struct {
	replication.Content
	before       replication.Content
	firstExtents []replication.Extent
}

// newRuleApplier returns an applier whose extents the caller must close.
func (t *Transaction) newRuleApplier(applied Rule) *ruleApplier {
	return &ruleApplier{
		Transaction: t, rule: applied, owner: t.NewAccess(applied.getOwner()), extents: t.NewExtentReader(),
		depotCounts: t.Depots().CountUndrainedBySite(),
	}
}

// getFinalPath returns the path that a staged entry will have. That of a staging directory is its parent's.
func getFinalPath(path string) string {
	staged, isStaged := exnode.ParseStagedPath(path)
	if !isStaged {
		return path
	}
	parentPath, _ := core.SplitPath(staged.Directory)
	return cmp.Or(staged.FinalPath, parentPath)
}

// selectsEntry reports whether the rule selects a file, or may select one in a directory, at or below its path.
func (a *ruleApplier) selectsEntry(entry namespace.Entry) bool {
	path := getFinalPath(entry.Path)
	isLater := a.rule.LastContentId != nil && uint64(entry.Content) > a.rule.GetLastContentId()
	if a.rule.GetHasEnded() || isLater || !exnode.IsWithin(path, a.rule.path) {
		return false
	}
	name := cmp.Or(strings.TrimPrefix(path[len(a.rule.path):], "/"), ".")
	stepCount := a.rule.filter.EstimateMatchSteps(name)
	if stepCount > maxRuleMatchSteps {
		a.addGap(pb.RuleGap_REASON_LIMIT, entry, fmt.Errorf("a path of %d bytes is too long for the rule's patterns", len(path)))
		return false
	}
	if a.Budget.ChargeWork(stepCount/matchStepsPerRow, 0); entry.IsDirectory() {
		return a.rule.filter.MayContainSelected(name)
	}
	return a.rule.filter.IsSelected(name, false)
}

// mayListParents reports whether the owner may list each directory from the rule's path down to an entry.
func (a *ruleApplier) mayListParents(entry namespace.Entry) bool {
	for parent := entry.Above; parent != nil && exnode.IsWithin(parent.Path, a.rule.path); parent = parent.Above {
		if !a.owner.HasPermission(parent, namespace.PermitRead|namespace.PermitSearch) {
			return false
		}
	}
	return true
}

// addGap reports only the names that the owner can list.
func (a *ruleApplier) addGap(reason pb.RuleGap_Reason, entry namespace.Entry, cause error) {
	if a.mayListParents(entry) && entry.ModePendingFrom == 0 {
		gap := &pb.RuleGap{Reason: reason, Entries: 1, Bytes: entry.Size, FirstPath: []byte(getFinalPath(entry.Path))}
		_, gap.Message = core.EncodeRejection(cause)
		a.gaps = mergeGap(a.gaps, gap, sumCounts)
	}
}

func sumCounts(a, b int64) int64 { return a + b }

func mergeGap(gaps []*pb.RuleGap, gap *pb.RuleGap, mergeCounts func(a, b int64) int64) []*pb.RuleGap {
	for _, known := range gaps {
		if known.GetReason() == gap.GetReason() {
			known.Entries, known.Bytes = mergeCounts(known.GetEntries(), gap.GetEntries()), mergeCounts(known.GetBytes(), gap.GetBytes())
			return gaps
		}
	}
	return append(gaps, gap)
}

// awaitsConfirmation reports whether the owner may pin entry once the modes of a restored catalog are confirmed.
func (a *ruleApplier) awaitsConfirmation(entry namespace.Entry) bool {
	if !a.AwaitsModeConfirmation || a.PredatesFormat(6) {
		return false
	}
	later := ruleApplier{rule: a.rule, owner: a.owner.WithConfirmedModes()}
	isReadable := later.mayListParents(entry) && later.owner.MayRead(entry)
	a.owner.GroupsErr = later.owner.GroupsErr
	return isReadable
}

func (a *ruleApplier) visitEntry(entry namespace.Entry) error {
	isMatch := a.selectsEntry(entry)
	isSelected := isMatch && a.mayListParents(entry)
	if isMatch && !isSelected && a.awaitsConfirmation(entry) { // this gap names no entry, and makes the rule retry
		gap := &pb.RuleGap{Reason: pb.RuleGap_REASON_PERMISSION, FirstPath: []byte(a.rule.path), Message: namespace.ErrUnconfirmedModes.Error()}
		a.gaps = mergeGap(a.gaps, gap, sumCounts)
	}
	if isSelected && !a.owner.MayRead(entry) {
		a.addGap(pb.RuleGap_REASON_PERMISSION, entry, a.owner.CheckRead(entry))
		isSelected = false
	}
	if !entry.IsFile() || a.owner.GroupsErr != nil {
		return a.owner.GroupsErr
	}
	if !isSelected && entry.Parent != a.lastParent {
		siblings, err := a.CountRulePins(a.rule.GetId(), entry.Parent)
		if err != nil {
			return err
		}
		a.lastParent, a.hasPinInLastParent = entry.Parent, siblings.Files > 0
	}
	if !isSelected && !a.hasPinInLastParent {
		return nil
	}
	file, err := namespace.RequireFile(a.extents, entry)
	if err != nil {
		return err
	}
	pinIndex := file.FindRulePin(a.rule.GetId())
	if pinIndex >= 0 && a.rule.LastContentId != nil && !a.rule.GetHasEnded() {
		isMatch, isSelected = true, a.owner.MayRead(entry)
	}
	isSelected = isSelected || isMatch && pinIndex >= 0 && a.awaitsConfirmation(entry)
	switch isExcluded := slices.Contains(file.Policy.ExcludedSites, a.rule.site); {
	case isSelected && isExcluded:
		a.addGap(pb.RuleGap_REASON_EXCLUDED, entry, fmt.Errorf("a trim has excluded site %s", a.rule.site))
	case isSelected && pinIndex >= 0:
		a.kept = append(a.kept, policyEdit{before: file.Content, after: file.Content})
		return nil
	case isSelected && len(file.RulePins) >= maxRulePinsPerFile && !a.hasReservedPin(file.RulePins):
		a.addGap(pb.RuleGap_REASON_LIMIT, entry, fmt.Errorf("%d other rules pin the file, which is the limit", len(file.RulePins)))
	case isSelected && a.depotCounts[a.rule.site] == 0:
		a.addGap(pb.RuleGap_REASON_SPACE, entry, fmt.Errorf("site %s %s", a.rule.site, a.Depots().ExplainUnusableSite(a.rule.site)))
	case isSelected:
		return a.planPinChange(file.Content, pinIndex)
	}
	if pinIndex < 0 {
		return nil
	}
	return a.planPinChange(file.Content, pinIndex)
}

// hasReservedPin reports whether the rule's owner may add to pins beyond maxRulePinsPerFile.
func (a *ruleApplier) hasReservedPin(pins []*pb.RulePin) bool {
	own := slices.DeleteFunc(slices.Clone(pins), func(pin *pb.RulePin) bool { return pin.GetUser() != a.rule.GetOwner() })
	return len(own) < minRulePinsPerUser && len(pins) < maxReservedRulePins && !a.PredatesFormat(6)
}

// planPinChange removes the pin at pinIndex, or adds one if that is negative.
func (a *ruleApplier) planPinChange(content replication.Content, pinIndex int) error {
	extents, _, err := core.Collect(a.extents.ScanSavedExtents(content, 0), maxRuleExtents)
	a.Budget.ChargeWork(rowsPerPinChange+len(extents), 0)
	if pinIndex >= 0 {
		site := exnode.Site(content.RulePins[pinIndex].GetSite())
		content.FormerRuleSites = append(exnode.SubtractSites(content.FormerRuleSites, []exnode.Site{site}), site)
		pins := slices.Delete(slices.Clone(content.RulePins), pinIndex, pinIndex+1)
		a.unpinned = append(a.unpinned, pinChange{content.WithRulePins(pins, a.depotCounts), content, extents})
		return err
	}
	pin := &pb.RulePin{RuleId: a.rule.GetId(), User: a.rule.GetOwner(), Site: string(a.rule.site)}
	pin.AddsReplica = !slices.Contains(content.Policy.PinnedSites, a.rule.site) && a.needsAddedReplica(content.Policy, extents) ||
		slices.ContainsFunc(content.RulePins, func(other *pb.RulePin) bool { return other.GetSite() == pin.GetSite() && other.GetAddsReplica() })
	pins := append(slices.Clone(content.RulePins), pin)
	a.pinned = append(a.pinned, pinChange{content.WithRulePins(pins, a.depotCounts), content, extents})
	return err
}

// needsAddedReplica reports whether a pin at the rule's site raises the target of policy. An existing file keeps all its replicas.
// In a new file, those that the upload has sent to the site are among the k, unless the pins would leave none for the writer's site.
func (a *ruleApplier) needsAddedReplica(policy exnode.Policy, extents []replication.Extent) bool {
	presentCount, hasUnpinnedReplica := 0, false
	for _, extent := range extents {
		var sites []exnode.Site
		for _, replica := range extent.Replicas {
			depot, _ := a.Depots().Get(replica.Depot)
			sites = append(sites, depot.Site)
			hasUnpinnedReplica = hasUnpinnedReplica || depot.Site != a.rule.site && !slices.Contains(policy.PinnedSites, depot.Site)
		}
		if slices.Contains(sites, a.rule.site) {
			presentCount++
		}
	}
	if isNew := a.Saving.Upload.ID != 0; !isNew {
		return presentCount < len(extents)
	}
	return presentCount == 0 || hasUnpinnedReplica && len(policy.PinnedSites)+1 >= policy.TargetReplicas
}

// checkPins returns why the owner's quota or the admission rule refuses the first count new pins, or nil.
func (a *ruleApplier) checkPins(count int) (pb.RuleGap_Reason, error) {
	var added accounting.Charges
	for _, change := range a.pinned[:count] {
		replication.ReplaceCharge(&added, &change.Content, change.GetCharge())
	}
	growth := added.Accounts[a.rule.GetOwner()]
	for _, upload := range a.UploadRows.Active {
		if upload.Owner == a.rule.GetOwner() && growth.DataBytes > 0 { // they would otherwise fail
			growth.DataBytes += upload.RemainingBytes
		}
	}
	if err := a.CheckQuota(a.rule.GetOwner(), growth); err != nil {
		return pb.RuleGap_REASON_QUOTA, err
	}
	return pb.RuleGap_REASON_SPACE, a.AdmitChange(a.Space, added.Space.Live)
}

// writePins writes the withdrawals, and as many of the new pins as fit. The others become a gap.
func (a *ruleApplier) writePins() error {
	if _, err := a.checkPins(len(a.pinned)); connect.CodeOf(err) == connect.CodeResourceExhausted {
		count := sort.Search(len(a.pinned), func(index int) bool {
			_, err := a.checkPins(index + 1)
			return err != nil
		})
		reason, cause := a.checkPins(count + 1)
		for _, refused := range a.pinned[count:] {
			a.addGap(reason, namespace.Entry{Path: refused.Path, Size: refused.Size}, cause)
		}
		a.pinned = a.pinned[:count]
	} else if err != nil {
		return err
	}
	for _, change := range slices.Concat(a.pinned, a.unpinned) {
		change.Version = a.Revision() // PolicyVersion stays, or the rule would fail another user's conditional write
		a.WriteContent(&change.Content)
		for _, extent := range change.firstExtents {
			a.UpdateUnsettled(&change.Content, extent)
		}
		if change.ExtentCount > maxRuleExtents {
			a.SetReassessOffset(core.ExtentID{Content: change.ID})
		}
	}
	return cmp.Or(a.PropagateChanges(), a.FlushCharges())
}
