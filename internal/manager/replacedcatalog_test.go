package manager

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneSiteCannotDeclareACatalogReplaced(t *testing.T) {
	for _, test := range []struct {
		epochs        []uint64
		siteCount     int
		expectedEpoch uint64
		isKnown       bool
	}{
		{[]uint64{0, 9, 0}, 3, 0, true},
		{[]uint64{9}, 3, 0, false},
		{[]uint64{9, 0, 2, 0}, 5, 2, true},
		{[]uint64{1}, 1, 1, true},
		{nil, 0, 0, false},
	} {
		epoch, isKnown := findAgreedEpoch(test.epochs, test.siteCount)
		require.Equal(t, []any{test.expectedEpoch, test.isKnown}, []any{epoch, isKnown}, test.epochs)
	}
}
