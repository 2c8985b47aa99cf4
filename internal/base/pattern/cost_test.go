package pattern

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestPatternsWithTooManyExpansionsAreRefused(t *testing.T) {
	for name, includes := range map[string][]string{
		"alternatives":        {strings.Repeat("{,}", 40) + "x"},
		"groups":              {strings.Repeat("{a}", 2000)},
		"nested groups":       {strings.Repeat("{", 2000) + strings.Repeat("}", 2000)},
		"stars inside a name": {strings.Repeat("a**", 40)},
		"ambiguous classes":   {strings.Repeat("{[],]}", 40)},
		"patterns":            slices.Repeat([]string{strings.Repeat("{a,b}", 10)}, 100),
		"length":              {strings.Repeat("a", maxExpandedBytes+1)},
	} {
		_, err := NewFilter(includes, nil)
		require.ErrorIs(t, err, errTooLarge, name)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), name)
		require.Less(t, len(err.Error()), 500, name)
	}
}

func TestLongListsOfNamesAreAccepted(t *testing.T) {
	names := slices.Repeat([]string{"plt00100"}, 5000)
	for _, includes := range [][]string{names, {"{" + strings.Join(names, ",") + "}/**.{h5,txt}"}} {
		filter, err := NewFilter(includes, []string{strings.Repeat(`[{,}]\{,\}`, 40)})
		require.NoError(t, err)
		require.True(t, filter.IsSelected("plt00100/a.h5", false))
	}
}
