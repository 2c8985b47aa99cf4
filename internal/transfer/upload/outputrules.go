package upload

import (
	"regexp"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// signal is the way in which a job says that an output is complete; see docs/outputs.md.
type signal string

const (
	signalRename signal = "rename"
	signalMarker signal = "marker"
	signalNext   signal = "next"
	signalAge    signal = "age"
	// signalEnd is that of an output that no flag names, which only the end of the run completes.
	signalEnd signal = "end"

	markerSuffix = ".done"
)

var (
	temporarySuffixes = []string{".tmp", ".temp"}
	// temporaryPattern matches "a.tmp" and "a.temp.17", but not "a.temperature".
	temporaryPattern = regexp.MustCompile(`\.te?mp($|[^a-zA-Z])`)
	// restoredPattern matches the name under which a removal puts a source back, if the job has reused its own name.
	restoredPattern = regexp.MustCompile(`^(.+)\.~[0-9]+~$`)
)

// outputRule is one --output flag, or else --by-age, the end of the run or a restored source, which have no pattern.
type outputRule struct {
	signal  signal
	glob    string // the text of pattern
	pattern *pattern.Numbered
}

var ageRule, endRule, restoredRule = &outputRule{signal: signalAge}, &outputRule{signal: signalEnd}, &outputRule{signal: signalRename}

// outputRules say which entries of a tree are outputs.
type outputRules struct {
	flags []*outputRule
	byAge bool
	// hasNamedSources means that a pattern may also be relative to the first component of a path, which is an argument.
	hasNamedSources bool
}

// parseOutputRules takes texts of the form SIGNAL:PATTERN.
func parseOutputRules(texts []string, rootPaths []string) (rules outputRules, err error) {
	for _, text := range texts {
		signalName, glob, _ := strings.Cut(text, ":")
		rule := &outputRule{signal: signal(signalName), glob: glob}
		if !slices.Contains([]signal{signalRename, signalMarker, signalNext}, rule.signal) || glob == "" {
			return rules, newInvalidArgumentError("output %q is malformed, expected rename:PATTERN, marker:PATTERN or next:PATTERN", text)
		} else if rule.pattern, err = pattern.ParseNumbered(glob, rootPaths...); err != nil {
			return rules, err
		} else if rule.signal == signalNext && !rule.pattern.CountsSiblings {
			return rules, newInvalidArgumentError(`output %q needs a "#" for the counter in its last component, as in next:chk_#.h5`, text)
		}
		rules.flags = append(rules.flags, rule)
	}
	return rules, nil
}

func (r outputRules) isEmpty() bool { return len(r.flags) == 0 && !r.byAge }

// matchName returns the first rule whose pattern matches relativePath itself, or nil.
func (r outputRules) matchName(relativePath string, isDirectory bool) (_ *outputRule, counter string) {
	names := []string{relativePath}
	if _, belowSource, isBelow := strings.Cut(relativePath, "/"); isBelow && r.hasNamedSources {
		names = append(names, belowSource)
	}
	for _, rule := range r.flags {
		for _, name := range names {
			if counter, isMatch := rule.pattern.Match(name, isDirectory); isMatch {
				return rule, counter
			}
		}
	}
	if r.byAge && !isDirectory {
		return ageRule, ""
	}
	return nil, ""
}

// isRestored reports whether relativePath is NAME.~N~ for a NAME that a flag matches.
func (r outputRules) isRestored(relativePath string, isDirectory bool) bool {
	if !strings.HasSuffix(relativePath, "~") {
		return false
	}
	name := restoredPattern.ReplaceAllString(relativePath, "$1")
	rule, _ := r.matchName(name, isDirectory)
	return name != relativePath && slices.Contains(r.flags, rule)
}

// isMarker takes the path of a file that is in no directory output.
func (r outputRules) isMarker(relativePath string) bool {
	name, hasSuffix := strings.CutSuffix(relativePath, markerSuffix)
	if !hasSuffix {
		return false
	}
	rule, _ := r.matchName(name, true)
	return rule != nil && rule.signal == signalMarker
}

// trimTemporarySuffix returns the name under which the entry at relativePath is staged.
func trimTemporarySuffix(relativePath string) string {
	for _, suffix := range temporarySuffixes {
		if name, hasSuffix := strings.CutSuffix(relativePath, suffix); hasSuffix && name != "" && !strings.HasSuffix(name, "/") {
			return name
		}
	}
	return relativePath
}

// lookupStagedSource returns the local entry that is staged at rest, which is empty or begins with a slash, below the output name.
func (p *put) lookupStagedSource(name, rest string) (entry *localsource.Entry, err error) {
	for _, suffix := range append([]string{""}, temporarySuffixes...) {
		if entry, err = p.tree.Lookup(strings.TrimPrefix(name+suffix+rest, "/")); !localsource.IsAbsent(err) {
			break
		}
	}
	return entry, err
}

func (p *put) hasTemporarySource(name string) bool {
	return slices.ContainsFunc(temporarySuffixes, func(suffix string) bool {
		_, err := p.tree.Lookup(name + suffix)
		return !localsource.IsAbsent(err)
	})
}
