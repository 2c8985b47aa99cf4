package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// defaultDeviceName replaces one that is missing or invalid.
const defaultDeviceName = "device"

// ListDevices returns a user's devices, including an initial one that has no record yet.
func ListDevices(user *pb.Principal) []*pb.Device {
	if len(user.GetDevices()) == 0 && user.GetEnrolled() && !identity.Role(user.GetRole()).IsNode() {
		return []*pb.Device{{Name: identity.InitialDevice}}
	}
	return user.GetDevices()
}

// findDevice takes a name as it is listed, or as it is in a certificate. It returns nil if the device has no record.
func findDevice(user *pb.Principal, name string) *pb.Device {
	for _, device := range user.GetDevices() {
		if device.GetName() == cmp.Or(name, identity.InitialDevice) {
			return device
		}
	}
	return nil
}

// addDevice appends a device to the user's, with a number after its name if that has been used.
func (t *transaction) addDevice(user *pb.Principal, command *pb.EnrollCommand) {
	user.Devices = ListDevices(user)
	baseName := command.GetName()
	if identity.ValidateName(baseName) != nil || baseName == identity.InitialDevice {
		baseName = defaultDeviceName
	}
	name := baseName
	for number := 2; findDevice(user, name) != nil || !t.predatesFormat(4) && slices.Contains(command.GetRevokedDevices(), name); number++ {
		name = fmt.Sprintf("%s-%d", baseName, number)
	}
	device := &pb.Device{Name: name, Site: user.GetSite(), LoginTimeSeconds: command.GetLoginTimeSeconds()}
	if !t.predatesFormat(4) {
		device.LoginEpoch = t.getEpoch()
	}
	user.Devices = append(user.Devices, device)
}

func (t *transaction) revokeDevice(user *pb.Principal, name string) error {
	user.Devices = ListDevices(user)
	device := findDevice(user, name)
	switch {
	case !t.access.IsOwner(user.GetName()):
		return reject(connect.CodePermissionDenied, "%s may not revoke a device of %s", t.caller.GetName(), user.GetName())
	case device == nil:
		return reject(connect.CodeNotFound, "%s has no device named %q", user.GetName(), name)
	case user.GetName() == t.caller.GetName() && device == findDevice(user, t.caller.GetDevice()): // so the last admin keeps one
		return reject(connect.CodeFailedPrecondition, "device %q can only be revoked from another device", name)
	}
	t.writeDeviceRevocation(user, device)
	return nil
}

// writeDeviceRevocation takes one of user.Devices.
func (t *transaction) writeDeviceRevocation(user *pb.Principal, device *pb.Device) {
	device.Revoked = true
	t.writePrincipal(user)
	t.setRow(newKey(tableRevoked).withString(identity.Identity{Name: user.GetName(), Device: device.GetName()}.QualifyDevice()), nil)
}
