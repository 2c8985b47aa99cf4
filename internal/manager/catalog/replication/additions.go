package replication

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// GetAddition returns what user has added to the content, which may be nothing.
func (c Content) GetAddition(user string) accounting.ReplicaAddition {
	for _, addition := range c.Additions {
		if addition.User == user {
			return addition
		}
	}
	return accounting.ReplicaAddition{User: user}
}

// SetPolicy replaces the policy, and credits what it gains to user. Lost replicas are taken from
// the additions that lose a pin, then from the user's, and then from the latest.
// It does not modify the old Additions, which the last charge refers to.
func (c *Content) SetPolicy(policy exnode.Policy, user string) {
	additions := slices.Clone(c.Additions)
	userIndex := slices.IndexFunc(additions, func(addition accounting.ReplicaAddition) bool { return addition.User == user })
	if userIndex < 0 {
		userIndex, additions = len(additions), append(additions, accounting.ReplicaAddition{User: user})
	}
	addedCount := policy.TargetReplicas - c.Policy.TargetReplicas
	if user != "" {
		own := &additions[userIndex]
		own.Replicas += max(0, addedCount)
		own.PinnedSites = slices.Concat(own.PinnedSites, exnode.SubtractSites(policy.PinnedSites, c.Policy.PinnedSites))
	}
	removedCount, unpinned := max(0, -addedCount), exnode.SubtractSites(c.Policy.PinnedSites, policy.PinnedSites)
	takeReplicas := func(addition *accounting.ReplicaAddition, limit int) {
		count := min(addition.Replicas, removedCount, limit)
		addition.Replicas, removedCount = addition.Replicas-count, removedCount-count
	}
	for index := range additions {
		pins := exnode.SubtractSites(additions[index].PinnedSites, unpinned)
		takeReplicas(&additions[index], len(additions[index].PinnedSites)-len(pins))
		additions[index].PinnedSites = pins
	}
	takeReplicas(&additions[userIndex], removedCount)
	c.Policy, c.Additions = policy, FitAdditions(additions, policy)
}

// FitAdditions returns what policy still includes of additions. The earliest are kept first.
func FitAdditions(additions []accounting.ReplicaAddition, policy exnode.Policy) (kept []accounting.ReplicaAddition) {
	surplusCount := policy.TargetReplicas - policy.MinReplicas
	for _, addition := range additions {
		addition.Replicas = min(addition.Replicas, surplusCount)
		addition.PinnedSites = exnode.SubtractSites(addition.PinnedSites, exnode.SubtractSites(addition.PinnedSites, policy.PinnedSites))
		addition.UnchargedSites, addition.RequestedTarget = intersectSites(addition.UnchargedSites, addition.PinnedSites), min(addition.RequestedTarget, policy.TargetReplicas)
		surplusCount -= addition.Replicas
		if addition.Replicas+len(addition.PinnedSites) > 0 || addition.RequestedTarget > policy.MinReplicas {
			kept = append(kept, addition)
		}
	}
	return kept
}

// AugmentAsReader applies the augment of a user who may not write the file. It
// only adds: it lifts no exclusion, and a new pin never displaces an existing replica.
func (c PolicyChange) AugmentAsReader(content Content, user string, completeSites, onlineSites []exnode.Site) (exnode.Policy, error) {
	for _, site := range c.Sites {
		if slices.Contains(content.Policy.ExcludedSites, site) {
			return content.Policy, core.Reject(connect.CodePermissionDenied, "site %s is excluded from %q, which %s may not write", site, content.Path, user)
		}
	}
	if c.Replicas > 0 {
		c.Replicas = max(c.Replicas, content.Policy.TargetReplicas+len(exnode.SubtractSites(c.Sites, slices.Concat(content.Policy.PinnedSites, completeSites))))
	}
	return c.AugmentPolicy(content.Policy, completeSites, onlineSites)
}

// WithdrawAddition applies the trim of a user who may not write the file. It removes only what that user added, and excludes no site.
func (c PolicyChange) WithdrawAddition(content Content, user string) (exnode.Policy, error) {
	policy, own := content.Policy, content.GetAddition(user)
	if c.IsInEffect(policy) && own.Replicas+len(own.PinnedSites) == 0 {
		return policy, nil
	}
	unpinned, removedCount := c.Sites, min(len(exnode.SubtractSites(c.Sites, own.UnchargedSites)), own.Replicas)
	switch {
	case c.Replicas > 0:
		removedCount = max(0, policy.TargetReplicas-c.Replicas)
	case len(c.Sites) == 0:
		unpinned, removedCount = own.PinnedSites, own.Replicas
	}
	if own.Replicas+len(own.PinnedSites)+own.RequestedTarget == 0 || removedCount > own.Replicas || len(exnode.SubtractSites(unpinned, own.PinnedSites)) > 0 {
		return policy, core.Reject(connect.CodePermissionDenied, "%s may not write %q, and can trim only their own additions: %d replicas and the pinned sites %v",
			user, content.Path, own.Replicas, own.PinnedSites)
	}
	// The pins of others stay, and so do as many replicas as they need.
	otherPins, ownPins := exnode.SubtractSites(policy.PinnedSites, own.PinnedSites), exnode.SubtractSites(own.PinnedSites, unpinned)
	policy.TargetReplicas = max(policy.TargetReplicas-removedCount, len(otherPins))
	if policy.TargetReplicas > content.Policy.TargetReplicas-removedCount {
		return policy, core.Reject(connect.CodePermissionDenied, "other users have pinned %q to %d sites, and %s may not write it", content.Path, len(otherPins), user)
	}
	policy.PinnedSites = slices.Concat(otherPins, ownPins[:min(len(ownPins), policy.TargetReplicas-len(otherPins))])
	return policy, nil
}

