package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTunnelsCloseOnlyWhenTheirRelayFailsAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int64
		monitor := newRelayMonitor(func() error {
			if probeCount.Add(1) == 1 {
				return nil
			}
			return context.DeadlineExceeded
		})
		openTunnel := func() *tunnel {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }()
			opened := &tunnel{Conn: near, socket: near}
			monitor.addTunnel(opened)
			return opened
		}
		active, idle := openTunnel(), openTunnel()
		time.Sleep(time.Minute)
		require.Zero(t, probeCount.Load(), "idle tunnels need no probe")
		for range 2 {
			_, err := active.Write([]byte("request"))
			require.NoError(t, err)
			time.Sleep(2 * relaySilenceLimit)
		}
		_, err := idle.Write([]byte("request"))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}
