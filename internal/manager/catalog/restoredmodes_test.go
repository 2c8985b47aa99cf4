package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRestoredModesApplyOnlyAfterTheirConfirmation(t *testing.T) {
	f := catalogtest.New(t)
	f.AddSites(3)
	addUser := func(name string) {
		user := &pb.Principal{Name: name, Role: "user", Site: "site-01", Enrolled: true}
		f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: user}})
		ctx := catalogtest.WithUser(t.Context(), name)
		require.Positive(t, f.SaveFiles(ctx, f.MustOpenUpload(ctx, nil), catalogtest.NewFile("/runs/"+name+"/file", 1))[0].GetVersion())
	}
	checkRead := func(user, path string) error {
		access := f.GetView().NewAccess(&pb.Caller{Name: user})
		entry, err := access.RequireEntry(path)
		if err != nil {
			return err
		}
		return access.CheckRead(entry)
	}
	confirmModes := func(request *pb.ConfirmModesRequest) {
		f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ConfirmModes{ConfirmModes: request}})
	}
	for index := range 3 {
		addUser(fmt.Sprint("user", index))
	}
	f.StartEpoch()
	_, err := f.Store.CompleteActivation(&pb.RepeatRevocationsCommand{AdminName: "admin", AdminSite: "site-01"})
	require.NoError(t, err)
	addUser("newcomer")

	require.NoError(t, checkRead("user1", "/runs/user1/file"), "user0 owns only the shared directory above it")
	require.NoError(t, checkRead("user1", "/runs/newcomer/file"))
	for _, path := range []string{"/runs", "/runs/user0/file", "/runs/user2/file", "/runs/user2/absent"} {
		require.ErrorIs(t, checkRead("user1", path), catalog.ErrUnconfirmedModes, path)
	}
	confirmModes(&pb.ConfirmModesRequest{Owner: "user2"})
	require.NoError(t, checkRead("user1", "/runs/user2/file"))
	require.ErrorIs(t, checkRead("user1", "/runs/user0/file"), catalog.ErrUnconfirmedModes)
	confirmModes(&pb.ConfirmModesRequest{AllOwners: true})
	require.NoError(t, checkRead("user1", "/runs/user0/file"))
	require.False(t, f.GetView().HasUnconfirmedModes())
	require.NoError(t, f.Store.VerifyRows(t.Context(), 1))
}

func TestRuleKeepsItsPinsAndCatchesUpAfterModesAreConfirmed(t *testing.T) {
	alice := startSession(t)
	for _, name := range []string{"alice", "bob"} {
		alice.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: name, Role: "user", Site: "a", Enrolled: true}}})
	}
	alice.saveWithSpace("/run/plots/first")
	alice.mustSetMode("/run", 0o755, "")
	alice.switchUser("bob").addRule(newRuleRequest("/run", "site-04"))
	alice.finishRuleScans()
	alice.StartEpoch()
	_, err := alice.Store.CompleteActivation(&pb.RepeatRevocationsCommand{AdminName: "admin", AdminSite: "site-01"})
	require.NoError(t, err)
	alice = alice.switchUser("alice")

	alice.mustSetMode("/run/plots", 0o775, "")
	alice.saveWithSpace("/run/plots/second")
	alice.finishRuleScans()
	require.Len(t, alice.getContent("/run/plots/first").RulePins, 1)
	require.Empty(t, alice.getContent("/run/plots/second").RulePins)

	alice.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ConfirmModes{ConfirmModes: &pb.ConfirmModesRequest{AllOwners: true}}})
	alice.AdvanceTime(time.Minute)
	alice.finishRuleScans()
	require.Len(t, alice.getContent("/run/plots/second").RulePins, 1)
}

func TestNoFileExpiresBeforeItsOwnerHasConfirmedARestore(t *testing.T) {
	s := startSession(t)
	s.addGroup("flash", "alice")
	s.saveOneExtentFiles("/file")
	require.NoError(t, s.setRetention("/file", time.Minute))
	s.StartEpoch()
	_, err := s.Store.CompleteActivation(&pb.RepeatRevocationsCommand{AdminName: "admin", AdminSite: "site-01"})
	require.NoError(t, err)
	s.expireAfter(time.Hour)
	require.Empty(t, s.listTrash())
	s.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ConfirmModes{ConfirmModes: &pb.ConfirmModesRequest{Owner: "alice"}}})
	s.expireAfter(time.Hour)
	require.Equal(t, []string{"/file"}, s.listTrash())
}
