package download

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/bmatcuk/doublestar/v4"

	"github.com/suvela/depotfs/internal/download/destination"
)

// filter selects entries by name, with the patterns described at [Options].
type filter struct {
	include, exclude []string
}

func newFilter(include, exclude []string) (filter, error) {
	for _, pattern := range slices.Concat(include, exclude) {
		if strings.Trim(pattern, "/") == "" || !doublestar.ValidatePattern(pattern) {
			return filter{}, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("glob pattern %q is malformed", pattern))
		}
	}
	return filter{include: include, exclude: exclude}, nil
}

// selects takes a name relative to the root of the download.
func (f filter) selects(name string) bool {
	return (len(f.include) == 0 || matchesNameOrAncestor(f.include, name)) && !matchesNameOrAncestor(f.exclude, name)
}

func matchesNameOrAncestor(patterns []string, name string) bool {
	for ; len(patterns) > 0 && name != destination.RootName; name = path.Dir(name) {
		if slices.ContainsFunc(patterns, func(pattern string) bool { return matchesPattern(pattern, name) }) {
			return true
		}
	}
	return false
}

func matchesPattern(pattern, name string) bool {
	pattern = strings.TrimSuffix(pattern, "/")
	if !strings.Contains(pattern, "/") {
		name = path.Base(name)
	}
	return doublestar.MatchUnvalidated(strings.TrimPrefix(pattern, "/"), name)
}
