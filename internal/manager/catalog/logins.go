package catalog

import (
	"cmp"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A restore or recovery takes the catalog back in time, but the certificates of the lost interval stay valid.
// Those of users are refused. Those of depots are accepted, because a depot may hold the only replicas.

// checkLoginKnown refuses a user's certificate that belongs to no device of principal, which may be nil.
// The epoch of the login tells such a certificate from that of a later device with the same name.
func (r *reader) checkLoginKnown(caller *pb.Caller, principal *pb.Principal) error {
	if r.getEpoch() == 0 || caller.GetIsNode() || slices.ContainsFunc(ListDevices(principal), func(device *pb.Device) bool {
		return device.GetName() == cmp.Or(caller.GetDevice(), identity.InitialDevice) && device.GetLoginEpoch() == caller.GetLoginEpoch()
	}) {
		return nil
	}
	return reject(connect.CodePermissionDenied, "this login of %s was lost when the catalog was restored or recovered; ask an admin for a new token", caller.GetName())
}

// enrollUnknownDepot gives a principal to a new depot that joined in the lost interval.
func (t *transaction) enrollUnknownDepot(depot Depot) error {
	if t.getEpoch() == 0 || t.predatesFormat(4) {
		return nil
	}
	_, found, err := t.GetPrincipal(depot.NodeName)
	if !found && err == nil {
		t.writePrincipal(&pb.Principal{Name: depot.NodeName, Role: string(identity.RoleDepot), Site: string(depot.Site), Enrolled: true})
	}
	return err
}

// addUnknownRevocationTarget lets an admin repeat, during the hold, the revocation of a name or
// device that the catalog has lost. Depots refuse only the certificates that are listed as revoked.
func (t *transaction) addUnknownRevocationTarget(request *pb.RevokePrincipalRequest) error {
	isHeld, err := t.IsHeld()
	if !isHeld || err != nil || t.predatesFormat(4) || !t.caller.GetAdmin() || len(request.GetExpectedRoles()) == 0 ||
		identity.ValidateName(cmp.Or(request.GetDevice(), request.GetName())) != nil {
		return err
	}
	switch principal, found, err := t.GetPrincipal(request.GetName()); {
	case err != nil:
		return err
	case !found && request.GetDevice() == "":
		t.writePrincipal(&pb.Principal{Name: request.GetName(), Role: request.GetExpectedRoles()[0]})
	case found && request.GetDevice() != "":
		if principal.Devices = ListDevices(principal); findDevice(principal, request.GetDevice()) == nil {
			principal.Devices = append(principal.Devices, &pb.Device{Name: request.GetDevice()})
			t.writePrincipal(principal)
		}
	}
	return nil
}

var errNoAdminLogin = errors.New("the catalog has no admin login")

// FindAdminLogin returns a device of an admin, neither of which is revoked. The rules of revocation always leave one.
func (r *reader) FindAdminLogin() (identity.Identity, error) {
	for user, err := range r.ScanPrincipals() {
		if err != nil {
			return identity.Identity{}, err
		}
		for _, device := range ListDevices(user) {
			if identity.Role(user.GetRole()) == identity.RoleAdmin && !user.GetRevoked() && !device.GetRevoked() {
				return identity.Identity{Role: identity.RoleAdmin, Name: user.GetName(), Site: exnode.Site(user.GetSite()), Device: device.GetName(), LoginEpoch: device.GetLoginEpoch()}, nil
			}
		}
	}
	return identity.Identity{}, errNoAdminLogin
}
