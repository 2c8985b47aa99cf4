package namecache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/fileservice/fileservicetest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestOnlyAWalkLoadsTheNextTreeAhead(t *testing.T) {
	for _, isWalk := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fixture, admin := catalogtest.New(t), newAdminContext(t.Context())
			fixture.MustPropose(admin, &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: "alice", Role: "user", Site: "site-01"}}})
			for _, path := range []string{"/run", "/run/a", "/run/a/step", "/run/b"} {
				fixture.MustPropose(admin, newDirectoryCommand(path, 0o755))
			}
			remote := fileservicetest.NewClient(fixture.Catalog, "alice")
			remote.OnMessage = func(proto.Message) error {
				time.Sleep(40 * time.Millisecond)
				return nil
			}
			cache, err := Open(t.Context(), Config{Files: remote, Root: "/run", MaxEntries: 100_000})
			require.NoError(t, err)
			defer cache.Close()
			// The second miss loads the tree /run/a, and only a third pays for /run.
			cache.planner.getHistory("/run").exceededLimits[true] = entriesPerRoundTrip
			_, _ = cache.Stat(t.Context(), "/run/a")
			_, _ = cache.Stat(t.Context(), "/run/a/step")
			_, _ = cache.Stat(t.Context(), "/run/a/step/absent")
			if isWalk {
				require.Empty(t, describeListing(cache.List(t.Context(), "/run/a/step")))
			}
			time.Sleep(time.Second / 2)
			startedAt := time.Now()
			require.Empty(t, describeListing(cache.List(t.Context(), "/run/b")))
			require.Equal(t, isWalk, time.Since(startedAt) == 0) // on the fake clock

			fixture.MustPropose(admin, newDirectoryCommand("/run/b/step", 0o755))
			require.Contains(t, describeListing(cache.List(t.Context(), "/run/b")), "/run/b/step")
		})
	}
}
