package accounting

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A group is charged the size of its members' files that have the group, outside the trash. Anyone may save a file that
// inherits a group, so a summary keeps those sizes by owner. The root's summary is then the account of every group.

const (
	// GroupBackfillBatchSize is the number of entries of an earlier format that one tick counts.
	GroupBackfillBatchSize = 8192
	// AllEntriesCounted is a groupCountCursor that follows every key.
	AllEntriesCounted = "\xff"
)

// GroupShare selects the files of one owner that have one group.
type GroupShare struct{ Group, Owner string }

// GroupBytes has no zero values.
type GroupBytes map[GroupShare]int64

// Add adds byteCount, which may be negative, to a share.
func (g *GroupBytes) Add(share GroupShare, byteCount int64) {
	if *g == nil {
		*g = GroupBytes{}
	}
	if (*g)[share] += byteCount; (*g)[share] == 0 {
		delete(*g, share)
	}
}

func (g *GroupBytes) addAll(other GroupBytes, sign int64) {
	for share, byteCount := range other {
		g.Add(share, sign*byteCount)
	}
}

func (g GroupBytes) listShares() []GroupShare {
	return slices.SortedFunc(maps.Keys(g), func(a, b GroupShare) int {
		return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Owner, b.Owner))
	})
}

// IsCountingGroups reports whether the groups' usage still lacks files of an earlier format.
func (r *Reader) IsCountingGroups() bool { return r.GroupCountCursor != AllEntriesCounted }

// SumGroupUsage returns the bytes that count against a group's quota, now and without change, which has been applied.
// A former member's files count up to their size at the removal, so that neither frees the quota nor lets that user fill it.
func (r *Reader) SumGroupUsage(group *pb.GroupRecord, change GroupBytes) (usedBytes, previousBytes int64, _ error) {
	root, err := r.GetDirectory(core.RootDirectory)
	if err != nil {
		return 0, 0, err
	}
	shares := GroupBytes{}
	maps.Copy(shares, change)
	maps.Copy(shares, root.Summary.Groups)
	maps.DeleteFunc(shares, func(share GroupShare, _ int64) bool { return share.Group != group.GetName() })
	for _, share := range shares.listShares() {
		owner, _, err := r.GetPrincipal(share.Owner)
		if err != nil {
			return 0, 0, err
		}
		current, previous := root.Summary.Groups[share], root.Summary.Groups[share]-change[share]
		if limit := group.GetFormerMemberBytes()[share.Owner]; !slices.Contains(owner.GetGroups(), share.Group) {
			current, previous = min(current, limit), min(previous, limit)
		}
		usedBytes, previousBytes = usedBytes+current, previousBytes+previous
	}
	return usedBytes, previousBytes, nil
}

// CheckGroupQuotas rejects a user's command that has raised a group's usage past its quota. As
// with users' quotas, an admin may do so with the files of others.
func (t *Transaction) CheckGroupQuotas() error {
	var checked string
	for _, share := range t.Charges.groups.listShares() {
		if share.Group == checked || t.Charges.groups[share] < 0 || t.IsAdmin() && share.Owner != t.Caller.GetName() {
			continue
		}
		checked = share.Group
		if err := t.CheckGroupQuota(share.Group, t.Charges.groups, 0); err != nil {
			return err
		}
	}
	return nil
}

// CheckGroupQuota checks change, which has been applied, together with addedBytes, which have not.
func (r *Reader) CheckGroupQuota(name string, change GroupBytes, addedBytes int64) error {
	group, err := r.GetGroup(name)
	if err != nil || group.GetQuotaBytes() == 0 {
		return err
	}
	usedBytes, previousBytes, err := r.SumGroupUsage(group, change)
	return cmp.Or(err, CheckGroupGrowth(group, previousBytes, usedBytes+addedBytes))
}

// CheckGroupGrowth rejects a group's usage that has risen past its quota.
func CheckGroupGrowth(group *pb.GroupRecord, before, after int64) error {
	if quota := group.GetQuotaBytes(); quota == 0 || after <= before || after <= quota {
		return nil
	}
	return core.Reject(connect.CodeResourceExhausted, "quota exceeded: the group %s uses %v of %v, and needs %v more",
		group.GetName(), units.Size(before), units.Size(group.GetQuotaBytes()), units.Size(after-before))
}
