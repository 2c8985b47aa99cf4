package pattern

import (
	"fmt"
	"regexp"
	"strings"
)

// Package doublestar tries each combination of the alternatives of a glob, and cannot be interrupted. So the size
// of a filter is that of all these expansions, plus a copy of each glob for each of its groups.
const (
	maxExpandedBytes = 1 << 20
	// maxQuickMatchSteps takes about a second in the worst case, and far less for most names.
	maxQuickMatchSteps = 1 << 28
)

var errTooLarge = fmt.Errorf("makes the patterns exceed %d bytes once their alternatives are expanded", maxExpandedBytes)

// groupSyntaxOrLiteral matches a brace or a comma, or else an escape or a character class, in which these are literal.
var groupSyntaxOrLiteral = regexp.MustCompile(`(?s)\\.|\[[!^]?\]?(?:\\.|[^\]])*\]|[{,}]`)

// expansionSize measures a set of expansions. Its fields stop growing just above maxExpandedBytes.
type expansionSize struct{ count, byteCount int }

func newExpansionSize(count, byteCount int) expansionSize {
	return expansionSize{min(count, maxExpandedBytes+1), min(byteCount, maxExpandedBytes+1)}
}

func (e expansionSize) addAlternatives(other expansionSize) expansionSize {
	return newExpansionSize(e.count+other.count, e.byteCount+other.byteCount)
}

func (e expansionSize) appendSuffixes(other expansionSize) expansionSize {
	return newExpansionSize(e.count*other.count, e.byteCount*other.count+other.byteCount*e.count)
}

// measureGlob returns what a glob adds to the size of a filter.
func measureGlob(glob string) (byteCount int) {
	type openGroup struct{ prefixes, alternatives expansionSize }
	var groups []openGroup
	current, offset := expansionSize{count: 1}, 0
	for _, match := range groupSyntaxOrLiteral.FindAllStringIndex(glob, -1) {
		current, offset = current.appendSuffixes(expansionSize{1, match[1] - offset}), match[1]
		switch token, last := glob[match[0]:match[1]], len(groups)-1; {
		case token == "{":
			groups, current = append(groups, openGroup{prefixes: current}), expansionSize{count: 1}
			byteCount += len(glob)
		case token == "," && last >= 0:
			groups[last].alternatives, current = groups[last].alternatives.addAlternatives(current), expansionSize{count: 1}
		case token == "}" && last >= 0:
			groups, current = groups[:last], groups[last].prefixes.appendSuffixes(groups[last].alternatives.addAlternatives(current))
		case token[0] == '[' && strings.Count(token, "]") > 1 && strings.ContainsAny(token, "{,}"):
			// Inside a group, doublestar may end such a class earlier. In any reading, a comma at most doubles the expansions.
			return (1<<min(strings.Count(glob, ","), 32) + strings.Count(glob, "{")) * len(glob)
		}
	}
	return byteCount + current.appendSuffixes(expansionSize{1, len(glob) - offset}).byteCount
}

// CanMatchQuickly reports whether the time that the other methods take for name is short even in the worst case.
func (f *Filter) CanMatchQuickly(name string) bool {
	return f.EstimateMatchSteps(name) <= maxQuickMatchSteps
}

// EstimateMatchSteps returns an upper bound of the comparisons that the other methods make for name.
func (f *Filter) EstimateMatchSteps(name string) int {
	return f.expandedBytes * len(name) * (1 + strings.Count(name, "/"))
}

// GetExpandedBytes returns the size of the patterns once their alternatives are expanded.
func (f *Filter) GetExpandedBytes() int { return f.expandedBytes }
