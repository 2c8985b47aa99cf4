package catalog_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// deviceFixture has the user mira, whose first device is "laptop".
type deviceFixture struct{ accessFixture }

func newDeviceFixture(t *testing.T) deviceFixture {
	f := deviceFixture{newAccessFixture(t)}
	require.NoError(t, f.logIn(f.mustCreateToken("user", "mira", 1), "laptop"))
	return f
}

func (f deviceFixture) getUser() *pb.Principal {
	user, err := f.GetView().RequirePrincipal("mira", "user")
	require.NoError(f.t, err)
	return user
}

// withDevice returns the context of one of mira's devices, or for "" that of the manager, which has an admin's rights.
func (f deviceFixture) withDevice(name string) context.Context {
	for _, device := range f.getUser().GetDevices() {
		if device.GetName() == name {
			peer := identity.Identity{Role: identity.RoleUser, Name: "mira", Device: name, LoginGeneration: device.GetLoginGeneration()}
			return transport.WithPeer(f.t.Context(), peer)
		}
	}
	require.Empty(f.t, name)
	return f.t.Context()
}

func (f deviceFixture) createOwnToken(device string, validity time.Duration) ([]byte, error) {
	request := &pb.CreateTokenRequest{
		SecretHash: identity.HashSecret([]byte(rand.Text())), ValidityNanos: int64(validity),
		Grant: &pb.Grant{Role: "user", Site: "b", Name: "mira", UseCount: 1},
	}
	_, err := f.Propose(f.withDevice(device), &pb.Command{Operation: &pb.Command_CreateToken{CreateToken: request}})
	return request.GetSecretHash(), err
}

func (f deviceFixture) mustCreateOwnToken(device string) []byte {
	token, err := f.createOwnToken(device, time.Hour)
	require.NoError(f.t, err)
	return token
}

func (f deviceFixture) logIn(token []byte, device string) error {
	command := &pb.EnrollCommand{SecretHash: token, ExpectedRoles: []string{"user"}, Name: device}
	_, err := f.Propose(f.t.Context(), &pb.Command{Operation: &pb.Command_Enroll{Enroll: command}})
	return err
}

func (f deviceFixture) enrollDevice(parent, device string) {
	require.NoError(f.t, f.logIn(f.mustCreateOwnToken(parent), device))
}

func (f deviceFixture) revokeDevice(caller, device string) {
	request := &pb.RevokePrincipalRequest{Name: "mira", Device: device, ExpectedRoles: []string{"user"}}
	f.MustPropose(f.withDevice(caller), &pb.Command{Operation: &pb.Command_RevokePrincipal{RevokePrincipal: request}})
}

func (f deviceFixture) requireRevoked(expected ...string) {
	f.t.Helper()
	require.Equal(f.t, expected, collectAll(f.t, f.GetView().ScanRevokedNames()))
}

func TestOwnDeviceHasItsOwnSite(t *testing.T) {
	f := newDeviceFixture(t)
	f.enrollDevice("laptop", "desktop")
	require.Equal(t, "a", f.getUser().GetSite())
	require.Equal(t, "b", f.getUser().GetDevices()[1].GetSite())
}

func TestRevocationCoversWhatADeviceHasEnrolled(t *testing.T) {
	f := newDeviceFixture(t)
	f.enrollDevice("laptop", "desktop")
	f.enrollDevice("desktop", "login-node")
	f.enrollDevice("laptop", "thief")
	f.enrollDevice("thief", "thief-2")
	unused := f.mustCreateOwnToken("thief-2")

	f.revokeDevice("desktop", "laptop")
	f.requireRevoked("mira/laptop", "mira/thief", "mira/thief-2")
	requireErrorCode(t, connect.CodeUnauthenticated, f.logIn(unused, "thief-3"))

	f.revokeDevice("", "laptop")
	f.requireRevoked("mira/desktop", "mira/laptop", "mira/login-node", "mira/thief", "mira/thief-2")
}

func TestLostRevocationCoversDevicesEnrolledSinceTheRestore(t *testing.T) {
	f := newDeviceFixture(t)
	f.enrollDevice("laptop", "desktop")
	unused := f.mustCreateOwnToken("laptop")
	f.StartEpoch()
	requireErrorCode(t, connect.CodeUnauthenticated, f.logIn(unused, "thief"))
	f.enrollDevice("laptop", "thief")
	f.enrollDevice("desktop", "login-node")

	repetition := &pb.RepeatRevocationsCommand{Names: []string{"mira/laptop"}}
	f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_RepeatRevocations{RepeatRevocations: repetition}})
	f.requireRevoked("mira/laptop", "mira/thief")
}

func TestOwnTokensAndDevicesAreBounded(t *testing.T) {
	f := newDeviceFixture(t)
	_, err := f.createOwnToken("laptop", 8*24*time.Hour)
	requireErrorCode(t, connect.CodeInvalidArgument, err)

	oldest, second := f.mustCreateOwnToken("laptop"), f.mustCreateOwnToken("laptop")
	for range 7 {
		f.mustCreateOwnToken("laptop")
	}
	requireErrorCode(t, connect.CodeUnauthenticated, f.logIn(oldest, "desktop"))
	require.NoError(t, f.logIn(second, "desktop"))

	for index := range 62 {
		f.enrollDevice("laptop", fmt.Sprint("node-", index))
	}
	last, excess := f.mustCreateOwnToken("laptop"), f.mustCreateOwnToken("laptop")
	require.NoError(t, f.logIn(last, "last"))
	requireErrorCode(t, connect.CodeFailedPrecondition, f.logIn(excess, "excess"))
	_, err = f.createOwnToken("laptop", time.Hour)
	requireErrorCode(t, connect.CodeFailedPrecondition, err)
	require.NoError(t, f.logIn(f.mustCreateToken("user", "mira", 1), "from-admin"))
}
