package catalog_test

import (
	"fmt"
	"testing"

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
