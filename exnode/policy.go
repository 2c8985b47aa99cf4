package exnode

import (
	"slices"
)

// WithoutRules returns the policy that the file has once its rules have ended.
func (p Policy) WithoutRules() Policy {
	if len(p.RuleSites) > 0 {
		p.PinnedSites = SubtractSites(p.PinnedSites, p.RuleSites)
	}
	p.TargetReplicas, p.RuleSites, p.RuleReplicas = p.TargetReplicas-p.RuleReplicas, nil, 0
	return p
}

// Inherit returns the policy of a file that is saved with policy p over one with policy replaced.
// It keeps the added replicas and the pinned and excluded sites, which only a trim or an augment
// takes back. It also keeps MinReplicas, unless setsMinReplicas. Retention is always that of p.
// It keeps nothing of rules, which apply to the new file anew.
func (p Policy) Inherit(replaced Policy, setsMinReplicas bool) Policy {
	p, replaced = p.WithoutRules(), replaced.WithoutRules()
	if !setsMinReplicas {
		p.MinReplicas = replaced.MinReplicas
	}
	p.PinnedSites = slices.Concat(replaced.PinnedSites, SubtractSites(p.PinnedSites, replaced.PinnedSites))
	p.ExcludedSites = SubtractSites(slices.Concat(replaced.ExcludedSites, SubtractSites(p.ExcludedSites, replaced.ExcludedSites)), p.PinnedSites)
	p.TargetReplicas = max(p.MinReplicas, len(p.PinnedSites))
	if replaced.TargetReplicas > replaced.MinReplicas {
		p.TargetReplicas = max(p.TargetReplicas, replaced.TargetReplicas)
	}
	return p
}

// SubtractSites returns a new slice of the sites that are not in removed, in their original order.
func SubtractSites(sites, removed []Site) []Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return slices.Contains(removed, site) })
}