// IsWithdrawn reports whether the result of WithdrawAddition still holds.
func (c PolicyChange) IsWithdrawn(content Content, user string) bool {
	own := content.GetAddition(user)
	if c.Replicas == 0 && len(c.Sites) == 0 {
		return own.Replicas == 0
	}
	maxTarget := cmp.Or(c.Replicas, core.MaxReplicas)
	for _, other := range content.Additions { // to whom the withdrawn replicas may have passed
		if other.User != user {
			maxTarget = max(maxTarget, other.RequestedTarget)
		}
	}
	return content.Policy.TargetReplicas <= maxTarget && len(exnode.SubtractSites(c.Sites, own.PinnedSites)) == len(c.Sites)
}

// EncodeAdditions converts additions to messages.
func EncodeAdditions(additions []accounting.ReplicaAddition) (messages []*pb.ReplicaAddition) {
	for _, addition := range additions {
		messages = append(messages, &pb.ReplicaAddition{
			User: addition.User, Replicas: uint32(addition.Replicas), PinnedSites: pbconv.ConvertStrings[string](addition.PinnedSites),
			UnchargedSites: pbconv.ConvertStrings[string](addition.UnchargedSites), RequestRevision: uint64(addition.RequestRevision),
			RequestedTarget: uint32(addition.RequestedTarget), RequestedSites: pbconv.ConvertStrings[string](addition.RequestedSites),
		})
	}
	return messages
}

// DecodeAdditions reverses EncodeAdditions.
func DecodeAdditions(messages []*pb.ReplicaAddition) (additions []accounting.ReplicaAddition) {
	for _, message := range messages {
		additions = append(additions, accounting.ReplicaAddition{
			User: message.GetUser(), Replicas: int(message.GetReplicas()), PinnedSites: pbconv.ConvertStrings[exnode.Site](message.GetPinnedSites()),
			UnchargedSites: pbconv.ConvertStrings[exnode.Site](message.GetUnchargedSites()), RequestRevision: core.Revision(message.GetRequestRevision()),
			RequestedTarget: int(message.GetRequestedTarget()), RequestedSites: pbconv.ConvertStrings[exnode.Site](message.GetRequestedSites()),
		})
	}
	return additions
}

// One user's change of a file never undoes or enlarges another user's addition.

// listOthersPins returns the pinned sites in the additions of all but user.
func (c Content) listOthersPins(user string) (sites []exnode.Site) {
	for _, addition := range c.Additions {
		if addition.User != user {
			sites = append(sites, addition.PinnedSites...)
		}
	}
	return sites
}

func intersectSites(sites, others []exnode.Site) []exnode.Site {
	return exnode.SubtractSites(sites, exnode.SubtractSites(sites, others))
}

// QuotaLedger sums the bytes that pass to each user during one command.
type QuotaLedger struct {
	reader  *Reader
	charges map[string]accounting.Account
	Err     error // the first read error
}

// NewQuotaLedger starts from charges that are not stored yet, which may be nil.
func (r *Reader) NewQuotaLedger(charges map[string]accounting.Account) *QuotaLedger {
	ledger := &QuotaLedger{reader: r, charges: map[string]accounting.Account{}}
	maps.Copy(ledger.charges, charges)
	return ledger
}

// tryCharge adds byteCount to the charges of user, unless that exceeds the quota.
func (l *QuotaLedger) tryCharge(user string, byteCount int64) bool {
	sum := l.charges[user].Add(accounting.Account{DataBytes: byteCount})
	err := l.reader.CheckQuota(user, sum)
	if err == nil {
		l.charges[user] = sum
	} else if connect.CodeOf(err) != connect.CodeResourceExhausted {
		l.Err = cmp.Or(l.Err, err)
	}
	return err == nil
}

