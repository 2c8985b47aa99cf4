package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimitKeepsItsBaseStreamsThroughAStall(t *testing.T) {
	const baseStreams = 8
	for activeIntervals := range 40 {
		limit := NewLimit(baseStreams, 0)
		limit.SetRoundTrip(time.Millisecond)
		limit.SkipStartup()
		for index := range activeIntervals + 5*backoffIntervals {
			measured := Interval{MeanStreams: float64(limit.Get())}
			if index < activeIntervals {
				measured.Goodput = 1e9
			}
			limit.Update(measured)
			require.GreaterOrEqual(t, limit.Get(), baseStreams, "in interval %d, of which %d had goodput", index, activeIntervals)
		}
	}
}
