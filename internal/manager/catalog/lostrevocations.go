package catalog

import (
	"errors"
	"strings"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// repeatRevocations also revokes the names that the catalog does not know, so that every depot refuses them and nobody is given one.
func (t *transaction) repeatRevocations(command *pb.RepeatRevocationsCommand) error {
	for _, name := range command.GetNames() {
		if err := t.repeatRevocation(name); err != nil {
			return err
		}
	}
	_, err := t.FindAdminLogin()
	if errors.Is(err, errNoAdminLogin) {
		t.writePrincipal(&pb.Principal{
			Name: command.GetAdminName(), Role: string(identity.RoleAdmin), Site: command.GetAdminSite(), Enrolled: true,
			Devices: []*pb.Device{{Name: identity.InitialDevice, LoginEpoch: t.getEpoch()}},
		})
		return nil
	}
	return err
}

func (t *transaction) repeatRevocation(qualifiedName string) error {
	name, deviceName, isDevice := strings.Cut(qualifiedName, "/")
	principal, found, err := t.GetPrincipal(name)
	switch {
	case err != nil:
		return err
	case !found && isDevice:
		t.setRow(newKey(tableRevoked).withString(qualifiedName), nil)
	case !found:
		t.writePrincipal(&pb.Principal{Name: name, Revoked: true})
	case !isDevice:
		principal.Revoked = true
		t.writePrincipal(principal)
	default:
		if principal.Devices = ListDevices(principal); findDevice(principal, deviceName) == nil {
			principal.Devices = append(principal.Devices, &pb.Device{Name: deviceName})
		}
		// The depots list what the lost revocation covered. It could not cover what the device has enrolled since the restore.
		predatesRestore := func(enrolled *pb.Device) bool { return enrolled.GetLoginEpoch() != t.getEpoch() }
		t.writeDeviceRevocation(principal, findDevice(principal, deviceName), predatesRestore)
	}
	return nil
}
