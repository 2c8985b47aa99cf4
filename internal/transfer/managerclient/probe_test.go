package managerclient

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newBusyManagers(count int, delay time.Duration) (managers []*fakeManager) {
	for range count {
		managers = append(managers, &fakeManager{status: http.StatusOK, probeDelay: delay, callDelay: delay})
	}
	return managers
}

func countProbes(managers []*fakeManager) (counts []int32) {
	for _, manager := range managers {
		counts = append(counts, manager.probeCount.Load())
	}
	return counts
}

func TestBusyGroupIsSearchedOnceAndOnlyUntilOneManagerAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		managers := newBusyManagers(5, 900*time.Millisecond)
		managers[0].callDelay = 1500 * time.Millisecond
		client := newTestClient(t, managers...)
		for range 4 {
			_, _, err := timeCall(t, client)
			require.NoError(t, err)
		}
		require.Equal(t, []int32{1, 1, 1, 0, 0}, countProbes(managers))
	})
}

func TestManagerThatStaysSlowIsLeftAfterTheOthersRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 2 * time.Second
		managers := newBusyManagers(2, delay)
		managers[0].callDelay = 2 * delay
		client := newTestClient(t, managers...)
		_, _, err := timeCall(t, client)
		require.NoError(t, err)
		require.NotZero(t, client.getBusyTimeout())

		synctest.Wait()
		managers[1].probeDelay, managers[1].callDelay = 0, 0
		for deadline := time.Now().Add((busyPeriodFactor + 2) * delay); time.Now().Before(deadline); time.Sleep(time.Second) {
			_, _, err = timeCall(t, client)
			require.NoError(t, err)
		}
		require.EqualValues(t, 1, client.preferred.Load())
	})
}

func TestCallPassesTwoPausedManagersWithinTheProbeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, elapsed, err := timeCall(t, newTestClient(t, append(newBusyManagers(2, time.Hour), newBusyManagers(3, 0)...)...))
		require.NoError(t, err)
		require.Equal(t, probeInterval+probeTimeout, elapsed)
	})
}

func TestCallReachesTheOnlyManagerThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, elapsed, err := timeCall(t, newTestClient(t, append(newBusyManagers(8, time.Hour), newBusyManagers(1, 0)...)...))
		require.NoError(t, err)
		require.Less(t, elapsed, 15*time.Second)
	})
}
