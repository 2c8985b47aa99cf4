package exnode

import "slices"

// SubtractSites returns a new slice of the sites that are not in removed, in their original order.
func SubtractSites(sites, removed []Site) []Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return slices.Contains(removed, site) })
}
