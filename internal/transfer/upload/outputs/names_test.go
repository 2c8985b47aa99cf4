package outputs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamesTellRewritesFromAdditions(t *testing.T) {
	for _, test := range []struct {
		saved, local                  string
		restartsSeries, areOtherRanks bool
	}{
		{"Header a.h5", "b.h5", true, false},
		{"Level_0/a Level_1/b", "Level_0/c", true, false},
		{"data_9 data_10 log.~7~", "data_9", true, false},
		{"rank0 rank1", "rank0", true, false},
		{"data_100.h5", "data_200.h5", false, false},
		{"plt150/a slice101/a", "plt150/a", false, false},
		{"Level_0/Cell_D_00000", "Level_0/Cell_D_00004", true, true},
		{"processor3/U", "processor0/U", false, true},
		{"job0_part0", "job1_part0", false, false},
	} {
		saved, local := strings.Fields(test.saved), strings.Fields(test.local)
		restartsSeries, _ := RestartsSeries(saved, local)
		require.Equal(t, test.restartsSeries, restartsSeries, "%+v", test)
		require.Equal(t, test.areOtherRanks, AreOtherRanks(saved, local), "%+v", test)
	}
}