// SetSharedPolicy is SetPolicy for an augment, or for the trim of a reader. Each user who
// asks for a pin that another has added is credited with it, and it lasts until all have withdrawn it.
func (c *Content) SetSharedPolicy(policy exnode.Policy, user string, change PolicyChange, quotas *QuotaLedger) {
	changedPins := change.Sites
	if change.IsTrim {
		changedPins = exnode.SubtractSites(c.Policy.PinnedSites, policy.PinnedSites)
	}
	sharedPins := intersectSites(changedPins, c.listOthersPins(user))
	policy.PinnedSites = slices.Concat(policy.PinnedSites, exnode.SubtractSites(sharedPins, policy.PinnedSites))
	policy.TargetReplicas = max(policy.TargetReplicas, len(policy.PinnedSites))
	former := c.Additions
	c.SetPolicy(policy, user)
	c.editAddition(user, func(own *accounting.ReplicaAddition) {
		if own.PinnedSites = exnode.SubtractSites(own.PinnedSites, sharedPins); change.IsTrim {
			own.RequestedTarget = 0
		} else {
			own.PinnedSites = slices.Concat(own.PinnedSites, sharedPins)
		}
	})
	for _, other := range former { // a withdrawn replica passes to a user who has asked for that many, and has the quota
		if count := other.RequestedTarget - policy.TargetReplicas; other.User != user && count > 0 && quotas.tryCharge(other.User, int64(count)*c.Size) {
			policy.TargetReplicas = other.RequestedTarget
			c.SetPolicy(policy, other.User)
		}
	}
	for _, other := range former {
		if other.User != user && other.RequestedTarget > 0 {
			c.editAddition(other.User, func(addition *accounting.ReplicaAddition) { addition.RequestedTarget = other.RequestedTarget })
		}
	}
}

func (c *Content) editAddition(user string, edit func(*accounting.ReplicaAddition)) {
	additions := slices.Clone(c.Additions)
	index := slices.IndexFunc(additions, func(addition accounting.ReplicaAddition) bool { return addition.User == user })
	if index < 0 {
		index, additions = len(additions), append(additions, accounting.ReplicaAddition{User: user})
	}
	edit(&additions[index])
	c.Additions = FitAdditions(additions, c.Policy)
}

// RecordAugment follows the augment of user with a start revision. A new pin at one of coveredSites has added no replica.
func (c *Content) RecordAugment(user string, start core.Revision, change PolicyChange, coveredSites []exnode.Site) {
	c.Revisions.Augment = max(c.Revisions.Augment, start)
	c.editAddition(user, func(own *accounting.ReplicaAddition) {
		own.UnchargedSites = slices.Concat(own.UnchargedSites, intersectSites(change.Sites, coveredSites))
		if start > own.RequestRevision {
			own.RequestRevision, own.RequestedTarget, own.RequestedSites = start, change.Replicas, change.Sites
		}
	})
}

// WithdrawTaskAddition takes back as much of added as user is still credited with, and has not asked for again since start.
// The target stays at k or above.
func (c *Content) WithdrawTaskAddition(user string, start core.Revision, added accounting.ReplicaAddition, quotas *QuotaLedger) {
	policy, own := c.Policy, c.GetAddition(user)
	if own.RequestRevision > start {
		keptSites := intersectSites(added.PinnedSites, own.RequestedSites)
		added.PinnedSites = exnode.SubtractSites(added.PinnedSites, keptSites)
		added.Replicas = max(0, min(added.Replicas-len(exnode.SubtractSites(keptSites, own.UnchargedSites)), policy.TargetReplicas-own.RequestedTarget))
	}
	policy.PinnedSites = exnode.SubtractSites(policy.PinnedSites, intersectSites(added.PinnedSites, own.PinnedSites))
	policy.TargetReplicas = max(policy.TargetReplicas-min(added.Replicas, own.Replicas), policy.MinReplicas, len(policy.PinnedSites))
	c.SetSharedPolicy(policy, user, PolicyChange{IsTrim: true}, quotas)
}

// CountUncreditedReplicas counts the replicas above k that belong to no addition, for which the content's owner is charged.
func (c Content) CountUncreditedReplicas() int {
	count := c.Policy.TargetReplicas - c.Policy.MinReplicas
	for _, addition := range c.Additions {
		count -= addition.Replicas
	}
	return count
}

// WithoutRulePins returns the content with its own policy.
func (c Content) WithoutRulePins() Content {
	c.Policy, c.RulePins = c.Policy.WithoutRules(), nil
	return c
}

// WithRulePins returns the content with pins in place of its own. depotCounts, by site, limits the added replicas.
func (c Content) WithRulePins(pins []*pb.RulePin, depotCounts map[exnode.Site]int64) Content {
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
	c.Policy, c.RulePins = own, pins
	c.Policy.PinnedSites, c.Policy.RuleSites = slices.Concat(own.PinnedSites, addedSites), addedSites
	c.Policy.TargetReplicas = max(own.TargetReplicas, min(own.TargetReplicas+len(replicaSites), siteCount), len(c.Policy.PinnedSites))
	c.Policy.RuleReplicas = c.Policy.TargetReplicas - own.TargetReplicas
	return c
}

// RestoreRulePins puts the pins of original back on edited.
func (r *Reader) RestoreRulePins(edited, original Content) Content {
	if len(original.RulePins) == 0 {
		return edited
	}
	return edited.WithRulePins(original.RulePins, r.depots.CountUndrainedBySite())
}

// FindRulePin returns the index in c.RulePins of a rule's pin, or -1.
func (c Content) FindRulePin(ruleID uint64) int {
	return slices.IndexFunc(c.RulePins, func(pin *pb.RulePin) bool { return pin.GetRuleId() == ruleID })
}
