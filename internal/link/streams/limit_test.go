package streams

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testRange = Range{BaseStreams: minDemand, MaxStreams: 256}

func TestLimitStaysInRangeAndFollowsEachProbe(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		maxStreams := 1 + random.IntN(256)
		l := newLimit(Range{BaseStreams: random.IntN(32), MaxStreams: maxStreams})
		for range 1000 {
			before := l.getValue()
			switch random.IntN(4) {
			case 0:
				l.recordSpareCapacity()
				require.GreaterOrEqual(t, l.getValue(), before, "seed %d", seed)
			case 1:
				l.recordQueue()
				require.LessOrEqual(t, l.getValue(), before, "seed %d", seed)
			case 2:
				l.baseRoundTrip = time.Duration(random.Int64N(1 << random.IntN(32)))
			default:
				atStart := progress{random.IntN(l.completed.requestCount + 1), random.Int64N(l.completed.byteCount + 1)}
				l.recordRequest(1+random.Int64N(1<<random.IntN(27)), time.Duration(random.Int64N(1<<random.IntN(36))), atStart)
			}
			require.True(t, 1 <= l.getValue() && l.getValue() <= maxStreams, "seed %d: limit is %d", seed, l.getValue())
		}
	}
}

func TestLimitFollowsABottleneckThatProbesCannotSee(t *testing.T) {
	const streamRate = 10e6
	l := newLimit(testRange)
	for _, neededStreams := range []float64{40, 6, 100} {
		for range 1000 {
			rate := streamRate * min(1, neededStreams/float64(l.getValue()))
			duration := time.Duration(nominalRequestBytes / rate * float64(time.Second))
			l.recordRequest(nominalRequestBytes, duration, progress{requestCount: l.completed.requestCount + 1 - l.getValue()})
		}
		require.GreaterOrEqual(t, float64(l.getValue()), neededStreams)
		require.LessOrEqual(t, float64(l.getValue()), 3*neededStreams)
	}
}

func TestLimitDoesNotGrowWhileUnused(t *testing.T) {
	l := newLimit(testRange)
	for range 100 {
		l.recordRequest(1, time.Millisecond, l.completed)
	}
	require.Equal(t, minDemand, l.getValue())
}

func TestPathRecognizesQueuesAndRouteChanges(t *testing.T) {
	addSamples := func(p *path, milliseconds ...time.Duration) (last pathState) {
		for _, sample := range milliseconds {
			last = p.addSample(sample * time.Millisecond)
		}
		return last
	}
	require.Equal(t, pathUnknown, addSamples(&path{}, 80))
	require.Equal(t, pathQueued, addSamples(&path{}, 80, 60), "the link was full from the start")

	idle := &path{}
	require.Equal(t, pathClear, addSamples(idle, 80, 81, 80, 85))
	for range pathSampleCount - 1 {
		require.Equal(t, pathQueued, addSamples(idle, 120))
	}
	require.Equal(t, pathClear, addSamples(idle, 120))
}
