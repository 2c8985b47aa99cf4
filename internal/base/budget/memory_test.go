package budget

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestBuffersFollowTheDemandWithinTheHostAndTheControlGroup(t *testing.T) {
	const hostBytes = 64 << 30
	available := readLimits(fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:       67108864 kB\nMemFree: 1 kB\n")}})
	for _, test := range []struct{ limit, demand, expected int64 }{
		{unlimited, 0, baseBufferBytes}, {unlimited, 4 << 30, 4 << 30},
		{unlimited, hostBytes, hostBytes / 4}, {256 << 20, 4 << 30, 64 << 20},
	} {
		available.memoryBytes = test.limit
		buffers := divideLimits(available).Buffers
		buffers.SetDemand(test.demand)
		require.Equal(t, test.expected*4/5, buffers.GetAllowance(0), "%+v", test)
	}
}
