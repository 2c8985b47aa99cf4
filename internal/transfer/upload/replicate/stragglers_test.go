package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
)

func TestStragglerDetection(t *testing.T) {
	detector := newStragglerDetector()
	require.True(t, detector.shouldReplace(100e3, 4e6, 2*time.Second, busyStragglerFactor), "the first slow transfer is an experiment")
	require.False(t, detector.shouldReplace(100e3, 4e6, 2*time.Second, busyStragglerFactor), "an equally slow one suggests a slow link")
	detector.recordTransfer(20e6, time.Second)
	require.True(t, detector.shouldReplace(100e3, 4e6, 2*time.Second, busyStragglerFactor))
	require.False(t, detector.shouldReplace(3.9e6, 4e6, 20*time.Second, busyStragglerFactor), "it finishes sooner than a replacement")
}

func TestFindBottleneck(t *testing.T) {
	complete := depotclient.HopProgress{ReceivedBytes: 100, Activity: depotclient.ActivityDisk}
	forwarding := depotclient.HopProgress{ReceivedBytes: 50, Activity: depotclient.ActivityForwarding}
	receiving := depotclient.HopProgress{ReceivedBytes: 10, Activity: depotclient.ActivityReceiving}
	require.Equal(t, 0, findBottleneck([]depotclient.HopProgress{receiving, receiving, receiving}, 100))
	require.Equal(t, 1, findBottleneck([]depotclient.HopProgress{forwarding, receiving, receiving}, 100))
	require.Equal(t, 2, findBottleneck([]depotclient.HopProgress{complete, forwarding, receiving}, 100))
}
