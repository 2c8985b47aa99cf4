package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// requestPolicy proposes a change of /file as if every site could hold 1 MiB.
func (s session) requestPolicy(change *pb.PolicyChange) error {
	command := &pb.ChangePolicyCommand{Request: &pb.ChangePolicyRequest{Path: []byte("/file"), Change: change}}
	space := s.NewSpace(1 << 20)
	for _, site := range space.GetSites() {
		command.OnlineSites = append(command.OnlineSites, site.GetSite())
	}
	_, err := s.Propose(s.ctx, &pb.Command{Space: space, Operation: &pb.Command_ChangePolicy{ChangePolicy: command}})
	return err
}

func (s session) getUsage(user string) int64 {
	usage, err := s.GetView().GetOwnerUsage(user)
	require.NoError(s.t, err)
	return usage
}

func TestReadersPayForAndRemoveOnlyTheirOwnReplicas(t *testing.T) {
	owner := startSession(t)
	owner.mustSaveFile(catalogtest.NewFile("/file", 1))
	reader := owner.switchUser("bob")
	const denied = connect.CodePermissionDenied
	for index, step := range []struct {
		caller         session
		change         *pb.PolicyChange
		expectedCode   connect.Code
		expectedCopies []int64 // charged to the owner and to the reader
	}{
		{reader, &pb.PolicyChange{Trim: true}, 0, []int64{1, 0}},
		{reader, &pb.PolicyChange{Trim: true, Sites: []string{"site-01"}}, denied, []int64{1, 0}},
		{owner, &pb.PolicyChange{Sites: []string{"site-04"}}, 0, []int64{2, 0}},
		{reader, &pb.PolicyChange{Trim: true}, denied, []int64{2, 0}},
		{reader, &pb.PolicyChange{Sites: []string{"site-05"}, Replicas: 3}, 0, []int64{2, 1}},
		{reader, &pb.PolicyChange{Trim: true, Replicas: 3}, denied, []int64{2, 1}},
		{reader, &pb.PolicyChange{Trim: true, Sites: []string{"site-04"}}, denied, []int64{2, 1}},
		{reader, &pb.PolicyChange{Trim: true}, 0, []int64{2, 0}},
		{reader, &pb.PolicyChange{Sites: []string{"site-05"}}, 0, []int64{2, 1}},
		{owner, &pb.PolicyChange{Trim: true, Sites: []string{"site-05"}}, 0, []int64{2, 0}},
		{reader, &pb.PolicyChange{Sites: []string{"site-05"}}, denied, []int64{2, 0}},
		{owner, &pb.PolicyChange{Trim: true}, 0, []int64{1, 0}},
	} {
		err, description := step.caller.requestPolicy(step.change), fmt.Sprint("step ", index)
		if step.expectedCode == 0 {
			require.NoError(t, err, description)
		} else {
			require.Equal(t, step.expectedCode, connect.CodeOf(err), description)
		}
		copies := []int64{owner.getUsage("alice") / catalogtest.ExtentLength, owner.getUsage("bob") / catalogtest.ExtentLength}
		require.Equal(t, step.expectedCopies, copies, description)
	}
}

func TestAugmentBeyondTheCallersQuotaChangesNothing(t *testing.T) {
	owner := startSession(t)
	owner.mustSaveFile(catalogtest.NewFile("/file", 1))
	owner.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: "bob", Role: "user", Site: "site-01"}}})
	owner.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: &pb.SetQuotaRequest{Name: "bob", QuotaBytes: catalogtest.ExtentLength}}})
	reader := owner.switchUser("bob")

	require.ErrorContains(t, reader.requestPolicy(&pb.PolicyChange{Replicas: 5}), "quota exceeded")
	require.Zero(t, owner.getUsage("bob"))
	require.NoError(t, reader.requestPolicy(&pb.PolicyChange{Replicas: 4}))
}

func TestUploadThatLostItsReservationIsAdmittedAgain(t *testing.T) {
	s := startSession(t)
	const capacity = 3 * catalogtest.ExtentLength
	first, err := s.openResumableUpload("first", capacity)
	require.NoError(t, err)
	s.AdvanceTime(time.Minute)
	_, err = s.openResumableUpload("second", capacity)
	require.NoError(t, err)

	heartbeat := &pb.UpdateUploadCommand{Request: &pb.UpdateUploadRequest{Token: first.GetToken(), RemainingBytes: capacity}}
	registration := s.NewSaveCommand(s.ctx, first.GetToken(), catalogtest.NewFile("/run/file", 1))
	for _, command := range []*pb.Command{{Operation: &pb.Command_UpdateUpload{UpdateUpload: heartbeat}}, registration} {
		command.Space = s.NewSpace(capacity)
		_, err = s.Propose(s.ctx, command)
		requireErrorCode(t, connect.CodeResourceExhausted, err)
	}
}

func TestForgottenDepotReturnsWithALateReplica(t *testing.T) {
	s := startSession(t)
	s.mustSaveFile(catalogtest.NewFile("/file", 1))
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ForgetDepots{ForgetDepots: &pb.ForgetDepotsCommand{DepotNumbers: []uint32{1, 4, 5, 99}}}})
	require.Len(t, s.GetView().Depots().List(), 3)

	s.saveFile(newRegistration("/late", catalogtest.NewExtent(0, 1, 2, 4)))
	require.Len(t, s.GetView().Depots().List(), 4)
}
