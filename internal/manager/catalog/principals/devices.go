package principals

import (
	"cmp"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// defaultDeviceName replaces one that is missing or invalid.
	defaultDeviceName = "device"
	// maxOwnDevices bounds the devices that a user adds without an admin. Revoked ones count, because every node lists them for good.
	maxOwnDevices = 64
)

func checkDeviceLimit(user *pb.Principal) error {
	ownDevices := slices.DeleteFunc(slices.Clone(user.GetDevices()), func(device *pb.Device) bool { return device.GetEnrolledBy() == "" })
	if len(ownDevices) < maxOwnDevices || identity.Role(user.GetRole()) == identity.RoleAdmin {
		return nil
	}
	return core.Reject(connect.CodeFailedPrecondition, "%s has enrolled %d devices, which is the limit; ask an admin for a token",
		user.GetName(), maxOwnDevices)
}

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

// addDevice completes device and appends it to the user's, with a number after its name if that has been used.
func (t *Transaction) addDevice(user *pb.Principal, device *pb.Device, command *pb.EnrollCommand) {
	user.Devices = ListDevices(user)
	baseName := command.GetName()
	if identity.ValidateName(baseName) != nil || baseName == identity.InitialDevice {
		baseName = defaultDeviceName
	}
	name := baseName
	for number := 2; findDevice(user, name) != nil || !t.PredatesFormat(4) && slices.Contains(command.GetRevokedDevices(), name); number++ {
		name = fmt.Sprintf("%s-%d", baseName, number)
	}
	device.Name, device.LoginTimeSeconds = name, command.GetLoginTimeSeconds()
	if !t.PredatesFormat(4) {
		device.LoginGeneration = t.GetEpoch()
	}
	user.Devices = append(user.Devices, device)
}

func (t *Transaction) revokeDevice(user *pb.Principal, name string) error {
	user.Devices = ListDevices(user)
	device := findDevice(user, name)
	switch {
	case !t.MayModify(user.GetName()):
		return core.Reject(connect.CodePermissionDenied, "%s may not revoke a device of %s", t.Caller.GetName(), user.GetName())
	case device == nil:
		return core.Reject(connect.CodeNotFound, "%s has no device named %q", user.GetName(), name)
	case user.GetName() == t.Caller.GetName() && device == findDevice(user, t.Caller.GetDevice()): // so the last admin keeps one
		return core.Reject(connect.CodeFailedPrecondition, "device %q can only be revoked from another device", name)
	}
	// The owner of a stolen device revokes it from one that it may have enrolled. If a
	// thief does that, repeating the revocation from any other login ends the spared one.
	t.writeDeviceRevocation(user, device, func(enrolled *pb.Device) bool {
		return user.GetName() == t.Caller.GetName() && enrolled.GetName() == t.Caller.GetDevice()
	})
	return nil
}

// writeDeviceRevocation revokes one of user.Devices, and all that it has enrolled, directly or not. It does not descend into a spared one.
func (t *Transaction) writeDeviceRevocation(user *pb.Principal, lost *pb.Device, isSpared func(*pb.Device) bool) {
	revoked := map[string]bool{}
	for _, device := range user.GetDevices() { // each follows the one that enrolled it
		if device == lost || revoked[device.GetEnrolledBy()] && !isSpared(device) {
			device.Revoked, revoked[device.GetName()] = true, true
			t.SetRow(core.NewKey(core.TableRevoked).WithString(identity.Identity{Name: user.GetName(), Device: device.GetName()}.QualifyDevice()), nil)
		}
	}
	t.WritePrincipal(user)
}
