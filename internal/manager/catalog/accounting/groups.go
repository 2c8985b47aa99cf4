package accounting

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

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
