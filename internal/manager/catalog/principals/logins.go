package principals

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A restore or recovery takes the catalog back in time, but the certificates of the lost interval stay valid.
// Those of users are refused. Those of depots are accepted, because a depot may hold the only replicas.

// checkLoginKnown refuses a user's certificate that belongs to no device of principal, which may be nil.
// The epoch of the login tells such a certificate from that of a later device with the same name.
func (r *Reader) checkLoginKnown(caller *pb.Caller, principal *pb.Principal) error {
	if r.GetEpoch() == 0 || caller.GetIsNode() || slices.ContainsFunc(ListDevices(principal), func(device *pb.Device) bool {
		return device.GetName() == cmp.Or(caller.GetDevice(), identity.InitialDevice) && device.GetLoginGeneration() == caller.GetLoginGeneration()
	}) {
		return nil
	}
	return core.Reject(connect.CodePermissionDenied, "this login of %s was lost when the catalog was restored or recovered; ask an admin for a new token", caller.GetName())
}

// addUnknownRevocationTarget lets an admin repeat, during the hold, the revocation of a name or
// device that the catalog has lost. Depots refuse only the certificates that are listed as revoked.
func (t *Transaction) addUnknownRevocationTarget(request *pb.RevokePrincipalRequest) error {
	isHeld, err := t.IsHeld()
	if !isHeld || err != nil || t.PredatesFormat(4) || !t.Caller.GetAdmin() || len(request.GetExpectedRoles()) == 0 ||
		identity.ValidateName(cmp.Or(request.GetDevice(), request.GetName())) != nil {
		return err
	}
	switch principal, found, err := t.GetPrincipal(request.GetName()); {
	case err != nil:
		return err
	case !found && request.GetDevice() == "":
		t.WritePrincipal(&pb.Principal{Name: request.GetName(), Role: request.GetExpectedRoles()[0]})
	case found && request.GetDevice() != "":
		if principal.Devices = ListDevices(principal); findDevice(principal, request.GetDevice()) == nil {
			principal.Devices = append(principal.Devices, &pb.Device{Name: request.GetDevice()})
			t.WritePrincipal(principal)
		}
	}
	return nil
}

var errNoAdminLogin = errors.New("the catalog has no admin login")

// FindAdminLogin returns a device of an admin, neither of which is revoked. The rules of revocation always leave one.
func (r *Reader) FindAdminLogin() (identity.Identity, error) {
	for user, err := range r.ScanPrincipals() {
		if err != nil {
			return identity.Identity{}, err
		}
		for _, device := range ListDevices(user) {
			if identity.Role(user.GetRole()) == identity.RoleAdmin && !user.GetRevoked() && !device.GetRevoked() {
				return identity.Identity{Role: identity.RoleAdmin, Name: user.GetName(), Site: exnode.Site(user.GetSite()), Device: device.GetName(), LoginGeneration: device.GetLoginGeneration()}, nil
			}
		}
	}
	return identity.Identity{}, errNoAdminLogin
}

// RepeatRevocations also revokes the names that the catalog does not know, so that every depot refuses them and nobody is given one.
func (t *Transaction) RepeatRevocations(command *pb.RepeatRevocationsCommand) error {
	for _, name := range command.GetNames() {
		if err := t.repeatRevocation(name); err != nil {
			return err
		}
	}
	_, err := t.FindAdminLogin()
	if errors.Is(err, errNoAdminLogin) {
		t.WritePrincipal(&pb.Principal{
			Name: command.GetAdminName(), Role: string(identity.RoleAdmin), Site: command.GetAdminSite(), Enrolled: true,
			Devices: []*pb.Device{{Name: identity.InitialDevice, LoginGeneration: t.GetEpoch()}},
		})
		return nil
	}
	return err
}

func (t *Transaction) repeatRevocation(qualifiedName string) error {
	name, deviceName, isDevice := strings.Cut(qualifiedName, "/")
	principal, found, err := t.GetPrincipal(name)
	switch {
	case err != nil:
		return err
	case !found && isDevice:
		t.SetRow(core.NewKey(core.TableRevoked).WithString(qualifiedName), nil)
	case !found:
		t.WritePrincipal(&pb.Principal{Name: name, Revoked: true})
	case !isDevice:
		principal.Revoked = true
		t.WritePrincipal(principal)
	default:
		if principal.Devices = ListDevices(principal); findDevice(principal, deviceName) == nil {
			principal.Devices = append(principal.Devices, &pb.Device{Name: deviceName})
		}
		// The depots list what the lost revocation covered. It could not cover what the device has enrolled since the restore.
		predatesRestore := func(enrolled *pb.Device) bool { return enrolled.GetLoginGeneration() != t.GetEpoch() }
		t.writeDeviceRevocation(principal, findDevice(principal, deviceName), predatesRestore)
	}
	return nil
}
