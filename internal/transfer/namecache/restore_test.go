package namecache

import (
	"bytes"
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestCacheFollowsARestoreToALowerEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture, admin := catalogtest.New(t), newAdminContext(t.Context())
		for name, role := range map[string]string{"alice": "user", "admin": "admin"} {
			fixture.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: name, Role: role, Site: "site-01", Enrolled: true}}})
		}
		fixture.MustPropose(admin, newDirectoryCommand("/run", 0o755))
		var backup bytes.Buffer
		snapshot, err := fixture.Store.Snapshot()
		require.NoError(t, err)
		_, err = snapshot.WriteTo(&backup)
		require.NoError(t, cmp.Or(err, snapshot.Close()))
		fixture.StartEpoch()
		fixture.StartEpoch()
		fixture.MustPropose(admin, newDirectoryCommand("/run/lost", 0o755))
		cache, err := Open(t.Context(), Config{Files: fileservicetest.NewClient(fixture.Catalog, "alice"), Root: "/run", MaxEntries: 100})
		require.NoError(t, err)
		defer cache.Close()
		require.Contains(t, describeListing(cache.List(t.Context(), "/run")), "/run/lost")

		time.Sleep(time.Minute) // on the fake clock, until the cache has stopped polling
		require.NoError(t, fixture.Store.Restore(&backup))
		fixture.StartEpoch()
		fixture.MustPropose(admin, newDirectoryCommand("/run/new", 0o755))
		listing := describeListing(cache.List(t.Context(), "/run"))
		require.Contains(t, listing, "/run/new")
		require.NotContains(t, listing, "/run/lost")
	})
}
