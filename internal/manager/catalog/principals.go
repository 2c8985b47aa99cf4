package catalog

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A principal is a user or a node. All share one namespace, and a name keeps
// its role forever, because ownership and revocation go by name alone.

func encodePrincipalKey(name string) key { return newKey(tablePrincipal).withString(name) }

// GetPrincipal returns the user or node with the given name.
func (r *reader) GetPrincipal(name string) (*pb.Principal, bool, error) {
	return rowstore.Get(&r.rows, encodePrincipalKey(name), rowstore.DecodeMessage[pb.Principal])
}

// RequirePrincipal fails with CodeNotFound unless the name belongs to a principal with one of the roles.
func (r *reader) RequirePrincipal(name string, roles ...string) (*pb.Principal, error) {
	principal, found, err := r.GetPrincipal(name)
	if err == nil && (!found || !slices.Contains(roles, principal.GetRole())) {
		err = reject(connect.CodeNotFound, "there is no %s named %q", strings.Join(roles, " or "), name)
	}
	return principal, err
}

// ScanPrincipals iterates over the users and nodes in name order.
func (r *reader) ScanPrincipals() Scan[*pb.Principal] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tablePrincipal)), rowstore.DecodeMessage[pb.Principal])
}

// checkNotRevoked orders a caller's requests with their revocation. The check of each
// certificate is not enough, because its manager may not have applied the revocation yet.
func (r *reader) checkNotRevoked(caller *pb.Caller, acceptsUnknownLogin bool) error {
	if caller.GetName() == "" { // the manager's own work
		return nil
	}
	switch principal, _, err := r.GetPrincipal(caller.GetName()); {
	case principal.GetRevoked():
		return reject(connect.CodePermissionDenied, "%s is revoked", caller.GetName())
	case findDevice(principal, caller.GetDevice()).GetRevoked():
		return reject(connect.CodePermissionDenied, "this device of %s is revoked", caller.GetName())
	case err != nil || acceptsUnknownLogin:
		return err
	default:
		return r.checkLoginKnown(caller, principal)
	}
}

// ScanRevokedNames iterates over the names of the revoked principals and devices.
func (r *reader) ScanRevokedNames() Scan[string] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableRevoked)), func(suffix, _ []byte) (string, error) { return string(suffix), nil })
}

func (t *transaction) writePrincipal(principal *pb.Principal) {
	t.setMessage(encodePrincipalKey(principal.GetName()), principal)
	if principal.GetRevoked() {
		t.setRow(newKey(tableRevoked).withString(principal.GetName()), nil)
	}
}

func (t *transaction) addPrincipal(principal *pb.Principal) error {
	if _, err := t.claimName(principal.GetName(), &pb.Grant{Role: principal.GetRole(), Site: principal.GetSite()}); err != nil {
		return err
	}
	t.writePrincipal(principal)
	return nil
}

// claimName returns the principal that the bearer of grant would become under name. A name
// in use can be claimed only by a grant that states it, as for a user's second computer.
func (t *transaction) claimName(name string, grant *pb.Grant) (*pb.Principal, error) {
	subject := getGrantedIdentity(name, grant)
	if err := subject.Validate(); err != nil {
		return nil, err
	}
	existing, found, err := t.GetPrincipal(name)
	switch {
	case !found:
		return &pb.Principal{Name: name, Role: grant.GetRole(), Site: grant.GetSite()}, err
	case existing.GetRevoked():
		return nil, reject(connect.CodeFailedPrecondition, "the name %q is revoked and cannot be used again", name)
	// Two managers with one name would share one vote.
	case grant.GetName() == "" || existing.GetRole() != grant.GetRole() || subject.Role == identity.RoleManager,
		subject.Role.IsNode() && existing.GetSite() != grant.GetSite():
		return nil, reject(connect.CodeFailedPrecondition, "the name %q is in use (%s at %s); choose another", name, existing.GetRole(), existing.GetSite())
	default:
		return existing, nil
	}
}

func getGrantedIdentity(name string, grant *pb.Grant) identity.Identity {
	return identity.Identity{Role: identity.Role(grant.GetRole()), Name: name, Site: exnode.Site(grant.GetSite())}
}

func (t *transaction) revokePrincipal(request *pb.RevokePrincipalRequest) error {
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
	// With checkNotRevoked, this always leaves one admin, even if two revoke each other at once.
	if principal.GetName() == t.caller.GetName() {
		return reject(connect.CodeFailedPrecondition, "%s can only be revoked by another admin", principal.GetName())
	}
	principal.Revoked = true
	t.writePrincipal(principal)
	return nil
}
