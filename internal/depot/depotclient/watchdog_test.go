package depotclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestWatchdogDistinguishesSlownessFromStall(t *testing.T) {
	const timeout, noStall = time.Second, time.Minute
	for name, test := range map[string]struct {
		activity       Activity // unspecified for a depot that sends no reports
		sentBytes      int
		bytesPerReport int64
		expectedStall  time.Duration
	}{
		"paused depot":               {expectedStall: timeout},
		"bytes lost on the way":      {activity: ActivityReceiving, sentBytes: 1, expectedStall: timeout},
		"blocked disk":               {activity: ActivityDisk, expectedStall: diskTimeoutFactor * timeout},
		"slow sender":                {activity: ActivityReceiving, expectedStall: noStall},
		"slow link":                  {activity: ActivityReceiving, sentBytes: 1 << 20, bytesPerReport: 1, expectedStall: noStall},
		"slow disk":                  {activity: ActivityDisk, sentBytes: 1 << 20, bytesPerReport: 1, expectedStall: noStall},
		"blocked by a copy's target": {activity: ActivityForwarding, sentBytes: 1, expectedStall: noStall},
		"yielding to users":          {activity: ActivityThrottled, sentBytes: 1, expectedStall: noStall},
	} {
		watchdog := newWatchdog(timeout)
		watchdog.recordSent(test.sentBytes)
		var elapsed time.Duration
		for reportCount := int64(0); elapsed < noStall; reportCount++ {
			if test.activity != pb.DepotActivity_DEPOT_ACTIVITY_UNSPECIFIED {
				watchdog.recordMessage(&pb.DepotProgress{Activity: test.activity, ProcessedBytes: reportCount * test.bytesPerReport})
			}
			if err := watchdog.advanceTime(wire.ProgressInterval); err != nil {
				require.ErrorIs(t, err, ErrStalled)
				break
			}
			elapsed += wire.ProgressInterval
		}
		require.Equal(t, test.expectedStall, elapsed, name)
	}
}
