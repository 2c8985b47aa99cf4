package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

func TestRemovingImpliedOperationsKeepsTheVerdict(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kinds := []OperationKind{Put, Put, Get, Get, Stat, Stat, Remove, Augment, Trim}
	outcomes := []Outcome{Succeeded, Succeeded, Succeeded, Succeeded, NotFound, Conflict, Unknown}
	verdictCounts := make(map[porcupine.CheckResult]int)
	for range 20000 {
		operations := make([]Operation, 7)
		for index := range operations {
			from := time.Duration(random.IntN(20))
			operations[index] = Operation{
				Interval: Interval{from, from + time.Duration(1+random.IntN(20))},
				Kind:     kinds[random.IntN(len(kinds))], Outcome: outcomes[random.IntN(len(outcomes))],
				State: FileState{Size: 1 + random.Int64N(2), TargetReplicas: 3 + random.IntN(2)},
			}
		}
		if reduced := removeImpliedOperations(operations); len(reduced) < len(operations) {
			expected := searchLinearization(operations)
			require.Equal(t, expected, searchLinearization(reduced), "%+v", operations)
			verdictCounts[expected]++
		}
	}
	require.Greater(t, min(verdictCounts[porcupine.Ok], verdictCounts[porcupine.Illegal]), 500)
}
