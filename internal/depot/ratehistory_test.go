package depot

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestRateHistoryKeepsASaturatedLinkForAnHour(t *testing.T) {
	const maxRate = 16 * exnode.BlockSize
	synctest.Test(t, func(t *testing.T) {
		s := &Server{config: Config{Dialer: transport.Dialer{Credentials: &identity.Credentials{}}}, diskQueue: diskqueue.New(disk.OS)}
		s.traffic.inbound, s.traffic.outbound = newBandwidthLimit(maxRate), newBandwidthLimit(maxRate)
		go s.RecordRates(t.Context(), func() []exnode.Depot { return nil })
		synctest.Wait()
		receiveBlocks := func(blockCount int, gap time.Duration) {
			for range blockCount {
				require.NoError(t, s.traffic.inbound.waitForBytes(t.Context(), exnode.BlockSize, func() {}))
				time.Sleep(gap)
			}
		}
		sumHistory := func() (receivedBytes int64, saturation *pb.Saturation) {
			response, err := controlService{s}.GetRateHistory(t.Context(), &pb.GetRateHistoryRequest{StepNanos: int64(time.Minute), StepCount: 60})
			require.NoError(t, err)
			saturation = &pb.Saturation{}
			for _, sample := range response.GetSamples() {
				receivedBytes += sample.GetReceivedBytes()
				saturation.Millis, saturation.Bytes = saturation.Millis+sample.GetLink().GetMillis(), saturation.Bytes+sample.GetLink().GetBytes()
			}
			return receivedBytes, saturation
		}

		t.Log("half of the rate, and a short burst, are no saturation")
		receiveBlocks(80, time.Second/8)
		receiveBlocks(10, 0)
		time.Sleep(5 * time.Second)
		receivedBytes, saturation := sumHistory()
		require.EqualValues(t, 90*exnode.BlockSize, receivedBytes)
		require.Zero(t, saturation.Millis)

		receiveBlocks(20*16, 0)
		time.Sleep(58 * time.Minute)
		_, saturation = sumHistory()
		require.InDelta(t, 19_500, saturation.Millis, 1000)
		require.InEpsilon(t, maxRate, 1000*saturation.Bytes/saturation.Millis, 0.02)

		time.Sleep(3 * time.Minute)
		receivedBytes, _ = sumHistory()
		require.Zero(t, receivedBytes)

		receiveBlocks(maxSampleCount, time.Second)
		s.rates.mutex.Lock()
		defer s.rates.mutex.Unlock()
		require.Len(t, s.rates.samples, maxSampleCount)
	})
}

func TestRateHistoryRefusesAStepBelowItsResolution(t *testing.T) {
	_, err := controlService{&Server{}}.GetRateHistory(context.Background(), &pb.GetRateHistoryRequest{StepCount: 1})
	require.ErrorContains(t, err, "step_nanos is 0s")
}

func TestSecondsOfTheSiteLinkAreCountedFromTheEndOfTheirStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history rateHistory
		for _, location := range []link.QueueLocation{link.QueueAtSite, link.QueueAtHost, link.QueueNowhere} {
			time.Sleep(2 * time.Second)
			history.addSample(rateSample{endedAt: time.Now(), duration: 2 * time.Second, location: location})
		}
		time.Sleep(31 * time.Second)
		sums := history.sumSteps(30*time.Second, 3)
		require.Len(t, sums, 1)
		require.EqualValues(t, 1, sums[0].GetIndex())
		require.EqualValues(t, 0b1100110, sums[0].GetSiteLinkProbedSeconds())
		require.EqualValues(t, 0b1100000, sums[0].GetSiteLinkSaturatedSeconds())
	})
}
