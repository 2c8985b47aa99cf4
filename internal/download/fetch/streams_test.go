package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStreamTunerFollowsTheCapacityOfTheLink(t *testing.T) {
	const step, stepCount = 10 * time.Millisecond, 30_000
	tuner, now := newStreamTuner(), time.Now()
	for _, neededStreams := range []int{MinStreams, MaxStreams, MinStreams, 2 * MinStreams} {
		matchingSteps := 0
		for range stepCount {
			now = now.Add(step)
			if tuner.addBytes(1000*min(tuner.limit, neededStreams), 80*time.Millisecond, now); tuner.limit == neededStreams {
				matchingSteps++
			}
		}
		require.Greater(t, matchingSteps, stepCount*8/10, "a link that %d streams fill", neededStreams)
	}
}

func TestMaxStreamsOnlyLowersTheStreamLimit(t *testing.T) {
	for maxStreams, expected := range map[int]int{-1: MinStreams, 0: MinStreams, 2: 2, 1000: MinStreams} {
		require.Equal(t, expected, New(Config{MaxStreams: maxStreams}).GetStreamLimit())
	}
}
