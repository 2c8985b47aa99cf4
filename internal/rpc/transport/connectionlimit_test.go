package transport

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestIdleConnectionsGiveWayAtTheConnectionLimit(t *testing.T) {
	const maxCount = 3
	dialer := Dialer{Limit: NewConnectionLimit(maxCount)}
	pool := &http.Transport{DialContext: dialer.newDialFunc()}
	dialer.Limit.AddPool(pool.CloseIdleConnections)
	var requests errgroup.Group
	for range 4 * maxCount {
		server := httptest.NewServer(http.NotFoundHandler())
		defer server.Close()
		requests.Go(func() error {
			response, err := (&http.Client{Transport: pool}).Head(server.URL)
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	require.NoError(t, requests.Wait())
}

func TestDialWaitsWhileEveryConnectionIsInUse(t *testing.T) {
	limit, dial := NewConnectionLimit(1), func() (net.Conn, error) {
		conn, _ := net.Pipe()
		return conn, nil
	}
	first, err := limit.dialWithinLimit(t.Context(), dial)
	require.NoError(t, err)
	evictionCount := 0
	limit.AddPool(func() {
		evictionCount++
		if evictionCount == 3 {
			require.NoError(t, first.Close())
		}
	})
	_, err = limit.dialWithinLimit(t.Context(), dial)
	require.NoError(t, err)
	require.GreaterOrEqual(t, evictionCount, 3)
}
