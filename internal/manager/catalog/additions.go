package catalog

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// ReplicaAddition is what one user's augments added to a content's policy. The
// user is charged for the replicas, and may remove them without write permission.
type ReplicaAddition struct {
	User        string
	Replicas    int
	PinnedSites []exnode.Site
}

func (c Content) getAddition(user string) ReplicaAddition {
	for _, addition := range c.Additions {
		if addition.User == user {
			return addition
		}
	}
	return ReplicaAddition{User: user}
}

// setPolicy replaces the policy, and credits what it gains to user. Lost replicas are taken from
// the additions that lose a pin, then from the user's, and then from the latest.
// It does not modify the old Additions, which the last charge refers to.
func (c *Content) setPolicy(policy exnode.Policy, user string) {
	additions := slices.Clone(c.Additions)
	userIndex := slices.IndexFunc(additions, func(addition ReplicaAddition) bool { return addition.User == user })
	if userIndex < 0 {
		userIndex, additions = len(additions), append(additions, ReplicaAddition{User: user})
	}
	addedCount := policy.TargetReplicas - c.Policy.TargetReplicas
	if user != "" {
		own := &additions[userIndex]
		own.Replicas += max(0, addedCount)
		own.PinnedSites = slices.Concat(own.PinnedSites, exnode.SubtractSites(policy.PinnedSites, c.Policy.PinnedSites))
	}
	removedCount, unpinned := max(0, -addedCount), exnode.SubtractSites(c.Policy.PinnedSites, policy.PinnedSites)
	takeReplicas := func(addition *ReplicaAddition, limit int) {
		count := min(addition.Replicas, removedCount, limit)
		addition.Replicas, removedCount = addition.Replicas-count, removedCount-count
	}
	for index := range additions {
		pins := exnode.SubtractSites(additions[index].PinnedSites, unpinned)
		takeReplicas(&additions[index], len(additions[index].PinnedSites)-len(pins))
		additions[index].PinnedSites = pins
	}
	takeReplicas(&additions[userIndex], removedCount)
	c.Policy, c.Additions = policy, fitAdditions(additions, policy)
}

// fitAdditions returns what policy still includes of additions. The earliest are kept first.
func fitAdditions(additions []ReplicaAddition, policy exnode.Policy) (kept []ReplicaAddition) {
	surplusCount := policy.TargetReplicas - policy.MinReplicas
	for _, addition := range additions {
		addition.Replicas = min(addition.Replicas, surplusCount)
		addition.PinnedSites = exnode.SubtractSites(addition.PinnedSites, exnode.SubtractSites(addition.PinnedSites, policy.PinnedSites))
		surplusCount -= addition.Replicas
		if addition.Replicas+len(addition.PinnedSites) > 0 {
			kept = append(kept, addition)
		}
	}
	return kept
}

// augmentAsReader applies the augment of a user who may not write the file. It
// only adds: it lifts no exclusion, and a new pin never displaces an existing replica.
func (c PolicyChange) augmentAsReader(content Content, user string, completeSites, onlineSites []exnode.Site) (exnode.Policy, error) {
	for _, site := range c.Sites {
		if slices.Contains(content.Policy.ExcludedSites, site) {
			return content.Policy, reject(connect.CodePermissionDenied, "site %s is excluded from %q, which %s may not write", site, content.Path, user)
		}
	}
	if c.Replicas > 0 {
		c.Replicas = max(c.Replicas, content.Policy.TargetReplicas+len(exnode.SubtractSites(c.Sites, slices.Concat(content.Policy.PinnedSites, completeSites))))
	}
	return c.augmentPolicy(content.Policy, completeSites, onlineSites)
}

// withdrawAddition applies the trim of a user who may not write the file. It removes only what that user added, and excludes no site.
func (c PolicyChange) withdrawAddition(content Content, user string) (exnode.Policy, error) {
	policy, own := content.Policy, content.getAddition(user)
	if c.IsInEffect(policy) && own.Replicas+len(own.PinnedSites) == 0 {
		return policy, nil
	}
	unpinned, removedCount := c.Sites, min(len(c.Sites), own.Replicas)
	switch {
	case c.Replicas > 0:
		removedCount = max(0, policy.TargetReplicas-c.Replicas)
	case len(c.Sites) == 0:
		unpinned, removedCount = own.PinnedSites, own.Replicas
	}
	if own.Replicas+len(own.PinnedSites) == 0 || removedCount > own.Replicas || len(exnode.SubtractSites(unpinned, own.PinnedSites)) > 0 {
		return policy, reject(connect.CodePermissionDenied, "%s may not write %q, and can trim only their own additions: %d replicas and the pinned sites %v",
			user, content.Path, own.Replicas, own.PinnedSites)
	}
	// The pins of others stay, and so do as many replicas as they need.
	otherPins, ownPins := exnode.SubtractSites(policy.PinnedSites, own.PinnedSites), exnode.SubtractSites(own.PinnedSites, unpinned)
	policy.TargetReplicas = max(policy.TargetReplicas-removedCount, len(otherPins))
	if policy.TargetReplicas > content.Policy.TargetReplicas-removedCount {
		return policy, reject(connect.CodePermissionDenied, "other users have pinned %q to %d sites, and %s may not write it", content.Path, len(otherPins), user)
	}
	policy.PinnedSites = slices.Concat(otherPins, ownPins[:min(len(ownPins), policy.TargetReplicas-len(otherPins))])
	return policy, nil
}

// isWithdrawn reports whether the result of withdrawAddition still holds.
func (c PolicyChange) isWithdrawn(content Content, user string) bool {
	own := content.getAddition(user)
	if c.Replicas == 0 && len(c.Sites) == 0 {
		return own.Replicas == 0
	}
	return content.Policy.TargetReplicas <= cmp.Or(c.Replicas, maxReplicas) && len(exnode.SubtractSites(c.Sites, own.PinnedSites)) == len(c.Sites)
}

func encodeAdditions(additions []ReplicaAddition) (messages []*pb.ReplicaAddition) {
	for _, addition := range additions {
		messages = append(messages,
			&pb.ReplicaAddition{User: addition.User, Replicas: uint32(addition.Replicas), PinnedSites: pbconv.ConvertStrings[string](addition.PinnedSites)})
	}
	return messages
}

func decodeAdditions(messages []*pb.ReplicaAddition) (additions []ReplicaAddition) {
	for _, message := range messages {
		additions = append(additions, ReplicaAddition{message.GetUser(), int(message.GetReplicas()), pbconv.ConvertStrings[exnode.Site](message.GetPinnedSites())})
	}
	return additions
}
