package download

import (
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/bmatcuk/doublestar/v4"

	"github.com/suvela/depotfs/internal/transfer/download/destination"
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

// isSelected takes a name relative to the root of the download.
func (f filter) isSelected(name string) bool {
	return (len(f.include) == 0 || matchesNameOrAncestor(f.include, name)) && !matchesNameOrAncestor(f.exclude, name)
}

func matchesNameOrAncestor(patterns []string, name string) bool {
	return name != destination.RootName && slices.ContainsFunc(patterns, func(pattern string) bool {
		pattern = strings.TrimSuffix(pattern, "/")
		if !strings.Contains(pattern, "/") {
			return slices.ContainsFunc(strings.Split(name, "/"), func(component string) bool {
				return doublestar.MatchUnvalidated(pattern, component)
			})
		}
		pattern = strings.TrimPrefix(pattern, "/")
		return doublestar.MatchUnvalidated(pattern, name) || doublestar.MatchUnvalidated(pattern+"/**", name)
	})
}
