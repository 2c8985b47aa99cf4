package catalog

import (
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// fitRestoreToOthersQuotas is called once an entry is back at path. The additions of another user who would exceed
// their quota are withdrawn. If that user's own entries still exceed it, only an admin may restore them.
func (t *transaction) fitRestoreToOthersQuotas(path string) error {
	if t.predatesFormat(4) {
		return nil
	}
	root, err := t.RequireEntry(path)
	if err == nil {
		err = t.unpinRestoredFiles(root)
	}
	if err != nil {
		return err
	}
	for _, user := range slices.Sorted(maps.Keys(t.charges.accounts)) {
		isOverQuota, err := t.isOtherUserOverQuota(user)
		if isOverQuota {
			if err = t.withdrawAdditionsBelow(root, user); err == nil {
				isOverQuota, err = t.isOtherUserOverQuota(user)
			}
		}
		isOwner := root.Owner == user
		if err == nil && root.IsDirectory() {
			var directory *Directory
			directory, err = t.getDirectory(root.Directory)
			isOwner = isOwner || err == nil && directory.summary.users[user].totals != Totals{}
		}
		if err != nil {
			return err
		} else if isOverQuota && isOwner && !t.access.isAdmin {
			return reject(connect.CodeResourceExhausted, "quota exceeded: %s owns entries of %q and has no room for them; restore the other paths in it, or ask an admin", user, path)
		}
	}
	return nil
}

func (t *transaction) isOtherUserOverQuota(user string) (bool, error) {
	if err := t.propagateChanges(); err != nil || user == t.caller.GetName() {
		return false, err
	}
	err := t.checkQuota(user, t.charges.accounts[user])
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		return true, nil
	}
	return false, err
}

// withdrawAdditionsBelow trims what user has added to other users' files, until half of the command's work is done.
func (t *transaction) withdrawAdditionsBelow(root Entry, user string) error {
	editor, trim := t.NewPolicyEditor(&pb.Caller{Name: user}, nil), PolicyChange{IsTrim: true}
	for entry, err := range t.scanTree(root, Walk{Descend: editor.isChargedFor}) {
		if err != nil || t.budget.exceedsFraction(2) {
			return err
		} else if !entry.IsFile() || entry.Owner == user {
			continue
		}
		original, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		content := original.withoutRulePins()
		if policy, trimErr := trim.withdrawAddition(content, user); trimErr == nil && content.getAddition(user).Replicas > 0 {
			content.setSharedPolicy(policy, user, trim)
			content = t.restoreRulePins(content, original)
			t.writeContent(&content)
			t.setReassessOffset(ExtentID{Content: content.ID})
		}
	}
	return nil
}
