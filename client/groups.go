package client

import (
	"context"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// Group is a group of users.
type Group struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
	// Owner may add and remove members. It is empty if only admins may.
	Owner string `json:"owner,omitempty"`
	// UsedBytes is the size of the members' files that have the group, before replication. A quota of zero is unlimited.
	UsedBytes  int64 `json:"used_bytes"`
	QuotaBytes int64 `json:"quota_bytes"`
	// IsCounting means that UsedBytes still lacks files which an earlier release has saved.
	IsCounting bool `json:"is_counting,omitempty"`
}

// ListGroups returns the groups in name order.
func (c *Client) ListGroups(ctx context.Context) (groups []Group, _ error) {
	response, err := c.access.ListUserGroups(ctx, &pb.ListUserGroupsRequest{})
	for _, group := range response.GetGroups() {
		groups = append(groups, Group{
			Name: group.GetName(), Members: append([]string{}, group.GetMembers()...), Owner: group.GetOwner(),
			UsedBytes: group.GetUsedBytes(), QuotaBytes: group.GetQuotaBytes(), IsCounting: response.GetIsCounting(),
		})
	}
	return groups, classifyError(err)
}

// AddGroupMembers adds all the users or none. It needs the group's owner, or an admin, who thus also creates a group.
func (c *Client) AddGroupMembers(ctx context.Context, group string, users ...string) error {
	_, err := c.access.ChangeUserGroup(ctx, &pb.ChangeUserGroupRequest{RequestId: managerclient.NewRequestID(), Group: group, Users: users})
	return classifyError(err)
}

// RemoveGroupMembers removes all the users or none. It needs the group's owner or an admin.
func (c *Client) RemoveGroupMembers(ctx context.Context, group string, users ...string) error {
	request := &pb.ChangeUserGroupRequest{RequestId: managerclient.NewRequestID(), Group: group, Users: users, Remove: true}
	_, err := c.access.ChangeUserGroup(ctx, request)
	return classifyError(err)
}

// SetGroupOwner needs an admin. An empty owner leaves the group to the admins.
func (c *Client) SetGroupOwner(ctx context.Context, group, owner string) error {
	request := &pb.ConfigureUserGroupRequest{RequestId: managerclient.NewRequestID(), Group: group, Owner: &owner}
	_, err := c.access.ConfigureUserGroup(ctx, request)
	return classifyError(err)
}

// SetGroupQuota needs an admin. Zero means unlimited.
func (c *Client) SetGroupQuota(ctx context.Context, group string, quotaBytes int64) error {
	request := &pb.ConfigureUserGroupRequest{RequestId: managerclient.NewRequestID(), Group: group, QuotaBytes: &quotaBytes}
	_, err := c.access.ConfigureUserGroup(ctx, request)
	return classifyError(err)
}
