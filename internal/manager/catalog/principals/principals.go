package principals

import (
	"cmp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A principal is a user or a node. All share one namespace, and a name keeps
// its role forever, because ownership and revocation go by name alone.

func encodePrincipalKey(name string) core.Key {
	return core.NewKey(core.TablePrincipal).WithString(name)
}

// GetPrincipal returns the user or node with the given name.
func (r *Reader) GetPrincipal(name string) (*pb.Principal, bool, error) {
	return rowstore.Get(&r.Rows, encodePrincipalKey(name), rowstore.DecodeMessage[pb.Principal])
}

// RequirePrincipal fails with CodeNotFound unless the name belongs to a principal with one of the roles.
func (r *Reader) RequirePrincipal(name string, roles ...string) (*pb.Principal, error) {
	principal, found, err := r.GetPrincipal(name)
	if err == nil && (!found || !slices.Contains(roles, principal.GetRole())) {
		err = core.Reject(connect.CodeNotFound, "there is no %s named %q", strings.Join(roles, " or "), name)
	}
	return principal, err
}

// ScanPrincipals iterates over the users and nodes in name order.
func (r *Reader) ScanPrincipals() core.Scan[*pb.Principal] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TablePrincipal)), rowstore.DecodeMessage[pb.Principal])
}

// CheckNotRevoked orders a caller's requests with their revocation. The check of each
// certificate is not enough, because its manager may not have applied the revocation yet.
func (r *Reader) CheckNotRevoked(caller *pb.Caller, acceptsUnknownLogin bool) error {
	if caller.GetName() == "" { // the manager's own work
		return nil
	}
	switch principal, _, err := r.GetPrincipal(caller.GetName()); {
	case principal.GetRevoked():
		return core.Reject(connect.CodePermissionDenied, "%s is revoked", caller.GetName())
	case findDevice(principal, caller.GetDevice()).GetRevoked():
		return core.Reject(connect.CodePermissionDenied, "this device of %s is revoked", caller.GetName())
	case err != nil || acceptsUnknownLogin:
		return err
	default:
		return r.checkLoginKnown(caller, principal)
	}
}

// ScanRevokedNames iterates over the names of the revoked principals and devices.
func (r *Reader) ScanRevokedNames() core.Scan[string] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableRevoked)), rowstore.DecodeKeySuffix)
}

// WritePrincipal stores a principal, and lists its name if it is revoked.
func (t *Transaction) WritePrincipal(principal *pb.Principal) {
	t.SetMessage(encodePrincipalKey(principal.GetName()), principal)
	if principal.GetRevoked() {
		t.SetRow(core.NewKey(core.TableRevoked).WithString(principal.GetName()), nil)
	}
}

// AddPrincipal executes the command that adds a user or node without a token.
func (t *Transaction) AddPrincipal(principal *pb.Principal) error {
	if _, err := t.claimName(principal.GetName(), &pb.Grant{Role: principal.GetRole(), Site: principal.GetSite()}); err != nil {
		return err
	}
	t.WritePrincipal(principal)
	return nil
}

// claimName returns the principal that the bearer of grant would become under name. A name
// in use can be claimed only by a grant that states it, as for a user's second computer.
func (t *Transaction) claimName(name string, grant *pb.Grant) (*pb.Principal, error) {
	subject := getGrantedIdentity(name, grant)
	if err := subject.Validate(); err != nil {
		return nil, err
	}
	existing, found, err := t.GetPrincipal(name)
	switch {
	case !found:
		return &pb.Principal{Name: name, Role: grant.GetRole(), Site: grant.GetSite()}, err
	case existing.GetRevoked():
		return nil, core.Reject(connect.CodeFailedPrecondition, "the name %q is revoked and cannot be used again", name)
	// Two managers with one name would share one vote.
	case grant.GetName() == "" || existing.GetRole() != grant.GetRole() || subject.Role == identity.RoleManager,
		subject.Role.IsNode() && existing.GetSite() != grant.GetSite():
		return nil, core.Reject(connect.CodeFailedPrecondition, "the name %q is in use (%s at %s); choose another", name, existing.GetRole(), existing.GetSite())
	default:
		return existing, nil
	}
}

func getGrantedIdentity(name string, grant *pb.Grant) identity.Identity {
	return identity.Identity{Role: identity.Role(grant.GetRole()), Name: name, Site: exnode.Site(grant.GetSite())}
}

// RevokePrincipal executes the command that revokes a user, a node, or one device of a user.
func (t *Transaction) RevokePrincipal(request *pb.RevokePrincipalRequest) error {
	if err := t.addUnknownRevocationTarget(request); err != nil {
		return err
	}
	principal, err := t.RequirePrincipal(request.GetName(), request.GetExpectedRoles()...)
	if err != nil {
		return err
	}
	if request.GetDevice() != "" {
		return t.revokeDevice(principal, request.GetDevice())
	}
	// With CheckNotRevoked, this always leaves one admin, even if two revoke each other at once.
	if principal.GetName() == t.Caller.GetName() {
		return core.Reject(connect.CodeFailedPrecondition, "%s can only be revoked by another admin", principal.GetName())
	}
	principal.Revoked = true
	t.WritePrincipal(principal)
	return nil
}

// ValidateQuota rejects a negative quota.
func ValidateQuota(quotaBytes int64) error {
	if quotaBytes < 0 {
		return core.Reject(connect.CodeInvalidArgument, "quota_bytes %d is negative", quotaBytes)
	}
	return nil
}

// SetQuota executes the command that sets a user's quota.
func (t *Transaction) SetQuota(request *pb.SetQuotaRequest) error {
	principal, err := t.RequirePrincipal(request.GetName(), string(identity.RoleUser), string(identity.RoleAdmin))
	if err := cmp.Or(ValidateQuota(request.GetQuotaBytes()), err); err != nil {
		return err
	}
	principal.QuotaBytes = request.GetQuotaBytes()
	t.WritePrincipal(principal)
	return nil
}
