package e2e

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// leaseFixture has /file, in one extent, and can ask the depots about its replicas.
type leaseFixture struct {
	*harness.Cluster
	t        *testing.T
	admin    *client.Client
	depots   *depotclient.Client
	replicas []exnode.Replica
	digest   exnode.Digest
}

func startLeaseFixture(t *testing.T, maxLease time.Duration) leaseFixture {
	t.Parallel()
	f := leaseFixture{Cluster: harness.StartCluster(t, localcluster.Options{MaxLease: maxLease}), t: t}
	source := filepath.Join(t.TempDir(), "file")
	harness.WriteRandomFile(t, source, 1000)
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	f.digest = exnode.ComputeDigest(content)
	f.MustRun("put", source, "/file")

	// The second site's manager did not confirm the upload.
	f.admin = f.NewClient(f.Sites()[1])
	connection, err := f.Connect(f.Sites()[1])
	require.NoError(t, err)
	f.depots = depotclient.New(connection.Dialer)
	t.Cleanup(f.depots.Close)
	f.replicas = f.readReplicas()
	return f
}

func (f leaseFixture) readReplicas() (replicas []exnode.Replica) {
	entry, err := f.admin.Stat(f.t.Context(), "/file")
	require.NoError(f.t, err)
	for extent, err := range f.admin.Extents(f.t.Context(), entry) {
		require.NoError(f.t, err)
		replicas = extent.Replicas
	}
	return replicas
}

// waitUntilReplicas returns once the depot's answer about each replica has satisfied condition.
func (f leaseFixture) waitUntilReplicas(description string, condition func(depotclient.Allocation) bool) {
	for _, replica := range f.replicas {
		harness.WaitUntil(f.t, description, func() bool {
			allocations, err := f.depots.Probe(f.t.Context(), replica.Depot, []exnode.ReadKey{replica.ReadKey})
			require.NoError(f.t, err)
			return condition(allocations[0])
		})
	}
}

// waitUntilRenewedPast fails the test if a replica disappears before its lease extends past deadline.
func (f leaseFixture) waitUntilRenewedPast(deadline time.Time) {
	f.waitUntilReplicas("the lease is renewed", func(allocation depotclient.Allocation) bool {
		require.NoError(f.t, allocation.Err)
		return allocation.Deadline.After(deadline)
	})
}

func (f leaseFixture) getStatus() client.ClusterStatus {
	status, err := f.admin.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func TestRestartedManagerRenewsAloneWithoutQuorum(t *testing.T) {
	const maxLease = 15 * time.Second
	f := startLeaseFixture(t, maxLease)
	managers := f.Managers()
	f.Pause(managers[0])
	f.Kill(managers[1:]...)
	f.Start(managers[2])
	f.waitUntilRenewedPast(time.Now().Add(maxLease * 3 / 2))

	f.Start(managers...)
	f.MustRun("verify", "/file")
	require.Zero(t, f.getStatus().LapsedLeases)
}

func TestFirstStatAfterEveryManagerRestartedShowsTheLeases(t *testing.T) {
	f := startLeaseFixture(t, time.Hour)
	f.Kill(f.Managers()...)
	f.Start(f.Managers()...)
	replicas := f.readReplicas()
	require.Len(t, replicas, 3)
	for _, replica := range replicas {
		require.Equal(t, exnode.StateVerified, replica.State)
		require.Greater(t, replica.LeaseRemaining, 30*time.Minute)
	}
}

func TestLapsedLeasesAreReported(t *testing.T) {
	f := startLeaseFixture(t, 8*time.Second)
	f.Kill(f.Managers()...)
	f.waitUntilReplicas("the lease ends", func(allocation depotclient.Allocation) bool { return allocation.Err != nil })

	f.Start(f.Managers()...)
	harness.WaitUntil(t, "status counts every lapse", func() bool {
		status := f.getStatus()
		return status.LapsedLeases == int64(len(f.replicas)) && status.LostExtents == 1
	})
	f.Run("cat", "/file").RequireExitCode(5)
}

func TestAnotherManagerKnowsLeasesAndDepotFailures(t *testing.T) {
	f := startLeaseFixture(t, time.Hour)
	harness.WaitUntil(t, "the lease is known", func() bool { return f.getStatus().MinLeaseRemaining > 0 })
	status := f.getStatus()
	require.Greater(t, status.MinLeaseRemaining, status.MinLease)
	require.Less(t, status.MinLeaseRemaining, time.Hour)

	depots := f.Depots()
	f.Kill(depots[0])
	f.Pause(depots[1])
	harness.WaitUntil(t, "both depots are offline", func() bool { return f.getStatus().OnlineDepots == int64(len(depots)-2) })
	f.Start(depots...)
	f.WaitUntilReady()
}

// The paused managers may hold a commit that lists the allocation, which the last manager cannot know.
func TestLastManagerRenewsAllocationsThatItsCatalogDoesNotList(t *testing.T) {
	const maxLease = 15 * time.Second
	f := startLeaseFixture(t, maxLease)
	f.Pause(f.Managers()[1:]...)
	key, depot := exnode.NewManageKey(), f.replicas[0].Depot
	results, err := f.depots.Copy(t.Context(), depotclient.CopyRequest{
		Source: f.replicas[1].Depot, Target: depot,
		Items: []depotclient.CopyItem{{SourceKey: f.replicas[1].ReadKey, TargetKey: key.WriteKey(), Digest: f.digest}},
	})
	require.NoError(t, err)
	require.NoError(t, cmp.Or(results[0].SourceErr, results[0].TargetErr))

	f.replicas = []exnode.Replica{{Depot: depot, ReadKey: key.ReadKey()}}
	f.waitUntilRenewedPast(time.Now().Add(maxLease + time.Second))
}
