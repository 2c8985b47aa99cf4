package namespace

import (
	"cmp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
)

// WithdrawRefusedAdditions returns replaced, the content of entry, without the additions of other users that successor
// cannot inherit. It writes no content.
func (t *Transaction) WithdrawRefusedAdditions(entry *Entry, replaced replication.Content, successor Entry) (replication.Content, error) {
	for _, addition := range replaced.Additions {
		if addition.User == t.Caller.GetName() || t.PredatesFormat(4) {
			continue
		}
		switch err := t.checkInheritedAddition(entry, replaced, addition, successor); {
		case err == nil:
			continue
		case connect.CodeOf(err) != connect.CodeResourceExhausted && connect.CodeOf(err) != connect.CodePermissionDenied:
			return replaced, err
		}
		trim := replication.PolicyChange{IsTrim: true}
		if policy, err := trim.WithdrawAddition(replaced, addition.User); err == nil {
			resized, quotas := replaced, t.NewQuotaLedger(t.Charges.Accounts)
			resized.Size = successor.Size
			resized.SetSharedPolicy(policy, addition.User, trim, quotas)
			replaced.Policy, replaced.Additions, t.WriteErr = resized.Policy, resized.Additions, cmp.Or(t.WriteErr, quotas.Err)
		}
		// The file's owner is charged for the replicas that others' pins still need.
		replaced.Additions = slices.DeleteFunc(slices.Clone(replaced.Additions), func(other accounting.ReplicaAddition) bool { return other.User == addition.User })
	}
	return replaced, nil
}

// checkInheritedAddition fails if the addition's user may not read entry or successor, lacks the quota, or may not write it and the pool lacks the space.
func (t *Transaction) checkInheritedAddition(entry *Entry, replaced replication.Content, addition accounting.ReplicaAddition, successor Entry) error {
	size := successor.Size
	if size > replaced.Size {
		if err := t.PropagateChanges(); err != nil {
			return err
		}
		growth := accounting.Account{DataBytes: (size - replaced.Size) * int64(addition.Replicas)}
		if err := t.CheckQuota(addition.User, t.Charges.Accounts[addition.User].Add(growth)); err != nil {
			return err
		}
	}
	if t.PredatesFormat(6) {
		return nil
	}
	access, err := t.NewUserAccess(addition.User)
	if access.ignoresRestore, successor.Above = true, entry.Above; err == nil && !access.MayWrite(successor) {
		err = access.CheckRead(successor)
	}
	if err != nil || access.MayWrite(*entry) {
		return err
	} else if err := cmp.Or(access.CheckRead(*entry), t.PropagateChanges()); err != nil {
		return err
	}
	if t.Saving.IsStaged { // replaced keeps its space until the publication
		replaced.Size = 0
	}
	base := exnode.Policy{MinReplicas: replaced.Policy.MinReplicas, TargetReplicas: replaced.Policy.MinReplicas}
	added := exnode.Policy{MinReplicas: base.MinReplicas, TargetReplicas: base.TargetReplicas, PinnedSites: addition.PinnedSites}
	if addition.Replicas > 0 { // the later additions are checked later
		added.TargetReplicas = replaced.Policy.TargetReplicas
		for _, later := range slices.Backward(replaced.Additions) {
			if later.User == addition.User {
				break
			}
			added.TargetReplicas -= later.Replicas
		}
	}
	addedBytes, upload := max(0, size-replaced.Size), t.Saving.Upload
	return t.AdmitChange(t.Space, admission.SumDemands(
		t.Charges.Space.Live, admission.NewDemand(upload.Policy, -min(upload.GetReservedBytes(), t.InsertedBytes)),
		admission.NewDemand(added, addedBytes), admission.NewDemand(base, -addedBytes),
	))
}

// SavesWithRetention reports whether a new child of parent is the root of an upload with a retention, or is saved by one in such a tree.
func (t *Transaction) SavesWithRetention(parent Entry, name string) bool {
	upload := t.Saving.Upload
	return upload.Policy.Retention > 0 && !t.PredatesFormat(6) && (parent.HasRetention || core.JoinPath(parent.Path, name) == upload.Root)
}

// GetExpiryTime returns when the entry's content expires, or zero for never. A restore voids an earlier expiry without rewriting the contents.
func (e Entry) GetExpiryTime(content replication.Content) core.Time {
	if e.RestoreRevision > max(content.Revisions.GetLastSave(), content.Revisions.Retention) {
		return 0
	}
	return content.ExpiresAt
}

// DropVoidExpiry rewrites the content of entry if a restore has voided its expiry.
func (t *Transaction) DropVoidExpiry(entry Entry, content *replication.Content) {
	if entry.GetExpiryTime(*content) != content.ExpiresAt {
		t.SetExpiryTime(content, 0)
		t.WriteContent(content)
	}
}
