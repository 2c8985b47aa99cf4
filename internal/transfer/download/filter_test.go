package download

import (
	"math/rand/v2"
	"path"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"
)

func TestPathPatternCoversExactlyItsMatchesAndTheirContents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	generatePath := func(choices ...string) string {
		components := make([]string, 1+random.IntN(4))
		for index := range components {
			components[index] = choices[random.IntN(len(choices))]
		}
		return strings.Join(components, "/")
	}
	for range 20_000 {
		pattern, name := generatePath("a", "b", "*", "a*", "*b", "?", "**", "[ab]", "{a,a/b}"), generatePath("a", "b", "ab")
		expected := false
		for ancestor := name; ancestor != "."; ancestor = path.Dir(ancestor) {
			expected = expected || doublestar.MatchUnvalidated(pattern, ancestor)
		}
		require.Equal(t, expected, matchesNameOrAncestor([]string{"/" + pattern}, name), "pattern %q, name %q", pattern, name)
	}
}
