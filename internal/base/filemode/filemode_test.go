package filemode

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	for text, expected := range map[string][]Clause{
		"640":        {{Clear: 0o1777, Set: 0o640}},
		"3775":       {{Clear: 0o1777, Set: 0o1775}},
		"g+rX,o-rwx": {{Set: 0o040, Search: 0o010}, {Clear: 0o007}},
		"go=":        {{Clear: 0o1077}},
		"u=rw-w":     {{Clear: 0o700, Set: 0o600}, {Clear: 0o200}},
		"+w":         {{Set: 0o200}},
		"-w":         {{Clear: 0o222}},
		"+t":         {{Set: 0o1000}},
		"g+ws":       {{Set: 0o020}},
	} {
		clauses, err := Parse(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, clauses, text)
	}
	for _, text := range []string{"", "4755", "888", "rwx", "u+s", "g=u", "u+r,", "a+r\n"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "invalid mode", text)
	}
}

func TestFormat(t *testing.T) {
	require.Equal(t, "rw-r-----", Format(0o640))
	require.Equal(t, "rwxrwxrwt", Format(0o777|fs.ModeSticky))
	require.Equal(t, "rwxrwx--T", Format(0o770|fs.ModeSticky))
}

func FuzzParse(f *testing.F) {
	f.Add("ug+rX-w,o=t")
	f.Fuzz(func(t *testing.T, text string) {
		clauses, err := Parse(text)
		require.Equal(t, err == nil, len(clauses) > 0)
		for _, clause := range clauses {
			require.Zero(t, (clause.Clear|clause.Set|clause.Search)&^allBits)
		}
	})
}

func TestReplacementOpensNothing(t *testing.T) {
	for requested := range uint32(0o100) {
		for existing := range uint32(0o100) {
			for isDirectory, openingBits := range map[bool]uint32{true: 0o077, false: 0o066} {
				limited := LimitReplacement(0o700|requested, existing, isDirectory)
				require.Zero(t, limited&^existing&openingBits)
				require.Equal(t, limited, LimitReplacement(0o700|requested, limited, isDirectory), "a third put changes nothing")
				if requested&^existing == 0 {
					require.Equal(t, 0o700|requested, limited)
				}
			}
		}
	}
	require.EqualValues(t, 0o750, LimitReplacement[uint32](0o755, 0o640, false), "a script becomes executable")
	require.EqualValues(t, 0o660, LimitReplacement[uint32](0o644, 0o660, false), "the group still writes")
}
