package catalog

import (
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// This file keeps one user's change of a file from undoing or enlarging another user's ReplicaAddition.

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

// setSharedPolicy is setPolicy for an augment, or for the trim of a reader. Each user who
// asks for a pin that another has added is credited with it, and it lasts until all have withdrawn it.
func (c *Content) setSharedPolicy(policy exnode.Policy, user string, change PolicyChange) {
	changedPins := change.Sites
	if change.IsTrim {
		changedPins = exnode.SubtractSites(c.Policy.PinnedSites, policy.PinnedSites)
	}
	sharedPins := intersectSites(changedPins, c.listOthersPins(user))
	policy.PinnedSites = slices.Concat(policy.PinnedSites, exnode.SubtractSites(sharedPins, policy.PinnedSites))
	policy.TargetReplicas = max(policy.TargetReplicas, len(policy.PinnedSites))
	if c.setPolicy(policy, user); len(sharedPins) == 0 {
		return
	}
	index := slices.IndexFunc(c.Additions, func(addition ReplicaAddition) bool { return addition.User == user })
	if index < 0 {
		index, c.Additions = len(c.Additions), append(c.Additions, ReplicaAddition{User: user})
	}
	own := &c.Additions[index]
	if own.PinnedSites = exnode.SubtractSites(own.PinnedSites, sharedPins); !change.IsTrim {
		own.PinnedSites = slices.Concat(own.PinnedSites, sharedPins)
	}
	c.Additions = fitAdditions(c.Additions, c.Policy)
}

// withdrawAdditionsOverQuota returns replaced without the additions of other users whose
// quota does not cover them in a successor of the given size. It writes no content.
func (t *transaction) withdrawAdditionsOverQuota(replaced Content, size int64) (Content, error) {
	for _, addition := range replaced.Additions {
		if addition.User == t.caller.GetName() || size <= replaced.Size || t.predatesFormat(4) {
			continue
		}
		if err := t.propagateChanges(); err != nil {
			return replaced, err
		}
		growth := account{dataBytes: (size - replaced.Size) * int64(addition.Replicas)}
		if err := t.checkQuota(addition.User, t.charges.accounts[addition.User].add(growth)); connect.CodeOf(err) != connect.CodeResourceExhausted {
			if err != nil {
				return replaced, err
			}
			continue
		}
		trim := PolicyChange{IsTrim: true}
		if policy, err := trim.withdrawAddition(replaced, addition.User); err == nil {
			replaced.setSharedPolicy(policy, addition.User, trim)
		}
		// The file's owner is charged for the replicas that others' pins still need.
		replaced.Additions = slices.DeleteFunc(slices.Clone(replaced.Additions), func(other ReplicaAddition) bool { return other.User == addition.User })
	}
	return replaced, nil
}

// getContentReplacedBySources applies withdrawAdditionsOverQuota to the content that a concatenation replaces.
func (t *transaction) getContentReplacedBySources(existing *Entry, sources []*pb.ConcatenateRequest_Source) (Content, error) {
	replaced, err := t.getReplacedContent(existing)
	if err != nil || len(replaced.Additions) == 0 {
		return replaced, err
	}
	var size int64
	for _, source := range sources {
		content, _, err := t.GetContent(exnode.ContentID(source.GetContentId()))
		if err != nil {
			return replaced, err
		}
		size += content.Size
	}
	return t.withdrawAdditionsOverQuota(replaced, size)
}
