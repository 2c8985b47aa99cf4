package accounting

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/principals"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Each principal lists its groups, so a permission check reads one row. A group exists while it has a member, an owner or a quota.

func encodeGroupKey(name string) core.Key { return core.NewKey(core.TableGroup).WithString(name) }

// GetGroup returns a record with only the name if the group has none.
func (r *Reader) GetGroup(name string) (*pb.GroupRecord, error) {
	if r.PredatesFormat(5) {
		return &pb.GroupRecord{Name: name}, nil
	}
	group, _, err := rowstore.Get(&r.Rows, encodeGroupKey(name), rowstore.DecodeMessage[pb.GroupRecord])
	return cmp.Or(group, &pb.GroupRecord{Name: name}), err
}

// WriteGroup stores a group's record, or deletes one that has only a name.
func (t *Transaction) WriteGroup(group *pb.GroupRecord) {
	if isConfigured(group) || len(group.GetFormerMemberBytes()) > 0 {
		t.SetMessage(encodeGroupKey(group.GetName()), group)
	} else if !t.PredatesFormat(5) {
		t.DeleteRow(encodeGroupKey(group.GetName()))
	}
}

func isConfigured(group *pb.GroupRecord) bool {
	return group.GetOwner() != "" || group.GetQuotaBytes() != 0
}

// getMembersByGroup returns the sorted members of each group that exists. It leaves out revoked users.
func (r *Reader) getMembersByGroup() (map[string][]string, error) {
	membersByGroup := map[string][]string{}
	for principal, err := range r.ScanPrincipals() {
		if err != nil {
			return nil, err
		}
		if !principal.GetRevoked() {
			for _, group := range principal.GetGroups() {
				membersByGroup[group] = append(membersByGroup[group], principal.GetName())
			}
		}
	}
	for group, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableGroup)), rowstore.DecodeMessage[pb.GroupRecord]) {
		if err != nil {
			return nil, err
		} else if isConfigured(group) && membersByGroup[group.GetName()] == nil {
			membersByGroup[group.GetName()] = []string{}
		}
	}
	return membersByGroup, nil
}

// ListUserGroups returns the groups in name order.
func (r *Reader) ListUserGroups() (groups []*pb.ListUserGroupsResponse_Group, _ error) {
	membersByGroup, err := r.getMembersByGroup()
	for _, name := range slices.Sorted(maps.Keys(membersByGroup)) {
		group, groupErr := r.GetGroup(name)
		usedBytes, _, usageErr := r.SumGroupUsage(group, nil)
		err = cmp.Or(err, groupErr, usageErr)
		groups = append(groups, &pb.ListUserGroupsResponse_Group{
			Name: name, Members: membersByGroup[name], Owner: group.GetOwner(), QuotaBytes: group.GetQuotaBytes(), UsedBytes: usedBytes,
		})
	}
	return groups, err
}

// CheckGroupExists reads every principal.
func (r *Reader) CheckGroupExists(group string) error {
	membersByGroup, err := r.getMembersByGroup()
	if err == nil && membersByGroup[group] == nil {
		return core.Reject(connect.CodeNotFound, "there is no group named %q", group)
	}
	return err
}

// ConfigureUserGroup executes the command that sets a group's owner or quota.
func (t *Transaction) ConfigureUserGroup(request *pb.ConfigureUserGroupRequest) error {
	group, err := t.GetGroup(request.GetGroup())
	if err := cmp.Or(err, t.CheckGroupExists(request.GetGroup()), principals.ValidateQuota(request.GetQuotaBytes())); err != nil {
		return err
	}
	if owner := request.GetOwner(); owner != "" {
		_, err = t.RequirePrincipal(owner, string(identity.RoleUser), string(identity.RoleAdmin))
	}
	group.Owner, group.QuotaBytes = *cmp.Or(request.Owner, &group.Owner), *cmp.Or(request.QuotaBytes, &group.QuotaBytes)
	t.WriteGroup(group)
	return err
}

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
	setNonzero(g, share, (*g)[share]+byteCount)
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
