package reconcile

import (
	"testing"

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
)

func TestCopyToAHungDiskEndsBeforeTheDiskTimeout(t *testing.T) {
	t.Parallel()
	authority, fileSystem, key := identitytest.NewAuthority(t), disktest.New(), exnode.NewManageKey()
	source, target := depottest.Start(t, authority, depottest.Options{}), depottest.Start(t, authority, depottest.Options{FileSystem: fileSystem})
	depots := depotclient.New(transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleManager, "manager", "site-01")})
	t.Cleanup(depots.Close)
	fileSystem.SetInterceptor(func(operation disktest.Operation, _ string, call func() error) error {
		if operation == disktest.Sync {
			<-t.Context().Done()
		}
		return call()
	})
	batch := &copyBatch{target: placement.Candidate{Depot: target.Depot}, items: []copyItem{{
		extent:  catalog.Extent{Length: 1, Digest: source.Store(key, []byte{1})},
		sources: []exnode.Replica{{Depot: source.Depot, ReadKey: key.ReadKey()}}, targetKey: exnode.NewManageKey(),
	}}}

	outcome := New(Config{Depots: depots}).transferBatch(t.Context(), batch, depotclient.CallOptions{StallTimeout: depotclient.DefaultStallTimeout, OnProgress: func(int64) {}})

	require.ErrorIs(t, outcome.targetErr, errNoCopyProgress)
}
