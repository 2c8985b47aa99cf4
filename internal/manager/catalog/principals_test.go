package catalog_test

import (
	"crypto/rand"
	"crypto/sha256"
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const tokenValidity = 90 * time.Minute

// accessFixture proposes access commands as one caller.
type accessFixture struct {
	*catalogtest.Fixture
	t      *testing.T
	caller string
}

func newAccessFixture(t *testing.T) accessFixture {
	f := accessFixture{Fixture: catalogtest.New(t), t: t, caller: "admin"}
	require.NoError(t, f.proposeCommand(&pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: "admin", Role: "admin", Site: "a", Enrolled: true}}}))
	return f
}

func (f accessFixture) proposeCommand(command *pb.Command) error {
	_, err := f.Propose(catalogtest.WithUser(f.t.Context(), f.caller), command)
	return err
}

func (f accessFixture) createToken(role, site, name string, useCount uint32) (secretHash []byte, err error) {
	hash := sha256.Sum256([]byte(rand.Text()))
	return hash[:], f.proposeCommand(&pb.Command{Operation: &pb.Command_CreateToken{CreateToken: &pb.CreateTokenRequest{
		SecretHash: hash[:], Grant: &pb.Grant{Role: role, Site: site, Name: name, UseCount: useCount}, ValidityNanos: int64(tokenValidity),
	}}})
}

func (f accessFixture) mustCreateToken(role, name string, useCount uint32) []byte {
	secretHash, err := f.createToken(role, "a", name, useCount)
	require.NoError(f.t, err)
	return secretHash
}

func (f accessFixture) useToken(secretHash []byte, role, name string) error {
	return f.proposeCommand(&pb.Command{Operation: &pb.Command_Enroll{Enroll: &pb.EnrollCommand{SecretHash: secretHash, ExpectedRoles: []string{role}, Name: name}}})
}

func (f accessFixture) revokeAdmin(name string) error {
	return f.proposeCommand(&pb.Command{Operation: &pb.Command_RevokePrincipal{RevokePrincipal: &pb.RevokePrincipalRequest{Name: name, ExpectedRoles: []string{"admin"}}}})
}

func TestTokenIsBoundToRoleAndUseCount(t *testing.T) {
	f := newAccessFixture(t)
	token := f.mustCreateToken("depot", "", 2)
	requireErrorCode(t, connect.CodePermissionDenied, f.useToken(token, "manager", "one"))
	requireErrorCode(t, connect.CodeFailedPrecondition, f.useToken(token, "depot", "admin"))
	requireErrorCode(t, connect.CodeInvalidArgument, f.useToken(token, "depot", "no spaces"))
	require.NoError(t, f.useToken(token, "depot", "one"))
	requireErrorCode(t, connect.CodeFailedPrecondition, f.useToken(token, "depot", "one"))
	require.NoError(t, f.useToken(token, "depot", "two"))
	requireErrorCode(t, connect.CodeUnauthenticated, f.useToken(token, "depot", "three"))
	requireErrorCode(t, connect.CodeUnauthenticated, f.useToken(make([]byte, sha256.Size), "depot", "three"))
}

func TestTokenExpires(t *testing.T) {
	f := newAccessFixture(t)
	token := f.mustCreateToken("depot", "", 2)
	f.AdvanceTime(tokenValidity - time.Second)
	require.NoError(t, f.useToken(token, "depot", "one"))
	f.AdvanceTime(time.Second)
	requireErrorCode(t, connect.CodeUnauthenticated, f.useToken(token, "depot", "two"))
}

func TestNamedTokenCannotChangeRoleOrNodeSite(t *testing.T) {
	f := newAccessFixture(t)
	for _, role := range []string{"user", "depot", "manager"} {
		require.NoError(t, f.useToken(f.mustCreateToken(role, role, 1), role, "ignored"))
	}
	for _, test := range []struct {
		role, site, name string
		isAllowed        bool
	}{
		{"user", "b", "user", true},
		{"admin", "a", "user", false},
		{"depot", "a", "depot", true},
		{"depot", "b", "depot", false},
		{"manager", "a", "manager", false},
		{"user", "a", "", false},
	} {
		_, err := f.createToken(test.role, test.site, test.name, 1)
		require.Equal(t, test.isAllowed, err == nil, "%+v: %v", test, err)
	}
}

func TestRevocationInvalidatesTokensAndLeavesOneAdmin(t *testing.T) {
	f := newAccessFixture(t)
	deputyToken, deputy := f.mustCreateToken("admin", "deputy", 1), f
	deputy.caller = "deputy"
	depotToken := deputy.mustCreateToken("depot", "", 1)

	requireErrorCode(t, connect.CodeFailedPrecondition, f.revokeAdmin("admin"))
	require.NoError(t, f.revokeAdmin("deputy"))
	requireErrorCode(t, connect.CodePermissionDenied, deputy.revokeAdmin("admin"))
	_, err := f.OpenView(catalogtest.WithUser(t.Context(), "deputy"))
	require.ErrorContains(t, err, "deputy is revoked")
	remove := &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/run")}}
	require.ErrorContains(t, deputy.proposeCommand(&pb.Command{Operation: remove}), "deputy is revoked")
	require.ErrorContains(t, f.useToken(deputyToken, "admin", ""), "revoked")
	require.ErrorContains(t, f.useToken(depotToken, "depot", "one"), "revoked")
	require.Equal(t, []string{"deputy"}, collectAll(t, f.GetView().ScanRevokedNames()))
}

func TestQuotaLimitsReservationsAndUnreservedBytes(t *testing.T) {
	f := newAccessFixture(t)
	f.AddSites(3)
	quota := &pb.SetQuotaRequest{Name: "admin", QuotaBytes: 3 * catalogtest.ExtentLength}
	require.NoError(t, f.proposeCommand(&pb.Command{Operation: &pb.Command_SetQuota{SetQuota: quota}}))
	ctx := catalogtest.WithUser(t.Context(), "admin")

	request := &pb.OpenUploadRequest{Root: []byte("/"), RemainingBytes: 2 * catalogtest.ExtentLength}
	upload, err := f.OpenUpload(ctx, request, math.MaxInt32)
	require.NoError(t, err)
	_, err = f.OpenUpload(ctx, request, math.MaxInt32)
	requireErrorCode(t, connect.CodeResourceExhausted, err)

	require.Positive(t, f.SaveFiles(ctx, upload.GetToken(), catalogtest.NewFile("/fits", 3))[0].GetVersion())
	_, err = f.Propose(ctx, f.NewSaveCommand(ctx, upload.GetToken(), catalogtest.NewFile("/exceeds", 1)))
	requireErrorCode(t, connect.CodeResourceExhausted, err)
	checkInvariants(t, f.GetView())
}
