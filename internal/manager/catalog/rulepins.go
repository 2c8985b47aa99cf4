package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Rules' pins are a layer above a content's own policy and additions. Whatever edits those takes the layer off and puts it back,
// so nobody can trim what another has asked for. Each user pays for one replica at each site to which their rules pin a file.

const (
	maxRulePinsPerFile = 64
	// maxRuleExtents bounds the extents of one file that a change of its pins reads. The others are queued for reassessment.
	maxRuleExtents = 16
	// rowsPerPinChange is an estimate of the rows that such a change reads and writes, apart from extents.
	rowsPerPinChange = 4
	// matchStepsPerRow take as long as a row. A name that could take over maxRuleMatchSteps is not matched.
	matchStepsPerRow, maxRuleMatchSteps = 1 << 12, 1 << 26
)

// withoutRulePins returns the content with its own policy.
func (c Content) withoutRulePins() Content {
	c.Policy, c.rulePins = c.Policy.WithoutRules(), nil
	return c
}

// withRulePins returns the content with pins in place of its own. depotCounts, by site, limits the added replicas.
func (c Content) withRulePins(pins []*pb.RulePin, depotCounts map[exnode.Site]int64) Content {
	own := c.Policy.WithoutRules()
	var addedSites, replicaSites []exnode.Site
	for _, pin := range pins {
		site := exnode.Site(pin.GetSite())
		if slices.Contains(own.ExcludedSites, site) {
			continue
		}
		if !slices.Contains(own.PinnedSites, site) && !slices.Contains(addedSites, site) {
			addedSites = append(addedSites, site)
		}
		if pin.GetAddsReplica() && !slices.Contains(replicaSites, site) {
			replicaSites = append(replicaSites, site)
		}
	}
	siteCount := len(depotCounts)
	for _, site := range own.ExcludedSites {
		siteCount -= int(min(1, depotCounts[site]))
	}
	c.Policy, c.rulePins = own, pins
	c.Policy.PinnedSites, c.Policy.RuleSites = slices.Concat(own.PinnedSites, addedSites), addedSites
	c.Policy.TargetReplicas = max(own.TargetReplicas, min(own.TargetReplicas+len(replicaSites), siteCount), len(c.Policy.PinnedSites))
	c.Policy.RuleReplicas = c.Policy.TargetReplicas - own.TargetReplicas
	return c
}

// restoreRulePins puts the pins of original back on edited.
func (r *reader) restoreRulePins(edited, original Content) Content {
	if len(original.rulePins) == 0 {
		return edited
	}
	return edited.withRulePins(original.rulePins, r.depots.CountUndrainedBySite())
}

func (c Content) findRulePin(ruleID uint64) int {
	return slices.IndexFunc(c.rulePins, func(pin *pb.RulePin) bool { return pin.GetRuleId() == ruleID })
}

// ruleApplier brings one rule's pins on some entries up to date. visitEntry only reads, and writePins writes.
type ruleApplier struct {
	*transaction
	rule        rule
	owner       *Access
	extents     *ExtentReader
	depotCounts map[exnode.Site]int64

	lastParent         DirectoryID
	hasPinInLastParent bool

	pinned, unpinned []pinChange
	kept             []policyEdit // the files that have the pin already
	gaps             []*pb.RuleGap
}

// pinChange is a content with its new pins.
type pinChange struct {
	Content
	before       Content
	firstExtents []Extent
}

// newRuleApplier returns an applier whose extents the caller must close.
func (t *transaction) newRuleApplier(applied rule) *ruleApplier {
	return &ruleApplier{
		transaction: t, rule: applied, owner: t.NewAccess(applied.getOwner()), extents: t.NewExtentReader(),
		depotCounts: t.depots.CountUndrainedBySite(),
	}
}

// getFinalPath returns the path that a staged entry will have. That of a staging directory is its parent's.
func getFinalPath(path string) string {
	staged, isStaged := exnode.ParseStagedPath(path)
	if !isStaged {
		return path
	}
	parentPath, _ := splitPath(staged.Directory)
	return cmp.Or(staged.FinalPath, parentPath)
}

// selectsEntry reports whether the rule selects a file, or may select one in a directory, at or below its path.
func (a *ruleApplier) selectsEntry(entry Entry) bool {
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
	if a.budget.chargeWork(stepCount/matchStepsPerRow, 0); entry.IsDirectory() {
		return a.rule.filter.MayContainSelected(name)
	}
	return a.rule.filter.IsSelected(name, false)
}

