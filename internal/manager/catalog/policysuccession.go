package catalog

import (
	"slices"

	"github.com/suvela/depotfs/exnode"
)

// inheritPolicies gives each file that a move or rename puts into place the policy of the one that it replaces, as
// a commit would. It lowers no count, and repair adds the missing replicas. It visits at most maxSuccessionEntries entries.
func (t *transaction) inheritPolicies(replaced, successor Entry) error {
	if t.predatesFormat(4) {
		return nil
	}
	return t.inheritTreePolicies(replaced, successor, new(maxSuccessionEntries))
}

func (t *transaction) inheritTreePolicies(replaced, successor Entry, budget *int) error {
	if replaced.IsFile() && successor.IsFile() && t.access.MayWrite(successor) {
		return t.inheritFilePolicy(replaced, successor)
	}
	if !replaced.IsDirectory() || !successor.IsDirectory() {
		return nil
	}
	for child, err := range t.scanChildren(successor, "") {
		if *budget--; err != nil || *budget < 0 {
			return err
		}
		former, found, err := t.getChild(replaced, child.name, child.IsDirectory())
		if found {
			err = t.inheritTreePolicies(former, child, budget)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) inheritFilePolicy(replacedEntry, successor Entry) error {
	replaced, err := t.RequireContent(replacedEntry.Content)
	if err != nil {
		return err
	}
	original, err := t.RequireContent(successor.Content)
	content, replaced := original.withoutRulePins(), replaced.withoutRulePins()
	if err == nil {
		replaced.Size = 0 // it has left its path, so no refund is still to come
		replaced, err = t.withdrawAdditionsOverQuota(replaced, content.Size)
	}
	if err != nil {
		return err
	}
	policy := content.Policy.Inherit(replaced.Policy, content.Policy.MinReplicas > replaced.Policy.MinReplicas)
	policy.TargetReplicas = max(policy.TargetReplicas, content.Policy.TargetReplicas)
	if policy.TargetReplicas > content.Policy.TargetReplicas || !slices.Equal(policy.ExcludedSites, content.Policy.ExcludedSites) {
		policy.ExcludedSites = t.limitExclusions(policy)
	}
	if policy.MinReplicas == content.Policy.MinReplicas && isSamePlacement(policy, content.Policy) {
		return nil
	}
	own := slices.DeleteFunc(slices.Clone(content.Additions), func(addition ReplicaAddition) bool {
		return slices.ContainsFunc(replaced.Additions, func(inherited ReplicaAddition) bool { return inherited.User == addition.User })
	})
	ownersCount := content.countUncreditedReplicas()
	content.Policy, content.Additions = policy, fitAdditions(slices.Concat(replaced.Additions, own), policy)
	if addedCount := content.countUncreditedReplicas() - ownersCount; addedCount > 0 && content.Owner != t.caller.GetName() {
		content.Policy.TargetReplicas -= addedCount
		content.setPolicy(policy, t.caller.GetName()) // only the caller's quota is checked
	}
	content = t.restoreRulePins(content, original)
	t.writeContent(&content)
	t.setReassessOffset(ExtentID{Content: content.ID})
	return nil
}

// limitExclusions returns as many of a policy's excluded sites as leave enough others for its target. The first are kept.
func (r *reader) limitExclusions(policy exnode.Policy) (kept []exnode.Site) {
	depotCounts := r.depots.CountUndrainedBySite()
	spareCount := len(depotCounts) - policy.TargetReplicas
	for _, site := range policy.ExcludedSites {
		if depotCounts[site] > 0 {
			if spareCount--; spareCount < 0 {
				continue
			}
		}
		kept = append(kept, site)
	}
	return kept
}

// countUncreditedReplicas counts the replicas above k that belong to no addition, for which the content's owner is charged.
func (c Content) countUncreditedReplicas() int {
	count := c.Policy.TargetReplicas - c.Policy.MinReplicas
	for _, addition := range c.Additions {
		count -= addition.Replicas
	}
	return count
}

// MayRaisePolicy reports whether a move would replace a file by one with another policy, and so may need depot space.
func (a *Access) MayRaisePolicy(sourcePath, destinationPath string) (bool, error) {
	var policies []exnode.Policy
	for _, path := range []string{sourcePath, destinationPath} {
		entry, err := a.RequireEntry(path)
		if err != nil || !entry.IsFile() {
			return false, nil //nolint:nilerr // the move reports it
		}
		content, err := a.reader.RequireContent(entry.Content)
		if err != nil {
			return false, err
		}
		policies = append(policies, content.Policy)
	}
	return policies[0].MinReplicas != policies[1].MinReplicas || !isSamePlacement(policies[0], policies[1]), nil
}
