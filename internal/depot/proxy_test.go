package depot_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/testutil/tunneltest"
)

// startProxy returns a proxy that connects every tunnel to address, and a function that stalls its open tunnels.
func startProxy(t *testing.T, address string) (proxyURL string, stallTunnels func()) {
	var forwarder tunneltest.Forwarder
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		upstream, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(response).Hijack()
		if err != nil {
			return
		}
		defer downstream.Close()
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		forwarder.ForwardTunnel(downstream, upstream)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL, forwarder.StallTunnels
}

func TestStoreThatStallsAtAProxyClosesTheIdleTunnels(t *testing.T) {
	f := newFixture(t, 1)
	proxyURL, stallTunnels := startProxy(t, f.depots[0].Address)
	t.Setenv("https_proxy", proxyURL)
	t.Setenv("no_proxy", "depotfs.invalid")
	f.depots[0].Address = "0.0.0.0:0" // a loopback address would bypass the proxy, and nothing can listen on this one
	f.dialer.Router = transport.NewRouter(transport.Routes{})
	f.client = depotclient.New(f.dialer)
	t.Cleanup(f.client.Close)
	f.client.ConnectForStores(t.Context(), f.depots[0].Depot, 3)
	f.client.ConnectForLoads(t.Context(), f.depots[0].Depot, 1)

	stallTunnels()
	request := f.buildStoreRequest(f.generateExtents(smallLength))
	request.StallTimeout = time.Second
	require.ErrorIs(t, f.sendStoreRequest(request)[0].Err, depotclient.ErrStalled)
	ctx, cancel := context.WithTimeout(t.Context(), longTimeout/2) // before any idle timeout closes a tunnel
	defer cancel()
	require.NoError(t, f.client.Ping(ctx, f.depots[0].Depot))
	results, err := f.client.Store(ctx, f.buildStoreRequest(f.generateExtents(smallLength)))
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
}
