package pattern

import (
	"errors"
	"regexp"
	"slices"
	"strings"
)

// counterSentinel stands for the counter in a glob and in a name. No path contains it.
const counterSentinel = "\x00"

var (
	// counterOrLiteral matches "#", or else an escape or a character class, in which it is literal.
	counterOrLiteral = regexp.MustCompile(`\\.|\[(?:\\.|[^\]])*\]|#`)
	digitRun         = regexp.MustCompile(`[0-9]+`)
)

// Numbered is one pattern of --output. It is a pattern of --include in which one "#" may stand for the digits of a counter.
type Numbered struct {
	// HasCounter means that the pattern has a "#", and CountsSiblings that it is in the last component.
	HasCounter, CountsSiblings bool

	exact pattern // with counterSentinel for the counter
	loose pattern // with a digit and any text for the counter
}

// ParseNumbered takes rootPaths as [NewFilter] does. The error has the code InvalidArgument.
func ParseNumbered(text string, rootPaths ...string) (_ *Numbered, err error) {
	replaceCounter := func(replacement string) string {
		return counterOrLiteral.ReplaceAllStringFunc(text, func(match string) string {
			if match == "#" {
				return replacement
			}
			return match
		})
	}
	exactText, rootPrefixes := replaceCounter(counterSentinel), listRootPrefixes(rootPaths)
	_, afterCounter, hasCounter := strings.Cut(exactText, counterSentinel)
	n := &Numbered{HasCounter: hasCounter, CountsSiblings: hasCounter && !strings.Contains(strings.TrimRight(afterCounter, "/"), "/")}
	if strings.Contains(afterCounter, counterSentinel) {
		err = errors.New(`has more than one "#": one stands for all digits of the counter, and "*" for other numbers`)
	} else if n.exact, err = parsePattern(exactText, rootPrefixes, maxExpandedBytes); err == nil {
		n.loose, err = parsePattern(replaceCounter("[0-9]{*}"), rootPrefixes, maxExpandedBytes)
	}
	if err != nil {
		return nil, newPatternError(text, err)
	}
	return n, nil
}

// Match reports whether the pattern matches the entry itself, and returns the counter's digits. If several numbers of
// name could be the counter, it takes the last.
func (n *Numbered) Match(name string, isDirectory bool) (counter string, isMatch bool) {
	if isMatch = n.loose.matchesEntry(name, isDirectory); !isMatch || !n.HasCounter {
		return "", isMatch
	}
	for _, run := range slices.Backward(digitRun.FindAllStringIndex(name, -1)) {
		for start := run[0]; start < run[1]; start++ { // the pattern may spell the first or last digits of the number
			for end := run[1]; end > start; end-- {
				if n.exact.matchesEntry(name[:start]+counterSentinel+name[end:], isDirectory) {
					return name[start:end], true
				}
			}
		}
	}
	return "", n.exact.matchesEntry(name, isDirectory) // by an alternative without the counter
}
