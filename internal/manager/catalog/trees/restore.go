package trees

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/trash"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// checkOverwrittenItemStaysProtected confines a user who could overwrite another user's file,
// but not remove it, to restoring it into its directory. Anywhere else that user could purge it.
func (t *Transaction) checkOverwrittenItemStaysProtected(item trash.Item, destination privacy.Target) error {
	if t.PredatesFormat(4) || !item.Overwritten || t.Access.IsOwner(item.Entry.Owner) || t.Access.Permits(namespace.RightUnlink, item.Entry) {
		return nil
	}
	parentPath, _ := core.SplitPath(destination.Path)
	if former := item.Entry.Above; parentPath == former.Path && destination.Ancestor.Path == former.Path && destination.Ancestor.GetProtection() == former.GetProtection() {
		return nil
	}
	return core.Reject(connect.CodePermissionDenied, "%s may not take the overwritten %q out of its directory; its owner %s can restore it", t.Caller.GetName(), item.Entry.Path, item.Entry.Owner)
}

// RestoreTrash executes the command that brings back an item of the trash, or a part of one.
func (t *Transaction) RestoreTrash(request *pb.RestoreTrashRequest) (*pb.RestoreTrashResponse, error) {
	path := string(request.GetPath())
	destinationPath := cmp.Or(string(request.GetDestination()), path)
	if err := cmp.Or(core.ValidatePath(path), core.ValidatePath(destinationPath)); err != nil {
		return nil, err
	}
	item, err := t.FindLatestTrashItem(t.Access, path, core.TrashID(request.GetId()))
	if err != nil {
		return nil, err
	}
	t.Reservations.IsDeferred = true // until the owners of the new entries are known
	destination, err := t.FindTarget(destinationPath)
	if err == nil && destination.Existing != nil {
		err = core.Reject(connect.CodeAlreadyExists, "%q exists; move it away, or restore to another path", destinationPath)
	}
	if err == nil && destinationPath != path && !t.PredatesFormat(3) {
		err = t.Access.CheckNotShared(item.Entry, "restore, to another path,")
	}
	if err == nil {
		err = t.checkOverwrittenItemStaysProtected(item, destination)
	}
	totals, countErr := t.CountListableTree(item.Entry)
	if err := cmp.Or(err, countErr, t.CheckPathLengths(item.Entry, destinationPath)); err != nil {
		return nil, err
	}
	isIncomplete, err := t.HasLostPart(item)
	if err != nil {
		return nil, err
	}
	if item.Entry.Parent == core.TrashDirectory {
		t.ForgetTrashItem(item)
	} else if !t.PredatesFormat(4) {
		t.KeepFormerPathsThrough(item.Entry)
	}
	if t.PredatesFormat(3) {
		item.Entry.Above = namespace.DecodeAncestors(path, trash.ListFormat2Ancestors(trash.FindFormat2PrivateAncestor(item.Entry)))
	}
	entry, err := t.WithCurrentAncestors(t.Access, item.Entry, true)
	if err := cmp.Or(err, t.CheckSymlinkPath(entry, destinationPath), t.ReviveParents(destination, item.Entry, int(request.GetDepth()))); err != nil {
		return nil, err
	}
	if err := t.CheckTargetNotReserved(destination, entry.Owner); err != nil {
		return nil, err
	}
	if !t.PredatesFormat(6) {
		entry.RestoreRevision = t.Revision()
	}
	if err := cmp.Or(t.AttachEntry(entry, destination), t.PropagateChanges()); err != nil {
		return nil, err
	}
	uploadID := core.UploadID(request.GetUploadId())
	if err := cmp.Or(t.restoreOpenName(item, destinationPath), t.MarkRestoredPart(uploadID, destinationPath)); err != nil {
		return nil, err
	} else if err := t.recordRestoredPart(request, item, isIncomplete); err != nil {
		return nil, err
	}
	// Uploads may have been granted the space that the trash occupies.
	err = cmp.Or(t.fitRestoreToOthersQuotas(destinationPath), t.AdmitChange(t.Space, t.Charges.Space.Live))
	return &pb.RestoreTrashResponse{Entries: totals.CountEntries(), Bytes: totals.Bytes, RestrictedEntries: t.RestrictedCount, IsIncomplete: isIncomplete}, err
}

// restoreOpenName follows the restore of an item to path. A file from a removed directory has its open name in that.
func (t *Transaction) restoreOpenName(item trash.Item, path string) error {
	if item.Entry.Parent == core.TrashDirectory {
		return t.AddOpenName(path, item.FileMarks)
	}
	return t.MoveOpenName(item.Entry, path, nil)
}

