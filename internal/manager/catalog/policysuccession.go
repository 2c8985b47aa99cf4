package catalog

import (
	"slices"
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
	content, err := t.RequireContent(successor.Content)
	if err == nil {
		replaced.Size = 0 // it has left its path, so no refund is still to come
		replaced, err = t.withdrawAdditionsOverQuota(replaced, content.Size)
	}
	if err != nil {
		return err
	}
	policy := content.Policy.Inherit(replaced.Policy, content.Policy.MinReplicas > replaced.Policy.MinReplicas)
	policy.TargetReplicas = max(policy.TargetReplicas, content.Policy.TargetReplicas)
	if policy.MinReplicas == content.Policy.MinReplicas && isSamePlacement(policy, content.Policy) {
		return nil
	}
	own := slices.DeleteFunc(slices.Clone(content.Additions), func(addition ReplicaAddition) bool {
		return slices.ContainsFunc(replaced.Additions, func(inherited ReplicaAddition) bool { return inherited.User == addition.User })
	})
	content.Policy, content.Additions = policy, fitAdditions(slices.Concat(replaced.Additions, own), policy)
	t.writeContent(&content)
	t.setReassessOffset(ExtentID{Content: content.ID})
	return nil
}