// mayListParents reports whether the owner may list each directory from the rule's path down to an entry.
func (a *ruleApplier) mayListParents(entry Entry) bool {
	for parent := entry.above; parent != nil && exnode.IsWithin(parent.Path, a.rule.path); parent = parent.above {
		if !a.owner.hasPermission(parent, permitRead|permitSearch) {
			return false
		}
	}
	return true
}

// addGap reports only the names that the owner can list.
func (a *ruleApplier) addGap(reason pb.RuleGap_Reason, entry Entry, cause error) {
	if a.mayListParents(entry) && entry.modePendingFrom == 0 {
		gap := &pb.RuleGap{Reason: reason, Entries: 1, Bytes: entry.Size, FirstPath: []byte(getFinalPath(entry.Path))}
		_, gap.Message = encodeRejection(cause)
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

func (a *ruleApplier) visitEntry(entry Entry) error {
	isSelected := a.selectsEntry(entry) && a.mayListParents(entry)
	if isSelected && !a.owner.MayRead(entry) {
		a.addGap(pb.RuleGap_REASON_PERMISSION, entry, a.owner.CheckRead(entry))
		isSelected = false
	}
	if !entry.IsFile() || a.owner.groupsErr != nil {
		return a.owner.groupsErr
	}
	if !isSelected && entry.parent != a.lastParent {
		siblings, err := a.countRulePins(a.rule.GetId(), entry.parent)
		if err != nil {
			return err
		}
		a.lastParent, a.hasPinInLastParent = entry.parent, siblings.Files > 0
	}
	if !isSelected && !a.hasPinInLastParent {
		return nil
	}
	file, err := a.extents.RequireFile(entry)
	if err != nil {
		return err
	}
	pinIndex := file.findRulePin(a.rule.GetId())
	if pinIndex >= 0 && a.rule.LastContentId != nil && !a.rule.GetHasEnded() {
		isSelected = a.owner.MayRead(entry)
	}
	switch isExcluded := slices.Contains(file.Policy.ExcludedSites, a.rule.site); {
	case isSelected && isExcluded:
		a.addGap(pb.RuleGap_REASON_EXCLUDED, entry, fmt.Errorf("a trim has excluded site %s", a.rule.site))
	case isSelected && pinIndex >= 0:
		a.kept = append(a.kept, policyEdit{before: file.Content, after: file.Content})
		return nil
	case isSelected && len(file.rulePins) >= maxRulePinsPerFile:
		a.addGap(pb.RuleGap_REASON_LIMIT, entry, fmt.Errorf("%d other rules pin the file, which is the limit", len(file.rulePins)))
	case isSelected && a.depotCounts[a.rule.site] == 0:
		a.addGap(pb.RuleGap_REASON_SPACE, entry, fmt.Errorf("site %s %s", a.rule.site, a.depots.explainUnusableSite(a.rule.site)))
	case isSelected:
		return a.planPinChange(file.Content, pinIndex)
	}
	if pinIndex < 0 {
		return nil
	}
	return a.planPinChange(file.Content, pinIndex)
}

// planPinChange removes the pin at pinIndex, or adds one if that is negative.
func (a *ruleApplier) planPinChange(content Content, pinIndex int) error {
	extents, _, err := Collect(a.extents.ScanSavedExtents(content, 0), maxRuleExtents)
	a.budget.chargeWork(rowsPerPinChange+len(extents), 0)
	if pinIndex >= 0 {
		site := exnode.Site(content.rulePins[pinIndex].GetSite())
		content.FormerRuleSites = append(exnode.SubtractSites(content.FormerRuleSites, []exnode.Site{site}), site)
		pins := slices.Delete(slices.Clone(content.rulePins), pinIndex, pinIndex+1)
		a.unpinned = append(a.unpinned, pinChange{content.withRulePins(pins, a.depotCounts), content, extents})
		return err
	}
	pin := &pb.RulePin{RuleId: a.rule.GetId(), User: a.rule.GetOwner(), Site: string(a.rule.site)}
	pin.AddsReplica = !slices.Contains(content.Policy.PinnedSites, a.rule.site) && a.needsAddedReplica(content.Policy, extents) ||
		slices.ContainsFunc(content.rulePins, func(other *pb.RulePin) bool { return other.GetSite() == pin.GetSite() && other.GetAddsReplica() })
	pins := append(slices.Clone(content.rulePins), pin)
	a.pinned = append(a.pinned, pinChange{content.withRulePins(pins, a.depotCounts), content, extents})
	return err
}

// needsAddedReplica reports whether a pin at the rule's site raises the target of policy. An existing file keeps all its replicas.
// In a new file, those that the upload has sent to the site are among the k, unless the pins would leave none for the writer's site.
func (a *ruleApplier) needsAddedReplica(policy exnode.Policy, extents []Extent) bool {
	presentCount, hasUnpinnedReplica := 0, false
	for _, extent := range extents {
		var sites []exnode.Site
		for _, replica := range extent.Replicas {
			depot, _ := a.depots.Get(replica.Depot)
			sites = append(sites, depot.Site)
			hasUnpinnedReplica = hasUnpinnedReplica || depot.Site != a.rule.site && !slices.Contains(policy.PinnedSites, depot.Site)
		}
		if slices.Contains(sites, a.rule.site) {
			presentCount++
		}
	}
	if isNew := a.saving.upload.ID != 0; !isNew {
		return presentCount < len(extents)
	}
	return presentCount == 0 || hasUnpinnedReplica && len(policy.PinnedSites)+1 >= policy.TargetReplicas
}

// checkPins returns why the owner's quota or the admission rule refuses the first count new pins, or nil.
func (a *ruleApplier) checkPins(count int) (pb.RuleGap_Reason, error) {
	var added charges
	for _, change := range a.pinned[:count] {
		added.replaceCharge(&change.Content, change.getCharge())
	}
	growth := added.accounts[a.rule.GetOwner()]
	for _, upload := range a.uploadRows.active {
		if upload.Owner == a.rule.GetOwner() && growth.dataBytes > 0 { // they would otherwise fail
			growth.dataBytes += upload.RemainingBytes
		}
	}
	if err := a.checkQuota(a.rule.GetOwner(), growth); err != nil {
		return pb.RuleGap_REASON_QUOTA, err
	}
	return pb.RuleGap_REASON_SPACE, a.admitChange(a.space, added.space.live)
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
			a.addGap(reason, Entry{Path: refused.Path, Size: refused.Size}, cause)
		}
		a.pinned = a.pinned[:count]
	} else if err != nil {
		return err
	}
	for _, change := range slices.Concat(a.pinned, a.unpinned) {
		change.Version = a.revision // PolicyVersion stays, or the rule would fail another user's conditional write
		a.writeContent(&change.Content)
		for _, extent := range change.firstExtents {
			a.updateUnsettled(&change.Content, extent)
		}
		if change.ExtentCount > maxRuleExtents {
			a.setReassessOffset(ExtentID{Content: change.ID})
		}
	}
	return cmp.Or(a.propagateChanges(), a.flushCharges())
}

