package transport

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
)

func TestMalformedProxyURLIsReportedWithoutItsPassword(t *testing.T) {
	defer log.SetOutput(log.Writer())
	for proxyURL, isMalformed := range map[string]bool{
		"": false, "proxy:3128": false, "http://ana:secret%25@proxy:3128": false, "http://ana:secret%@proxy:3128": true, "http://proxy:3128\r": true,
	} {
		var output strings.Builder
		log.SetOutput(&output)
		malformedProxyWarning = sync.Once{}
		t.Setenv("https_proxy", proxyURL)
		t.Setenv("HTTPS_PROXY", "")
		t.Setenv("no_proxy", "*")
		NewRouter(Routes{})
		require.Equal(t, isMalformed, strings.Contains(output.String(), "HTTPS_PROXY is not a valid URL"), "%q", proxyURL)
		require.NotContains(t, output.String(), "secret")
	}
}

// measureStalledTunnelLifetime returns how long a multiplexed connection stays open whose peer reads everything and sends nothing.
func measureStalledTunnelLifetime(t *testing.T, timeout time.Duration) (lifetime time.Duration) {
	t.Setenv("https_proxy", "127.0.0.1:0")
	authority := identitytest.NewAuthority(t)
	dialer := Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleUser, "ana", "here"), Router: NewRouter(Routes{})}
	dialer.Timeout = timeout
	certificate := identitytest.Issue(t, authority, identity.RoleDepot, "depot", "there").Certificate()
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		transport := dialer.NewMultiplexedTransport(identity.RoleDepot)
		transport.TLSClientConfig.Time = func() time.Time { return now }
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			go func() {
				_, _ = io.Copy(io.Discard, tls.Server(remote, &tls.Config{Certificates: []tls.Certificate{*certificate}, NextProtos: []string{"h2"}}))
				_ = remote.Close()
			}()
			return local, nil
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://127.0.0.1:0", nil)
		require.NoError(t, err)
		startTime := time.Now()
		_, err = transport.RoundTrip(request) //nolint:bodyclose // there is no response
		require.ErrorContains(t, err, "connection lost")
		lifetime = time.Since(startTime)
	})
	return lifetime
}

func TestStalledProxyTunnelClosesWithinHalfTheTimeout(t *testing.T) {
	require.Less(t, measureStalledTunnelLifetime(t, 0), 30*time.Second)
	for _, timeout := range []time.Duration{5 * time.Second, 30 * time.Second, time.Minute} {
		require.Less(t, measureStalledTunnelLifetime(t, timeout), timeout/2)
	}
}
