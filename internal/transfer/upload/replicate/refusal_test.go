package replicate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/placement"
)

func TestQueuesOfASlowWriterDoNotFailAnotherUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(6, 1)
		for _, meter := range depots.meters { // the fills wait for their writer, and the links are idle
			meter.RecordFill(time.Now(), placement.Fill{Size: 1 << 30}, 1<<30, 0, 1)
		}
		require.Less(t, depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(1, 3<<20)), 10*time.Second)
	})
}
