package managerclient

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	followerLatency = 240 * time.Millisecond
	leaderLatency   = 160 * time.Millisecond
)

// newGroupClient returns a client of a follower and a leader, in that order, which are dialDuration away.
func newGroupClient(t *testing.T, dialDuration time.Duration, leader *fakeManager) *Client {
	follower := newDistantManager(followerLatency)
	follower.leaderAddress, leader.leaderAddress = "manager-1.invalid", "manager-1.invalid"
	client := newTestClient(t, follower, leader)
	for index, endpoint := range client.listEndpoints() {
		endpoint.address = fmt.Sprintf("manager-%d.invalid", index)
		endpoint.dialDuration.Store(int64(dialDuration))
	}
	return client
}

// requireLatencies makes one call for each expected latency, and lets background probes end after each.
func requireLatencies(t *testing.T, client *Client, expectedLatencies ...time.Duration) {
	t.Helper()
	for _, expected := range expectedLatencies {
		_, elapsed, err := timeCall(t, client)
		require.NoError(t, err)
		require.Equal(t, expected, elapsed)
		time.Sleep(2 * firstProbeTimeout)
	}
}

func TestOnlyTheClientOfADistantFollowerMovesToTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near := newGroupClient(t, maxNearRoundTrip, newDistantManager(leaderLatency))
		requireLatencies(t, near, followerLatency, followerLatency)
		require.Zero(t, near.GetHistory())

		distant := newGroupClient(t, 80*time.Millisecond, newDistantManager(leaderLatency))
		requireLatencies(t, distant, followerLatency, leaderLatency)

		next := newGroupClient(t, 80*time.Millisecond, newDistantManager(leaderLatency))
		next.RestoreHistory(distant.GetHistory())
		requireLatencies(t, next, leaderLatency)

		atFollowersSite := newGroupClient(t, 80*time.Millisecond, newDistantManager(leaderLatency))
		atFollowersSite.listEndpoints()[0].isAtClientSite = true
		atFollowersSite.RestoreHistory(distant.GetHistory())
		requireLatencies(t, atFollowersSite, followerLatency, followerLatency)
	})
}

func TestUnreachableLeaderDelaysOneProcessAndIsTriedAgainLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := History{Leader: "manager-1.invalid"}
		runProcess := func(leader *fakeManager, expectedLatency time.Duration) {
			client := newGroupClient(t, 80*time.Millisecond, leader)
			client.RestoreHistory(history)
			requireLatencies(t, client, expectedLatency)
			history = client.GetHistory()
		}
		silent := &fakeManager{status: http.StatusOK, probeDelay: time.Hour, callDelay: time.Hour}
		runProcess(silent, probeInterval+probeTimeout+followerLatency)
		runProcess(silent, followerLatency)
		time.Sleep(avoidanceDuration)
		runProcess(newDistantManager(leaderLatency), leaderLatency)
	})
}

func newDistantManager(latency time.Duration) *fakeManager {
	return &fakeManager{status: http.StatusOK, probeDelay: latency, callDelay: latency}
}
