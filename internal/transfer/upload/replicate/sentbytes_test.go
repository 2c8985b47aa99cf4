package replicate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTinyExtentIsReportedOnceWhicheverHopSendsIt(t *testing.T) {
	type endedHop struct {
		readBytes   int64
		isDuplicate bool
	}
	for name, test := range map[string]struct {
		hops                  []endedHop
		expectedRepeatedBytes int64
	}{
		"first hop ends first":   {[]endedHop{{10, false}, {10, true}, {10, true}}, 0},
		"first hop ends last":    {[]endedHop{{10, true}, {10, true}, {10, false}}, 0},
		"first hop is cancelled": {[]endedHop{{10, true}, {0, false}, {10, true}}, 0},
		"all hops fail":          {[]endedHop{{10, true}, {10, false}, {10, false}}, 10},
	} {
		var extent Extent
		extent.Length = 10
		var sentBytes, repeatedBytes int64
		for _, hop := range test.hops {
			sent, repeated := extent.recordSent(hop.readBytes, hop.isDuplicate)
			sentBytes, repeatedBytes = sentBytes+sent, repeatedBytes+repeated
		}
		require.Equal(t, []int64{10 + test.expectedRepeatedBytes, test.expectedRepeatedBytes}, []int64{sentBytes, repeatedBytes}, name)
	}
}
