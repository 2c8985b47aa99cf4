package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRouterUsesRelaysOnlyIfNoRemoteManagerIsReachable(t *testing.T) {
	const invalidAddress = "127.0.0.1:0" // nothing can listen on it
	manager, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer manager.Close()
	for managerAddress, expectsRelays := range map[string]bool{manager.Addr().String(): false, invalidAddress: true} {
		hasListedRelays := false
		dialer := Dialer{Router: NewRouter(Routes{RemoteManagers: []string{invalidAddress, managerAddress}, ListRelays: func() []string {
			hasListedRelays = true
			return nil
		}})}
		_, err := dialer.dialRouted(t.Context(), invalidAddress)
		require.Error(t, err)
		require.Equal(t, expectsRelays, hasListedRelays)
	}
}