// unpinRestoredFiles withdraws the rules' pins at or below root if the restore exceeds the space or a quota, until half of the
// command's work is done. The rules then pin what fits.
func (t *transaction) unpinRestoredFiles(root Entry) error {
	if t.predatesFormat(5) {
		return nil
	}
	refusal := t.admitChange(t.space, t.charges.space.live)
	for _, user := range slices.Sorted(maps.Keys(t.charges.accounts)) {
		refusal = cmp.Or(refusal, t.checkQuota(user, t.charges.accounts[user]))
	}
	if connect.CodeOf(refusal) != connect.CodeResourceExhausted {
		return refusal
	}
	hasPins := func(directory Entry) (bool, error) {
		counts, err := t.listRuleCounts(directory.Directory)
		return len(counts) > 0, err
	}
	for entry, err := range t.scanTree(root, Walk{Descend: hasPins}) {
		if err != nil || t.budget.exceedsFraction(2) {
			return cmp.Or(err, t.propagateChanges())
		} else if !entry.IsFile() {
			continue
		}
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		} else if len(content.rulePins) > 0 {
			content.FormerRuleSites = content.Policy.RuleSites
			t.writeContent(new(content.withoutRulePins()))
			t.setReassessOffset(ExtentID{Content: content.ID})
		}
	}
	return t.propagateChanges()
}
