package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

// copyWithBlockedSyncs copies one extent to a depot whose syncs wait until unblocked is closed.
func copyWithBlockedSyncs(t *testing.T, unblocked <-chan struct{}) copyOutcome {
	authority, fileSystem, key := identitytest.NewAuthority(t), disktest.New(), exnode.NewManageKey()
	source, target := depottest.Start(t, authority, depottest.Options{}), depottest.Start(t, authority, depottest.Options{FileSystem: fileSystem})
	depots := depotclient.New(transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleManager, "manager", "site-01")})
	t.Cleanup(depots.Close)
	fileSystem.SetInterceptor(func(operation disktest.Operation, _ string, call func() error) error {
		if operation == disktest.Sync {
			<-unblocked
		}
		return call()
	})
	batch := &copyBatch{target: placement.Candidate{Depot: target.Depot}, items: []copyItem{{
		extent:  catalog.Extent{Length: 1, Digest: source.Store(key, []byte{1})},
		sources: []exnode.Replica{{Depot: source.Depot, ReadKey: key.ReadKey()}}, targetKey: exnode.NewManageKey(),
	}}}

	return New(Config{Depots: depots}).transferBatch(t.Context(), batch, depotclient.CallOptions{StallTimeout: depotclient.DefaultStallTimeout, OnProgress: func(int64) {}})
}

func TestCopyToAHungDiskEndsBeforeTheDiskTimeout(t *testing.T) {
	t.Parallel()

	outcome := copyWithBlockedSyncs(t, t.Context().Done())

	require.ErrorIs(t, outcome.targetErr, errNoCopyProgress)
}

// A copy has the same timeout with every repair window up to 80 s, which leaves time for this sync.
func TestCopyOutlastsASyncThatEndsWithinTheRepairWindow(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()

	outcome := copyWithBlockedSyncs(t, ctx.Done())

	knownbug.ExpectFailure(t, len(outcome.copied) == 1, "a copy is discarded while its target's sync is slow, even if no other site has room")
}
