package namespace

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
)

// MaxSuccessionEntries bounds the entries that inherit from a replaced tree in one command.
const MaxSuccessionEntries = 1 << 18

// InheritPolicies gives each file that a move or rename puts into place the policy of the one that it replaces, as
// a commit would. It lowers no count, and repair adds the missing replicas. It visits at most MaxSuccessionEntries entries.
func (t *Transaction) InheritPolicies(replaced, successor Entry) error {
	if t.PredatesFormat(4) {
		return nil
	}
	return t.inheritTreePolicies(replaced, successor, new(MaxSuccessionEntries))
}

// InheritLaterPolicy gives a staged file what a task has added to the policy or the life of its predecessor since it was staged.
func (t *Transaction) InheritLaterPolicy(replaced, staged Entry) error {
	if !replaced.IsFile() || !staged.IsFile() || t.PredatesFormat(6) {
		return nil
	}
	former, formerErr := t.RequireContent(replaced.Content)
	content, err := t.RequireContent(staged.Content)
	if err := cmp.Or(formerErr, err); err != nil {
		return err
	}
	hasNewPolicy, expiresAt := former.PolicyVersion > content.PolicyVersion, replaced.GetExpiryTime(former)
	if former.Revisions.Retention > content.Revisions.GetLastSave() && (expiresAt == 0 || content.ExpiresAt != 0 && expiresAt > content.ExpiresAt) {
		content.Policy.Retention, content.Revisions.IsPermanent = former.Policy.Retention, former.Revisions.IsPermanent
		t.SetExpiryTime(&content, expiresAt)
		t.WriteContent(&content)
	}
	if !hasNewPolicy {
		return nil
	}
	return t.inheritFilePolicy(replaced, staged)
}

func (t *Transaction) inheritTreePolicies(replaced, successor Entry, budget *int) error {
	if replaced.IsFile() && successor.IsFile() && t.Access.MayWrite(successor) {
		return t.inheritFilePolicy(replaced, successor)
	}
	if !replaced.IsDirectory() || !successor.IsDirectory() {
		return nil
	}
	for child, err := range t.ScanChildren(successor, "") {
		if *budget--; err != nil || *budget < 0 {
			return err
		}
		former, found, err := t.GetChild(replaced, child.Name, child.IsDirectory())
		if found {
			err = t.inheritTreePolicies(former, child, budget)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Transaction) inheritFilePolicy(replacedEntry, successor Entry) error {
	replaced, err := t.RequireContent(replacedEntry.Content)
	if err != nil {
		return err
	}
	original, err := t.RequireContent(successor.Content)
	content, replaced := original.WithoutRulePins(), replaced.WithoutRulePins()
	if err == nil {
		replaced.Size = 0 // it has left its path, so no refund is still to come
		replaced, err = t.WithdrawRefusedAdditions(&replacedEntry, replaced, successor)
	}
	if err != nil {
		return err
	}
	policy := content.Policy.Inherit(replaced.Policy, content.Policy.MinReplicas > replaced.Policy.MinReplicas)
	policy.TargetReplicas = max(policy.TargetReplicas, content.Policy.TargetReplicas)
	if policy.TargetReplicas > content.Policy.TargetReplicas || !slices.Equal(policy.ExcludedSites, content.Policy.ExcludedSites) {
		policy.ExcludedSites = t.limitExclusions(policy)
	}
	if !t.PredatesFormat(6) {
		original.Revisions = content.Revisions.Inherit(replaced.Revisions)
		content.Revisions = original.Revisions
		t.WriteContent(&original)
	}
	if policy.MinReplicas == content.Policy.MinReplicas && replication.IsSamePlacement(policy, content.Policy) {
		return nil
	}
	own := slices.DeleteFunc(slices.Clone(content.Additions), func(addition accounting.ReplicaAddition) bool {
		return slices.ContainsFunc(replaced.Additions, func(inherited accounting.ReplicaAddition) bool { return inherited.User == addition.User })
	})
	ownersCount := content.CountUncreditedReplicas()
	content.Policy, content.Additions = policy, replication.FitAdditions(slices.Concat(replaced.Additions, own), policy)
	if addedCount := content.CountUncreditedReplicas() - ownersCount; addedCount > 0 && content.Owner != t.Caller.GetName() {
		content.Policy.TargetReplicas -= addedCount
		content.SetPolicy(policy, t.Caller.GetName()) // only the caller's quota is checked
	}
	content = t.RestoreRulePins(content, original)
	t.WriteContent(&content)
	t.SetReassessOffset(core.ExtentID{Content: content.ID})
	return nil
}

// limitExclusions returns as many of a policy's excluded sites as leave enough others for its target. The first are kept.
func (r *Reader) limitExclusions(policy exnode.Policy) (kept []exnode.Site) {
	depotCounts := r.Depots().CountUndrainedBySite()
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

// MayRaisePolicy reports whether a move would replace a file by one with another policy, and so may need depot space.
func (r *Reader) MayRaisePolicy(access *Access, sourcePath, destinationPath string) (bool, error) {
	var policies []exnode.Policy
	for _, path := range []string{sourcePath, destinationPath} {
		entry, err := access.RequireEntry(path)
		if err != nil || !entry.IsFile() {
			return false, nil //nolint:nilerr // the move reports it
		}
		content, err := r.RequireContent(entry.Content)
		if err != nil {
			return false, err
		}
		policies = append(policies, content.Policy)
	}
	return policies[0].MinReplicas != policies[1].MinReplicas || !replication.IsSamePlacement(policies[0], policies[1]), nil
}
