package catalog

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Each principal lists its groups, so a permission check reads one row. A group exists while it has a member, an owner or a quota.

// maxGroupsPerUser bounds the size of a row that every permission check reads.
const maxGroupsPerUser = 256

func encodeGroupKey(name string) key { return newKey(tableGroup).withString(name) }

// getGroup returns a record with only the name if the group has none.
func (r *reader) getGroup(name string) (*pb.GroupRecord, error) {
	if r.predatesFormat(5) {
		return &pb.GroupRecord{Name: name}, nil
	}
	group, _, err := rowstore.Get(&r.rows, encodeGroupKey(name), rowstore.DecodeMessage[pb.GroupRecord])
	return cmp.Or(group, &pb.GroupRecord{Name: name}), err
}

func (t *transaction) writeGroup(group *pb.GroupRecord) {
	if isConfigured(group) || len(group.GetFormerMemberBytes()) > 0 {
		t.setMessage(encodeGroupKey(group.GetName()), group)
	} else if !t.predatesFormat(5) {
		t.deleteRow(encodeGroupKey(group.GetName()))
	}
}

func isConfigured(group *pb.GroupRecord) bool {
	return group.GetOwner() != "" || group.GetQuotaBytes() != 0
}

// getMembersByGroup returns the sorted members of each group that exists. It leaves out revoked users.
func (r *reader) getMembersByGroup() (map[string][]string, error) {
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
	for group, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableGroup)), rowstore.DecodeMessage[pb.GroupRecord]) {
		if err != nil {
			return nil, err
		} else if isConfigured(group) && membersByGroup[group.GetName()] == nil {
			membersByGroup[group.GetName()] = []string{}
		}
	}
	return membersByGroup, nil
}

// ListUserGroups returns the groups in name order.
func (r *reader) ListUserGroups() (groups []*pb.ListUserGroupsResponse_Group, _ error) {
	membersByGroup, err := r.getMembersByGroup()
	for _, name := range slices.Sorted(maps.Keys(membersByGroup)) {
		group, groupErr := r.getGroup(name)
		usedBytes, _, usageErr := r.sumGroupUsage(group, nil)
		err = cmp.Or(err, groupErr, usageErr)
		groups = append(groups, &pb.ListUserGroupsResponse_Group{
			Name: name, Members: membersByGroup[name], Owner: group.GetOwner(), QuotaBytes: group.GetQuotaBytes(), UsedBytes: usedBytes,
		})
	}
	return groups, err
}

// checkGroupExists reads every principal.
func (r *reader) checkGroupExists(group string) error {
	membersByGroup, err := r.getMembersByGroup()
	if err == nil && membersByGroup[group] == nil {
		return reject(connect.CodeNotFound, "there is no group named %q", group)
	}
	return err
}

func (t *transaction) configureUserGroup(request *pb.ConfigureUserGroupRequest) error {
	group, err := t.getGroup(request.GetGroup())
	if err := cmp.Or(err, t.checkGroupExists(request.GetGroup()), validateQuota(request.GetQuotaBytes())); err != nil {
		return err
	}
	if owner := request.GetOwner(); owner != "" {
		_, err = t.RequirePrincipal(owner, string(identity.RoleUser), string(identity.RoleAdmin))
	}
	group.Owner, group.QuotaBytes = *cmp.Or(request.Owner, &group.Owner), *cmp.Or(request.QuotaBytes, &group.QuotaBytes)
	t.writeGroup(group)
	return err
}

func (t *transaction) changeUserGroup(request *pb.ChangeUserGroupRequest) error {
	if err := identity.ValidateName(request.GetGroup()); err != nil {
		return reject(connect.CodeInvalidArgument, "group: %v", err)
	}
	group, err := t.getGroup(request.GetGroup())
	if err == nil && !t.access.IsOwner(group.GetOwner()) && !t.predatesFormat(5) {
		return reject(connect.CodePermissionDenied, "%s may not change the members of the group %q: only its owner or an admin can",
			t.caller.GetName(), group.GetName())
	}
	previousBytes, _, usageErr := t.sumGroupUsage(group, nil)
	err = cmp.Or(err, usageErr)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.GetUsers()))) {
		if err == nil {
			err = t.changeMembership(group, name, request.GetRemove())
		}
	}
	t.writeGroup(group)
	t.recordChange(Change{Kind: TreeExposed, Path: rootPath})
	if err != nil || t.access.isAdmin {
		return err
	}
	usedBytes, _, err := t.sumGroupUsage(group, nil) // a new member may own files with the group already
	return cmp.Or(err, checkGroupGrowth(group, previousBytes, usedBytes))
}

func (t *transaction) changeMembership(group *pb.GroupRecord, name string, isRemoval bool) error {
	user, err := t.RequirePrincipal(name, string(identity.RoleUser), string(identity.RoleAdmin))
	root, rootErr := t.getDirectory(rootDirectory)
	if err := cmp.Or(err, rootErr); err != nil {
		return err
	}
	delete(group.FormerMemberBytes, name)
	switch index, isMember := slices.BinarySearch(user.GetGroups(), group.GetName()); {
	case isRemoval && !isMember: // a mistyped group must not look like a withdrawal of access
		return reject(connect.CodeNotFound, "%s is not a member of the group %q", name, group.GetName())
	case isRemoval:
		user.Groups = slices.Delete(user.Groups, index, index+1)
		if byteCount := root.summary.groups[groupShare{group.GetName(), name}]; byteCount > 0 {
			formerBytes := map[string]int64{name: byteCount}
			maps.Copy(formerBytes, group.GetFormerMemberBytes())
			group.FormerMemberBytes = formerBytes
		}
	case isMember:
	case len(user.GetGroups()) == maxGroupsPerUser:
		return reject(connect.CodeFailedPrecondition, "%s is already in %d groups, which is the limit", name, maxGroupsPerUser)
	default:
		user.Groups = slices.Insert(user.Groups, index, group.GetName())
	}
	t.writePrincipal(user)
	return nil
}
