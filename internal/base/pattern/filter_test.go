package pattern

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// sampleTree spells a directory with a final slash.
var sampleTree = strings.Fields("a1.h5 log tmp plots/ plots/b.h5 plots/tmp/ plots/tmp/c.h5 old/ old/plots/ old/plots/d.txt")

func selectFiles(filter *Filter) string {
	var selected []string
	for _, entry := range sampleTree {
		if name, isDirectory := strings.CutSuffix(entry, "/"); filter.IsSelected(name, isDirectory) && !isDirectory {
			selected = append(selected, path.Base(name))
		}
	}
	return strings.Join(selected, " ")
}

func TestPatternsSelectWhatUsersMean(t *testing.T) {
	for _, test := range []struct{ includes, excludes, expected string }{
		{"*.h5", "", "a1.h5 b.h5 c.h5"},
		{"plots", "", "b.h5 c.h5 d.txt"},
		{"./plots", "", "b.h5 c.h5"},
		{"/plots/", "", "b.h5 c.h5"},
		{".//plots/.", "", "b.h5 c.h5"},
		{"", "./plots", "a1.h5 log tmp d.txt"},
		{"/runs/42/*.h5", "", "a1.h5"},
		{"", "/runs/42/plots", "a1.h5 log tmp d.txt"},
		{"../42/plots", "", "b.h5 c.h5"},
		{"", "tmp/", "a1.h5 log tmp b.h5 d.txt"},
		{"", "tmp", "a1.h5 log b.h5 d.txt"},
		{"", "tmp/**", "a1.h5 log tmp b.h5 c.h5 d.txt"},
		{"plots/*.h5", "", "b.h5"},
		{"plots/**.h5", "", "b.h5 c.h5"},
		{"**.h5", "", "a1.h5 b.h5 c.h5"},
		{"**/tmp/*.h5", "", "c.h5"},
		{"a[[:digit:]].{h5,hdf5}", "", "a1.h5"},
		{"*.h5", "tmp/", "a1.h5 b.h5"},
		{"*/ *.h5", "*", "a1.h5 b.h5 c.h5"},
		{"plots/ plots/*.h5", "*", "b.h5"},
		{"/plots/***", "*", "b.h5 c.h5"},
		{"plots/**", "**", "b.h5 c.h5"},
		{"", "*", ""},
	} {
		filter, err := NewFilter(strings.Fields(test.includes), strings.Fields(test.excludes), "/runs/42", "../42/")
		require.NoError(t, err, test)
		assert.Equal(t, test.expected, selectFiles(filter), test)
		assert.NoError(t, filter.CheckMatches(), test)
	}
}

func TestIncludeThatSelectsNothingIsNotFound(t *testing.T) {
	for _, test := range []struct{ includes, excludes, expected string }{
		{"*.H5", "", `"*.H5" matches nothing`},
		{"*.h5 plot", "", `"plot" matches nothing`},
		{"log/", "", `"log/" matches nothing`},
		{"*/ *.png", "*", `"*.png" matches nothing`},
		{"*.txt", "old", "remove everything"},
	} {
		filter, err := NewFilter(strings.Fields(test.includes), strings.Fields(test.excludes))
		require.NoError(t, err)
		selectFiles(filter)
		assert.ErrorContains(t, filter.CheckMatches(), test.expected)
		assert.Equal(t, connect.CodeNotFound, connect.CodeOf(filter.CheckMatches()))
	}
}

func TestMalformedPatternsAreRefused(t *testing.T) {
	for _, text := range []string{"", "/", ".", "./", "[a", "{a,b", "../x", `a\`} {
		_, err := NewFilter(nil, []string{text})
		assert.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), "%q", text)
	}
}

func requireConsistentPruning(t *testing.T, filter *Filter, name string) {
	if !filter.IsSelected(name, false) {
		return
	}
	require.True(t, slices.ContainsFunc(filter.ListPrefixes(), func(prefix string) bool { return strings.HasPrefix(name, prefix) }), name)
	for ancestor := path.Dir(name); ancestor != "."; ancestor = path.Dir(ancestor) {
		require.True(t, filter.MayContainSelected(ancestor), "%q is selected below %q", name, ancestor)
	}
}

func TestPruningNeverSkipsASelectedEntry(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	generatePath := func(choices ...string) string {
		components := make([]string, 1+random.IntN(3))
		for index := range components {
			components[index] = choices[random.IntN(len(choices))]
		}
		return strings.Join(components, "/")
	}
	globs := []string{"a", "b", "*", "a*", "a**", "?", "**", "[ab]", "{a,a/b}"}
	for range 10_000 {
		filter, err := NewFilter([]string{generatePath(globs...)}, []string{"/" + generatePath("a", "ab")}, "a")
		require.NoError(t, err)
		requireConsistentPruning(t, filter, generatePath("a", "b", "ab"))
	}
}

func FuzzFilter(f *testing.F) {
	f.Add("./plots/**.h5", "tmp/")
	f.Add(`/runs/42/[[:alpha:]]\*{a,b}/***`, "*")
	f.Fuzz(func(t *testing.T, include, exclude string) {
		if filter, err := NewFilter([]string{include}, []string{exclude}, "/runs/42"); err == nil {
			for _, entry := range sampleTree {
				requireConsistentPruning(t, filter, path.Clean(entry))
			}
		}
	})
}
