package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/jointoken"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// Account describes the user that a client acts as.
type Account struct {
	Name string `json:"name"`
	// Role is "user" or "admin".
	Role string `json:"role"`
	// Site is where the client runs.
	Site exnode.Site `json:"site"`
	// Device is the login that the client uses, which can be revoked by itself.
	Device string   `json:"device"`
	Groups []string `json:"groups"`
	// UsedBytes and QuotaBytes are sizes before replication. A quota of zero is unlimited.
	UsedBytes  int64 `json:"used_bytes"`
	QuotaBytes int64 `json:"quota_bytes"`
	// These are the traffic of today and the seven days before. Managers count as read what they hand out read keys for.
	WeekSavedBytes int64 `json:"week_saved_bytes"`
	WeekReadBytes  int64 `json:"week_read_bytes"`
}

// GetAccount returns the caller's name, groups, usage, quota and traffic.
func (c *Client) GetAccount(ctx context.Context) (Account, error) {
	response, err := c.access.GetCaller(ctx, &pb.GetCallerRequest{})
	if err != nil {
		return Account{}, classifyError(err)
	}
	user := response.GetPrincipal()
	return Account{
		Name: user.GetName(), Role: user.GetRole(), Site: c.config.Site, Device: c.dialer.Credentials.Identity.GetDeviceName(), Groups: append([]string{}, user.GetGroups()...),
		UsedBytes: response.GetUsedBytes(), QuotaBytes: user.GetQuotaBytes(),
		WeekSavedBytes: response.GetWeekSavedBytes(), WeekReadBytes: response.GetWeekReadBytes(),
	}, nil
}

// Device is one login of a user.
type Device struct {
	Name       string      `json:"device"`
	Site       exnode.Site `json:"site,omitempty"`
	LoggedInAt time.Time   `json:"logged_in_at,omitzero"`
	// EnrolledBy is the user's own device that created the token, if any.
	EnrolledBy string `json:"enrolled_by,omitempty"`
	// State is "active" or "revoked".
	State string `json:"state"`
}

// CreateDeviceToken returns a token with which "depotfs login" adds one device of the caller at site.
// Unless the caller is an admin, validity is at most a week, and only the last 8 tokens are valid.
func (c *Client) CreateDeviceToken(ctx context.Context, site exnode.Site, validity time.Duration) (string, error) {
	credentials := c.dialer.Credentials
	grant := &pb.Grant{Name: credentials.Identity.Name, Role: string(credentials.Identity.Role), Site: string(site), UseCount: 1}
	token, err := jointoken.Create(ctx, c.access, credentials.Authority, grant, validity)
	if err != nil {
		return "", classifyError(err)
	}
	return token.Encode()
}

// ListDevices returns a user's devices in order of login. An empty user is the caller, and any other needs an admin.
func (c *Client) ListDevices(ctx context.Context, user string) (devices []Device, _ error) {
	principal, err := c.getPrincipal(ctx, cmp.Or(user, c.dialer.Credentials.Identity.Name))
	for _, message := range principal.GetDevices() {
		device := Device{Name: message.GetName(), Site: exnode.Site(message.GetSite()), EnrolledBy: message.GetEnrolledBy(), State: "active"}
		if seconds := message.GetLoginTimeSeconds(); seconds != 0 {
			device.LoggedInAt = time.Unix(seconds, 0).UTC()
		}
		if message.GetRevoked() || principal.GetRevoked() {
			device.State = "revoked"
		}
		devices = append(devices, device)
	}
	return devices, classifyError(err)
}

func (c *Client) getPrincipal(ctx context.Context, name string) (*pb.Principal, error) {
	if name == c.dialer.Credentials.Identity.Name {
		caller, err := c.access.GetCaller(ctx, &pb.GetCallerRequest{})
		return caller.GetPrincipal(), err
	}
	response, err := c.access.ListPrincipals(ctx, &pb.ListPrincipalsRequest{})
	for _, entry := range response.GetEntries() {
		if entry.GetPrincipal().GetName() == name {
			return entry.GetPrincipal(), nil
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: there is no user named %q", ErrNotFound, name))
}

// RevokeDevice ends a login for good, with its unused tokens and the devices that it has enrolled, except for the
// caller's own. user is as for [Client.ListDevices]. It returns the names of the devices that were active before.
func (c *Client) RevokeDevice(ctx context.Context, user, device string) (revoked []string, _ error) {
	user = cmp.Or(user, c.dialer.Credentials.Identity.Name)
	before, err := c.ListDevices(ctx, user)
	// For an empty name, the managers would revoke the whole user.
	if err != nil || device == "" {
		return nil, cmp.Or(err, fmt.Errorf(`%w: %s has no device named %q; see "depotfs user devices"`, ErrNotFound, user, device))
	}
	roles := []string{string(identity.RoleUser), string(identity.RoleAdmin)}
	if _, err := c.access.RevokePrincipal(ctx, &pb.RevokePrincipalRequest{Name: user, Device: device, ExpectedRoles: roles}); err != nil {
		return nil, classifyError(err)
	}
	after, err := c.ListDevices(ctx, user)
	for _, device := range after {
		if device.State == "revoked" && !slices.Contains(before, device) {
			revoked = append(revoked, device.Name)
		}
	}
	return revoked, err
}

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
