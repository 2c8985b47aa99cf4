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
)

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
