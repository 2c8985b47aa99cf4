package catalog

// settleProvisionalGroups takes the path to which a rename has moved a tree, and the entry that it has replaced, or nil. Each
// descendant that still has a provisional group gets that of its counterpart there, or else of its parent.
func (t *transaction) settleProvisionalGroups(path string, replaced *Entry) error {
	if t.predatesFormat(4) {
		return nil
	}
	root, found, err := t.GetEntry(path)
	if !found || root.hasProvisionalGroup {
		return err
	}
	entryCount := 0
	for entry, err := range t.ScanDescendants(root, Walk{Descend: func(Entry) (bool, error) { return true, nil }}) {
		if entryCount++; err != nil || entryCount > maxSuccessionEntries || t.budget.exceedsFraction(2) {
			return err
		} else if !entry.hasProvisionalGroup || entry.Owner != t.caller.GetName() {
			continue
		}
		updated := entry
		updated.Group, updated.hasProvisionalGroup = entry.above.Group, false
		if replaced != nil {
			if counterpart, found, err := t.getDescendant(*replaced, entry.Path[len(root.SortKey()):]); err != nil {
				return err
			} else if found {
				updated.Group = counterpart.Group
			}
		}
		t.updateEntry(entry, updated)
	}
	return nil
}
