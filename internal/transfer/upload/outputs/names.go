package outputs

import (
	"regexp"
	"slices"
	"strings"
)

// This file compares the names of the files in two directories of one output.

var lastNumberPattern = regexp.MustCompile(`(?s)^(.*?)([0-9]+)([^0-9]*)$`)

// RestartsSeries reports whether localNames has the first member of each series in savedNames, and whether there is any.
// A step that is written again starts at its first rank or level, while a job that adds to an output goes on with later numbers.
func RestartsSeries(savedNames, localNames []string) (restartsAll, hasSeries bool) {
	saved, local := findFirstMembers(savedNames), findFirstMembers(localNames)
	for pattern, first := range saved {
		if local[pattern] != first {
			return false, true
		}
	}
	return true, len(saved) > 0
}

func findFirstMembers(names []string) map[string]string {
	firstByPattern := map[string]string{}
	for _, name := range names {
		if member := new(Tracker).FindOutput(name); member != "" && !strings.HasSuffix(member, "~") {
			pattern := getSeriesPattern(member)
			if first, isKnown := firstByPattern[pattern]; !isKnown || compareNumbers(member, first) < 0 {
				firstByPattern[pattern] = member
			}
		}
	}
	return firstByPattern
}

// AreOtherRanks reports whether a and b are disjoint, and a name in one differs from a name in the other only by having zero as its last number.
func AreOtherRanks(a, b []string) bool {
	union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	return len(union) == len(a)+len(b) && (hasRankZeroOf(a, b) || hasRankZeroOf(b, a))
}

func hasRankZeroOf(names, others []string) bool {
	hasRankZero := map[string]bool{}
	for _, name := range names {
		if pattern, isZero := parseRank(name); isZero {
			hasRankZero[pattern] = true
		}
	}
	return slices.ContainsFunc(others, func(name string) bool {
		pattern, _ := parseRank(name)
		return hasRankZero[pattern]
	})
}

func parseRank(name string) (pattern string, isZero bool) {
	match := lastNumberPattern.FindStringSubmatch(formatPattern.ReplaceAllString(name, ""))
	if match == nil {
		return "", false
	}
	return match[1] + "#" + match[3], strings.Trim(match[2], "0") == ""
}
