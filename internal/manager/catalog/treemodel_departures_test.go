package catalog_test

import (
	"maps"
	"path"
	"slices"
)

// modelDeparture is a tree as it was when it left its root.
type modelDeparture struct {
	root    string
	entries modelTree
}

func (m *namespaceModel) recordDeparture(root string, tree modelTree) {
	m.departures = append(m.departures, modelDeparture{root, maps.Clone(tree).extractSubtree(root)})
}

// mayUse reports whether user could search the tree's directories down to directory, and had bits for that.
func (d modelDeparture) mayUse(user, directory string, bits uint32) bool {
	return withTree(user, d.entries).mayReach(directory) && withTree(user, d.entries).hasBits(directory, bits)
}

// findOwnDeparture returns the latest departure of a directory in which the user had a part. Only each owner's latest counts.
func (m *namespaceModel) findOwnDeparture(directory string) (searchable modelDeparture, found bool) {
	hasLater := map[string]bool{}
	for _, departure := range slices.Backward(m.departures) {
		former, exists := departure.entries[directory]
		if !exists || former.content != 0 || hasLater[former.owner] {
			continue
		}
		hasLater[former.owner] = true
		switch hidesAnything := former.getClosedBits(former.group) != 0 || former.mode&0o004 == 0; {
		case !departure.mayUse(m.user, directory, 1):
		case former.owner == m.user, former.group != "" && isModelMember(m.user) && (hidesAnything || departure.mayUse(m.user, directory, 3)):
			return departure, true
		case hidesAnything && !found:
			searchable, found = departure, true
		}
	}
	return searchable, found
}

// getClosedBits returns the bits that an entry of group must lack to exclude all who may not search the directory e.
func (e modelEntry) getClosedBits(group string) uint32 {
	excludesOthers := e.mode&0o001 == 0
	excludesMembers := e.mode&0o010 == 0 && (e.group != "" || excludesOthers)
	switch {
	case !excludesOthers && !excludesMembers:
		return 0
	case group != e.group || excludesOthers && excludesMembers:
		return 0o077
	case excludesOthers:
		return 0o007
	default:
		return 0o070
	}
}

// isExcludedAbove reports whether one ancestor of entryPath excludes all whom the directory former did.
func (m *namespaceModel) isExcludedAbove(entryPath string, former modelEntry) bool {
	for parent := path.Dir(entryPath); parent != "/"; parent = path.Dir(parent) {
		ancestor := m.tree[parent]
		if ancestor.group == "" {
			ancestor.mode &^= 0o070
		}
		if ancestor.mode&0o011&former.getClosedBits(ancestor.group) == 0 && withTree(ancestor.owner, modelTree{parent: former}).hasBits(parent, 1) {
			return true
		}
	}
	return false
}

// getTakenPathBits returns the bits that a saved file loses because excluded users have taken the user's former private paths.
func (m *namespaceModel) getTakenPathBits(filePath, group string) (closedBits uint32) {
	for parent := path.Dir(filePath); parent != "/"; parent = path.Dir(parent) {
		departure, found := m.findOwnDeparture(parent)
		taker := m.tree[parent].owner
		var protections []modelEntry
		switch {
		case !found || taker == m.user:
		case !departure.mayUse(taker, parent, 1):
			for former := parent; former != path.Dir(departure.root); former = path.Dir(former) {
				protections = append(protections, departure.entries[former])
			}
		case !departure.mayUse(taker, parent, 5) && departure.mayUse(m.user, parent, 5):
			former := departure.entries[parent]
			former.mode &^= ^former.mode >> 2 & 0o011
			protections = append(protections, former)
		}
		for _, former := range protections {
			if !m.isExcludedAbove(filePath, former) {
				closedBits |= former.getClosedBits(group)
			}
		}
	}
	return closedBits
}
