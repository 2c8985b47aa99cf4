package catalog

import (
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A group of users has no row of its own. Each principal lists its groups, so a
// permission check reads one row, and a group exists while it has a member.

// maxGroupsPerUser bounds the size of a row that every permission check reads.
const maxGroupsPerUser = 256

// GetUserGroups returns the sorted members of each group. It leaves out revoked users.
func (r *reader) GetUserGroups() (map[string][]string, error) {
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
	return membersByGroup, nil
}

// GroupExists reports whether a group has a member. It reads every principal.
func (r *reader) GroupExists(group string) (bool, error) {
	membersByGroup, err := r.GetUserGroups()
	return len(membersByGroup[group]) > 0, err
}

func (t *transaction) changeUserGroup(request *pb.ChangeUserGroupRequest) error {
	group := request.GetGroup()
	if err := identity.ValidateName(group); err != nil {
		return reject(connect.CodeInvalidArgument, "group: %v", err)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.GetUsers()))) {
		user, err := t.RequirePrincipal(name, string(identity.RoleUser), string(identity.RoleAdmin))
		if err != nil {
			return err
		}
		switch index, isMember := slices.BinarySearch(user.GetGroups(), group); {
		case request.GetRemove() && !isMember: // a mistyped group must not look like a withdrawal of access
			return reject(connect.CodeNotFound, "%s is not a member of the group %q", name, group)
		case request.GetRemove():
			user.Groups = slices.Delete(user.Groups, index, index+1)
		case isMember:
		case len(user.GetGroups()) == maxGroupsPerUser:
			return reject(connect.CodeFailedPrecondition, "%s is already in %d groups, which is the limit", name, maxGroupsPerUser)
		default:
			user.Groups = slices.Insert(user.Groups, index, group)
		}
		t.writePrincipal(user)
	}
	t.recordChange(Change{Kind: TreeExposed, Path: rootPath})
	return nil
}
