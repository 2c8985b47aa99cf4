package catalog

// withCurrentAncestors returns an item's entry below both the ancestors that it had and what chmod or chown have made of
// them since. A directory with which another user has taken the path of one does not count.
func (a *Access) withCurrentAncestors(entry Entry) (Entry, error) {
	for former := entry.above; former.above != nil && !a.reader.predatesFormat(4); former = former.above {
		current, _, err := a.GetEntry(former.Path)
		if err := ignoreRefusal(err); err != nil {
			return entry, err
		}
		isRelated := current.Owner == former.Owner || former.Owner != "" && current.LinkRevision < entry.Revision // see listFormat2Ancestors
		if current.IsDirectory() && isRelated && current.getProtection() != former.getProtection() {
			entry = entry.withParent(current.withParent(entry.above).self)
		}
	}
	return entry, nil
}

// MayRestore reports whether the caller may see and restore an item.
func (a *Access) MayRestore(item TrashItem) (bool, error) {
	if !a.IsOwner(item.Entry.Owner) && a.user != item.RemovedBy {
		return false, nil
	}
	entry, err := a.withCurrentAncestors(item.Entry)
	return err == nil && (a.Permits(RightReach, entry) || a.reader.predatesFormat(3)), err
}

// applyLaterTombstone limits a revived parent by a directory of the same owner that has left its path since the removal.
func (t *transaction) applyLaterTombstone(parent *Entry, removal Revision) error {
	directories, err := t.access.listFormerDirectories(parent.Path)
	for _, former := range directories {
		if former.Owner == parent.Owner && former.LinkRevision > removal && former.modePendingFrom == 0 && !t.predatesFormat(4) {
			parent.Attributes.Mode &= former.Attributes.GetMode() | stickyBit
			if err == nil && parent.Group != former.Group {
				parent.Group, err = t.chooseNarrowerGroup(former.Group, parent.Group)
			}
			break
		}
	}
	return err
}

// selectRestorableDescendant is selectDescendant, but finds only what the caller may restore.
func (a *Access) selectRestorableDescendant(item TrashItem, relativePath string) (TrashItem, bool, error) {
	item, found, err := a.reader.selectDescendant(item, relativePath)
	if found {
		found, err = a.MayRestore(item)
	}
	return item, found, err
}
