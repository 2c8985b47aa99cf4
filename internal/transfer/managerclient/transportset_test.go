package managerclient

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyConcurrentLargeRequestsUseMoreConnections(t *testing.T) {
	for requestBytes, expectedCounts := range map[int][]int32{minLargeRequestBytes - 1: {8, 0, 0, 0}, minLargeRequestBytes: {2, 2, 2, 2}} {
		synctest.Test(t, func(t *testing.T) {
			var transports transportSet
			var dialCounts [connectionCount]atomic.Int32
			for index := range transports {
				transports[index].Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
					dialCounts[index].Add(1)
					<-t.Context().Done()
					return nil, t.Context().Err()
				}}
			}
			for range 2 * connectionCount {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://manager.invalid", strings.NewReader(strings.Repeat("x", requestBytes)))
				require.NoError(t, err)
				go transports.RoundTrip(request) //nolint:errcheck // the dial ends with the test
				synctest.Wait()
			}
			for index, expected := range expectedCounts {
				require.Equal(t, expected, dialCounts[index].Load())
			}
		})
	}
}
