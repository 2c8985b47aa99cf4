package transport

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServerAtItsConnectionLimitIsNotAcceptingConnections(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		table := newInboundTable(1)
		first, second := net.Pipe()
		ctx := withConn(t.Context(), tls.Server(&bulkConn{Conn: table.addConn(first)}, nil))
		require.True(t, IsAcceptingConnections(ctx))
		defer table.addConn(second).Close()
		require.False(t, IsAcceptingConnections(ctx))
		time.Sleep(backlogDrainTime)
		require.True(t, IsAcceptingConnections(ctx))
	})
}
