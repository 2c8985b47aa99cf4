package catalog

import (
	"cmp"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// RepeatRevocations revokes the users and devices in names, and returns those that were still valid.
// If that leaves no admin login, it adds a new admin at adminSite.
//
// It is not in the log. Call it only on a stopped manager that has just started an epoch, whose rows every other manager will copy.
func (s *Store) RepeatRevocations(names map[string]bool, adminSite exnode.Site) ([]string, error) {
	view := s.OpenView()
	defer view.Close()
	t := s.beginTransaction(s.state.revision, nil)
	defer t.close()
	var revokedNames []string
	for principal, err := range view.ScanPrincipals() {
		if err != nil {
			return nil, err
		}
		if !identity.Role(principal.GetRole()).IsNode() && !principal.GetRevoked() {
			revokedNames = append(revokedNames, t.repeatUserRevocations(principal, names)...)
		}
	}
	if len(revokedNames) == 0 {
		return nil, nil
	}
	if _, err := t.FindAdminLogin(); errors.Is(err, errNoAdminLogin) {
		t.writePrincipal(&pb.Principal{
			Name: "admin-" + strings.ToLower(rand.Text()[:8]), Role: string(identity.RoleAdmin), Site: string(adminSite), Enrolled: true,
			Devices: []*pb.Device{{Name: identity.InitialDevice, LoginEpoch: t.getEpoch()}},
		})
	} else if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.commitTransaction(t), s.Sync()); err != nil {
		return nil, err
	}
	s.publishView()
	return revokedNames, nil
}

func (t *transaction) repeatUserRevocations(user *pb.Principal, names map[string]bool) (revokedNames []string) {
	if names[user.GetName()] {
		user.Revoked = true
		t.writePrincipal(user)
		return []string{user.GetName()}
	}
	user.Devices = ListDevices(user)
	for _, device := range user.GetDevices() {
		if name := (identity.Identity{Name: user.GetName(), Device: device.GetName()}).QualifyDevice(); names[name] && !device.GetRevoked() {
			t.writeDeviceRevocation(user, device)
			revokedNames = append(revokedNames, name)
		}
	}
	return revokedNames
}
