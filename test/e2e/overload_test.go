package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/test/harness"
)

func TestIdleClientsCannotUseUpTheDescriptorsOfNodes(t *testing.T) {
	t.Parallel()
	const maxLease = 6 * time.Second
	descriptorLimit, clientCount := 256, 300
	if *runLongTests {
		descriptorLimit, clientCount = 1024, 3300
	}
	wrapper := filepath.Join(t.TempDir(), "limited")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptorLimit, harness.NewCommand(t, "").Path)
	require.NoError(t, os.WriteFile(wrapper, []byte(script), 0o700))
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, Managers: 3, MaxLease: maxLease, Binary: wrapper})
	putMarkerFile(c, "/before")

	dialer := transport.Dialer{Credentials: identitytest.Issue(t, loadAuthority(t, c), identity.RoleUser, "idle", "site-01")}
	requests, ctx := errgroup.WithContext(t.Context())
	requests.SetLimit(16)
	for range clientCount {
		for _, node := range c.Nodes() {
			client := dialer.NewClient(node.Role)
			client.Timeout = 30 * time.Second
			t.Cleanup(client.CloseIdleConnections)
			requests.Go(func() error {
				request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+node.Address+"/healthz", nil)
				if err != nil {
					return err
				}
				response, err := client.Do(request)
				if err != nil {
					return err
				}
				return response.Body.Close()
			})
		}
	}
	require.NoError(t, requests.Wait())

	// A restarted manager needs new connections to its peers and to the depots, and is left to renew alone.
	c.Kill(c.Managers()[0])
	c.Start(c.Managers()[0])
	waitForVoters(t, c, c.Managers())
	putMarkerFile(c, "/after")
	c.Pause(c.Managers()[1:]...)
	time.Sleep(maxLease)
	c.Resume(c.Managers()[1:]...)
	requireMarkerFile(t, c, "/before")
	for _, node := range c.Nodes() {
		require.NotContains(t, c.ReadLog(node), "too many open files")
	}
}
