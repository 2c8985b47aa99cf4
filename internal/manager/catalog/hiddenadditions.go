package catalog

import "github.com/suvela/depotfs/exnode"

// A user who has lost access to a file still pays for their addition to it. A trim without a count or sites withdraws that too.

// withdrawsHiddenAdditions reports whether the change covers files that the caller may not read.
func (e PolicyEditor) withdrawsHiddenAdditions() bool {
	return e.change.IsTrim && e.change.Replicas == 0 && len(e.change.Sites) == 0 && !e.reader.predatesFormat(4)
}

// scanFilesToChange is [Access.ScanFiles], but also yields the unreadable files that a trim changes.
// It enters an unreadable directory only if the caller is charged for data in it, and then skips the other files there.
func (e PolicyEditor) scanFilesToChange(root Entry, walk Walk) Scan[File] {
	if !e.withdrawsHiddenAdditions() {
		return e.reader.scanSelectedFiles(root, walk, func(entry Entry) (bool, error) { return true, e.access.CheckRead(entry) })
	}
	var hiddenRoot Entry // the last unreadable entry in a directory that the caller can list
	return e.reader.scanSelectedFiles(root, walk, func(entry Entry) (bool, error) {
		isHidden := hiddenRoot.IsDirectory() && exnode.IsWithin(entry.Path, hiddenRoot.Path)
		if !isHidden && e.access.MayRead(entry) {
			return true, nil
		}
		isCharged, err := e.isChargedFor(entry)
		if isHidden || err != nil {
			return isCharged, err
		} else if !isCharged {
			return false, e.access.CheckRead(entry)
		}
		hiddenRoot = entry
		return true, nil
	})
}

// isChargedFor reports whether the caller has added replicas to a file, or pays for any data below a directory.
func (e PolicyEditor) isChargedFor(entry Entry) (bool, error) {
	if entry.IsDirectory() {
		directory, err := e.reader.getDirectory(entry.Directory)
		return err == nil && directory.summary.users[e.caller.GetName()].account.dataBytes > 0, err
	}
	content, err := e.reader.RequireContent(entry.Content)
	return content.getAddition(e.caller.GetName()).Replicas > 0, err
}
