package namespace

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/changelog"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxGroupsPerUser bounds the size of a row that every permission check reads.
const maxGroupsPerUser = 256

// ChangeUserGroup executes the command that adds users to a group, or removes them.
func (t *Transaction) ChangeUserGroup(request *pb.ChangeUserGroupRequest) error {
	if err := identity.ValidateName(request.GetGroup()); err != nil {
		return core.Reject(connect.CodeInvalidArgument, "group: %v", err)
	}
	group, err := t.GetGroup(request.GetGroup())
	if err == nil && !t.Access.IsOwner(group.GetOwner()) && !t.PredatesFormat(5) {
		return core.Reject(connect.CodePermissionDenied, "%s may not change the members of the group %q: only its owner or an admin can",
			t.Caller.GetName(), group.GetName())
	}
	previousBytes, _, usageErr := t.SumGroupUsage(group, nil)
	err = cmp.Or(err, usageErr)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.GetUsers()))) {
		if err == nil {
			err = t.changeMembership(group, name, request.GetRemove())
		}
	}
	t.WriteGroup(group)
	t.RecordChange(changelog.Change{Kind: changelog.TreeExposed, Path: core.RootPath, Exposure: &changelog.Exposure{Users: request.GetUsers()}})
	if err != nil || t.Access.IsAdmin {
		return err
	}
	usedBytes, _, err := t.SumGroupUsage(group, nil) // a new member may own files with the group already
	return cmp.Or(err, accounting.CheckGroupGrowth(group, previousBytes, usedBytes))
}

func (t *Transaction) changeMembership(group *pb.GroupRecord, name string, isRemoval bool) error {
	user, err := t.RequirePrincipal(name, string(identity.RoleUser), string(identity.RoleAdmin))
	root, rootErr := t.GetDirectory(core.RootDirectory)
	if err := cmp.Or(err, rootErr); err != nil {
		return err
	}
	delete(group.FormerMemberBytes, name)
	switch index, isMember := slices.BinarySearch(user.GetGroups(), group.GetName()); {
	case isRemoval && !isMember: // a mistyped group must not look like a withdrawal of access
		return core.Reject(connect.CodeNotFound, "%s is not a member of the group %q", name, group.GetName())
	case isRemoval:
		user.Groups = slices.Delete(user.Groups, index, index+1)
		if byteCount := root.Summary.Groups[accounting.GroupShare{Group: group.GetName(), Owner: name}]; byteCount > 0 {
			formerBytes := map[string]int64{name: byteCount}
			maps.Copy(formerBytes, group.GetFormerMemberBytes())
			group.FormerMemberBytes = formerBytes
		}
	case isMember:
	case len(user.GetGroups()) == maxGroupsPerUser:
		return core.Reject(connect.CodeFailedPrecondition, "%s is already in %d groups, which is the limit", name, maxGroupsPerUser)
	default:
		user.Groups = slices.Insert(user.Groups, index, group.GetName())
	}
	t.WritePrincipal(user)
	return nil
}
