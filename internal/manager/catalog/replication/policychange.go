package replication

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// PolicyChange is an augment, a trim, or a new k or retention. An augment never lowers the target
// count, and a trim never raises it.
type PolicyChange struct {
	IsTrim   bool
	Replicas int           // the target count; zero derives it from Sites
	Sites    []exnode.Site // pinned by an augment, excluded by a trim

	// These are as in [pb.PolicyChange].
	MinReplicas          int
	RetentionNanos       *int64
	KeepsChosenRetention bool
}

// DecodePolicyChange converts a message to a change.
func DecodePolicyChange(message *pb.PolicyChange) PolicyChange {
	sites := pbconv.ConvertStrings[exnode.Site](message.GetSites())
	slices.Sort(sites)
	return PolicyChange{
		IsTrim: message.GetTrim(), Replicas: int(message.GetReplicas()), Sites: slices.Compact(sites),
		MinReplicas: int(message.GetMinReplicas()), RetentionNanos: cmp.Or(message, &pb.PolicyChange{}).RetentionNanos,
		KeepsChosenRetention: message.GetKeepsChosenRetention(),
	}
}

// IsInEffect reports whether policy still includes the change.
func (c PolicyChange) IsInEffect(policy exnode.Policy) bool {
	switch {
	case c.IsPolicySet():
		return c.MinReplicas == 0 || c.MinReplicas == policy.MinReplicas
	case c.Replicas == 0 && len(c.Sites) == 0:
		return c.IsTrim == (policy.TargetReplicas == policy.MinReplicas)
	case c.IsTrim:
		return (c.Replicas == 0 || policy.TargetReplicas <= c.Replicas) && len(exnode.SubtractSites(c.Sites, policy.ExcludedSites)) == 0
	default:
		return policy.TargetReplicas >= c.Replicas && len(exnode.SubtractSites(c.Sites, policy.PinnedSites)) == 0
	}
}

// AugmentPolicy applies an augment to a file that already has a complete replica at each of completeSites.
func (c PolicyChange) AugmentPolicy(policy exnode.Policy, completeSites, onlineSites []exnode.Site) (exnode.Policy, error) {
	if offline := exnode.SubtractSites(c.Sites, onlineSites); len(offline) > 0 {
		return policy, core.Reject(connect.CodeResourceExhausted, "site %q has no online depot", offline[0])
	}
	newPins := exnode.SubtractSites(c.Sites, policy.PinnedSites)
	policy.PinnedSites = slices.Concat(policy.PinnedSites, newPins)
	policy.ExcludedSites = exnode.SubtractSites(policy.ExcludedSites, c.Sites)
	siteCount := len(exnode.SubtractSites(onlineSites, policy.ExcludedSites))

	target := c.Replicas
	if target == 0 && len(c.Sites) == 0 {
		target = policy.TargetReplicas + 1
	} else if target == 0 {
		target = min(policy.TargetReplicas+len(exnode.SubtractSites(newPins, completeSites)), siteCount)
	}
	if target > policy.TargetReplicas && target > siteCount {
		return policy, core.Reject(connect.CodeResourceExhausted, "%d replicas need %d sites, but only %d are online and not excluded by a trim", target, target, siteCount)
	}
	policy.TargetReplicas = max(policy.TargetReplicas, target, len(policy.PinnedSites))
	return policy, nil
}

// TrimPolicy applies a trim to a file that has replicas at usedSites. awaitedSites count toward its target, but not toward k.
func (c PolicyChange) TrimPolicy(policy exnode.Policy, usedSites, onlineSites, awaitedSites []exnode.Site) (exnode.Policy, error) {
	newExclusions := exnode.SubtractSites(c.Sites, policy.ExcludedSites)
	policy.ExcludedSites = slices.Concat(policy.ExcludedSites, newExclusions)
	policy.PinnedSites = exnode.SubtractSites(policy.PinnedSites, c.Sites)

	target := c.Replicas
	if target == 0 && len(c.Sites) == 0 {
		target = policy.MinReplicas
	} else if target == 0 {
		vacatedCount := len(newExclusions) - len(exnode.SubtractSites(newExclusions, usedSites))
		target = max(policy.TargetReplicas-vacatedCount, policy.MinReplicas)
	}
	if len(newExclusions) > 0 {
		siteCount := len(exnode.SubtractSites(onlineSites, policy.ExcludedSites))
		if siteCount >= policy.MinReplicas {
			siteCount += len(exnode.SubtractSites(awaitedSites, policy.ExcludedSites))
		}
		target = min(target, siteCount)
	}
	if target < policy.MinReplicas {
		return policy, core.Reject(connect.CodeAborted, "the trim would lower the replica count to %d, and the file's minimum is %d", target, policy.MinReplicas)
	}
	policy.TargetReplicas = min(policy.TargetReplicas, target)
	policy.PinnedSites = policy.PinnedSites[:min(len(policy.PinnedSites), policy.TargetReplicas)]
	return policy, nil
}

// IsPolicySet reports whether the change sets k or the retention, and so is neither an augment nor a trim.
func (c PolicyChange) IsPolicySet() bool { return c.MinReplicas > 0 || c.RetentionNanos != nil }

// IsSamePlacement reports whether two policies have the same target, pins and exclusions.
func IsSamePlacement(a, b exnode.Policy) bool {
	return a.TargetReplicas == b.TargetReplicas && slices.Equal(a.PinnedSites, b.PinnedSites) && slices.Equal(a.ExcludedSites, b.ExcludedSites)
}