// fitRestoreToOthersQuotas is called once an entry is back at path. The additions of another user who would exceed
// their quota, or the pool, are withdrawn. If that user's own entries still exceed it, only an admin may restore them.
func (t *Transaction) fitRestoreToOthersQuotas(path string) error {
	if t.PredatesFormat(4) {
		return nil
	}
	root, err := t.RequireEntry(path)
	if err == nil {
		err = t.unpinRestoredFiles(root)
	}
	if err != nil {
		return err
	}
	for _, user := range slices.Sorted(maps.Keys(t.Charges.Accounts)) {
		isOverQuota, err := t.isOtherUserOverQuota(user)
		if isOverQuota || err == nil && user != t.Caller.GetName() && !t.PredatesFormat(6) && t.AdmitChange(t.Space, t.Charges.Space.Live) != nil {
			if err = t.withdrawAdditionsBelow(root, user); err == nil {
				isOverQuota, err = t.isOtherUserOverQuota(user)
			}
		}
		isOwner := root.Owner == user
		if err == nil && root.IsDirectory() {
			var directory *accounting.Directory
			directory, err = t.GetDirectory(root.Directory)
			isOwner = isOwner || err == nil && directory.Summary.Users[user].Totals != accounting.Totals{}
		}
		if err != nil {
			return err
		} else if isOverQuota && isOwner && !t.Access.IsAdmin {
			return core.Reject(connect.CodeResourceExhausted, "quota exceeded: %s owns entries of %q and has no room for them; restore the other paths in it, or ask an admin", user, path)
		}
	}
	return nil
}

func (t *Transaction) isOtherUserOverQuota(user string) (bool, error) {
	if err := t.PropagateChanges(); err != nil || user == t.Caller.GetName() {
		return false, err
	}
	err := t.CheckQuota(user, t.Charges.Accounts[user])
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		return true, nil
	}
	return false, err
}

// withdrawAdditionsBelow trims what user has added to other users' files, until half of the command's work is done.
func (t *Transaction) withdrawAdditionsBelow(root namespace.Entry, user string) error {
	editor, trim := t.NewPolicyEditor(&pb.Caller{Name: user}, nil), replication.PolicyChange{IsTrim: true}
	quotas := t.NewQuotaLedger(t.Charges.Accounts)
	for entry, err := range t.ScanTree(root, namespace.Walk{Descend: editor.IsChargedFor}) {
		if err != nil || t.Budget.ExceedsFraction(2) {
			return cmp.Or(err, quotas.Err)
		} else if !entry.IsFile() || entry.Owner == user {
			continue
		}
		original, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		}
		content := original.WithoutRulePins()
		if policy, trimErr := trim.WithdrawAddition(content, user); trimErr == nil && content.GetAddition(user).Replicas > 0 {
			content.SetSharedPolicy(policy, user, trim, quotas)
			content = t.RestoreRulePins(content, original)
			t.WriteContent(&content)
			t.SetReassessOffset(core.ExtentID{Content: content.ID})
		}
	}
	return quotas.Err
}

// unpinRestoredFiles withdraws the rules' pins at or below root if the restore exceeds the space or a quota, until half of the
// command's work is done. The rules then pin what fits.
func (t *Transaction) unpinRestoredFiles(root namespace.Entry) error {
	if t.PredatesFormat(5) {
		return nil
	}
	refusal := t.AdmitChange(t.Space, t.Charges.Space.Live)
	for _, user := range slices.Sorted(maps.Keys(t.Charges.Accounts)) {
		refusal = cmp.Or(refusal, t.CheckQuota(user, t.Charges.Accounts[user]))
	}
	if connect.CodeOf(refusal) != connect.CodeResourceExhausted {
		return refusal
	}
	hasPins := func(directory namespace.Entry) (bool, error) {
		counts, err := t.ListRuleCounts(directory.Directory)
		return len(counts) > 0, err
	}
	for entry, err := range t.ScanTree(root, namespace.Walk{Descend: hasPins}) {
		if err != nil || t.Budget.ExceedsFraction(2) {
			return cmp.Or(err, t.PropagateChanges())
		} else if !entry.IsFile() {
			continue
		}
		content, err := t.RequireContent(entry.Content)
		if err != nil {
			return err
		} else if len(content.RulePins) > 0 {
			content.FormerRuleSites = content.Policy.RuleSites
			t.WriteContent(new(content.WithoutRulePins()))
			t.SetReassessOffset(core.ExtentID{Content: content.ID})
		}
	}
	return t.PropagateChanges()
}
