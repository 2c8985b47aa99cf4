package depot_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/wire"
)

func TestAnonymousLoadsShareOneCallersMemory(t *testing.T) {
	t.Parallel()
	const addressCount, requestCount, bodyBytes = 6, 10, wire.MaxBatchItems * wire.LoadItemSize
	f, admittedCounts := newFixture(t, 1), make([]int, addressCount)
	for index := range addressCount * requestCount {
		dialer := tls.Dialer{
			NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 2, byte(1+index/requestCount))}},
			Config:    &tls.Config{InsecureSkipVerify: true},
		}
		conn, err := dialer.DialContext(t.Context(), "tcp", f.depots[0].Address)
		require.NoError(t, err)
		defer conn.Close()
		// The status is 100 once the handler waits for the body.
		_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: depot\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", wire.LoadPath, bodyBytes)
		require.NoError(t, err)
		statusLine, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, err)
		if strings.Contains(statusLine, " 100 ") {
			admittedCounts[index/requestCount]++
		}
	}
	require.Equal(t, []int{8, 8, 8, 8, 3, 0}, admittedCounts, "16 MiB for each address, and 64 MiB for all")
}
