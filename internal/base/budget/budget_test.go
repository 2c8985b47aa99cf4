package budget

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheTightestControlGroupLimitApplies(t *testing.T) {
	for name, files := range map[string]map[string]string{
		"version 1": {
			"proc/self/cgroup": "8:pids:/job\n4:memory:/job/step\n0::/\n",
			"sys/fs/cgroup/memory/job/step/memory.limit_in_bytes": "9223372036854771712\n",
			"sys/fs/cgroup/memory/job/memory.limit_in_bytes":      "1000\n",
			"sys/fs/cgroup/pids/job/pids.max":                     "24\n",
			"sys/fs/cgroup/pids/job/pids.current":                 "4\n",
		},
		"version 2": {
			"proc/self/cgroup":                  "0::/job/step\n",
			"sys/fs/cgroup/job/step/memory.max": "max\n",
			"sys/fs/cgroup/job/memory.max":      "1000\n",
			"sys/fs/cgroup/job/step/pids.max":   "20\n",
		},
	} {
		root := fstest.MapFS{}
		for fileName, content := range files {
			root[fileName] = &fstest.MapFile{Data: []byte(content)}
		}
		found := readLimits(root)
		require.EqualValues(t, 1000, found.memoryBytes, name)
		require.EqualValues(t, 20, found.threads, name)
	}
}

func TestConsumersConvergeToEqualSharesWithinTheCapacity(t *testing.T) {
	const capacity, unit, consumerCount = 1 << 20, 1 << 10, 16
	memory, random := NewMemory(capacity), rand.New(rand.NewPCG(1, 1))
	require.EqualValues(t, capacity*4/5, memory.GetAllowance(0))
	held := make([]int64, consumerCount)
	for range 50_000 {
		index := random.IntN(consumerCount)
		if held[index] > 0 {
			memory.Release(unit)
			held[index] -= unit
		}
		for memory.GetAllowance(held[index]) >= unit {
			memory.Charge(unit)
			held[index] += unit
		}
		require.LessOrEqual(t, memory.used.Load(), int64(capacity))
	}
	require.InEpsilon(t, slices.Max(held), slices.Min(held), 0.15)
	require.GreaterOrEqual(t, memory.GetAllowance(0), int64(8*unit))
}
