package upload

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// This file reads the signals of outputs from the times of their entries. It makes no request.

// temporaryParentPattern matches "a.tmp/b" and "a.temp.17/b", but not "sn.temp300/b".
var temporaryParentPattern = regexp.MustCompile(`\.te?mp(\.[^/]*)?/`)

func hasTemporaryName(relativePath string) bool {
	return temporaryPattern.MatchString(path.Base(relativePath))
}

func hasTemporaryParent(relativePath string) bool {
	return temporaryParentPattern.MatchString(relativePath)
}

// runEnd is what the caller has said about the end of the run.
type runEnd int

const (
	runGoesOn runEnd = iota
	runFailed
	// runSucceeded completes what was written since the attempt began.
	runSucceeded
	// runIsComplete completes all that exists.
	runIsComplete
)

// output is a local file or directory that is published as a whole. Its paths are relative.
type output struct {
	// source is its local path, and name the one at which it is published. Like the next three fields, they never change.
	source, name string
	rule         *outputRule
	group        *outputGroup
	isTemporary  bool

	// These are of the file system's clock. The write times are those of files, and oldestWrite is exact only after a survey.
	oldestWrite, newestWrite, newestChange, markerWrite time.Time
	// hasArrived means that rootInode has appeared at source since the first scan. A ctime cannot tell such a rename from a chmod.
	hasArrived bool
	rootInode  uint64
	rootSize   int64
	// sealedWrite is newestWrite as of the last pass that found the output sealed, and waiting for other parts.
	sealedWrite time.Time
	// publishedWrite is newestWrite as of the last time that the output equalled the published one.
	publishedWrite time.Time
	// hasLostFile means that a file has vanished since the last write, as it does while the output is deleted.
	hasLostFile bool
	outputProgress
}

// outputGroup is one rule's outputs in one directory with one counter. Without a counter, it is one output.
type outputGroup struct {
	key         groupKey
	memberCount int
	newestWrite time.Time
	changedAt   time.Time // by the clock of this host
}

type seriesKey struct {
	rule      *outputRule
	directory string
}

type groupKey struct {
	seriesKey
	counter, name string // one is empty
}

func newGroupKey(name string, rule *outputRule, counter string) groupKey {
	key := groupKey{seriesKey: seriesKey{rule, localsource.GetParent(name)}, counter: counter}
	if counter == "" {
		key.name = name
	}
	return key
}

// compareGroups orders groups by their last writes. Within one tick of the file system's clock, the counters decide.
func compareGroups(a, b *outputGroup) int {
	return cmp.Or(a.newestWrite.Compare(b.newestWrite), compareNumbers(a.key.counter+a.key.name, b.key.counter+b.key.name))
}

func compareNumbers(a, b string) int {
	a, b = strings.TrimLeft(a, "0"), strings.TrimLeft(b, "0")
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// outputTable has the outputs that exist in a tree. It is not safe for concurrent use.
type outputTable struct {
	outputRules
	minAge time.Duration
	// attemptStart is of the file system's clock. What was written before it may be what a killed job has left.
	attemptStart time.Time
	// watchStart is that of this process. previousStart is that of the attempt before this one, if there was one.
	watchStart, previousStart time.Time
	// repartitionTime is the start of the last attempt that has changed the number of parts, if there was one.
	repartitionTime time.Time
	// hasParts means that the source is one of several parts, and hasScanned that the first scan of a watch has ended.
	hasParts, hasScanned bool

	bySource   map[string]*output
	groups     map[groupKey]*outputGroup
	successors successorTable
	// newestWrite is that of all outputs.
	newestWrite time.Time
}

func newOutputTable(rules outputRules, minAge time.Duration) *outputTable {
	return &outputTable{
		outputRules: rules, minAge: minAge,
		bySource: map[string]*output{}, groups: map[groupKey]*outputGroup{}, successors: newSuccessorTable(),
	}
}

// findOutput returns the outermost output that an entry is or lies in, or nil. isMarker means that it is the marker of one.
func (t *outputTable) findOutput(relativePath string, isDirectory bool) (_ *output, isMarker bool) {
	if root := t.bySource[""]; root != nil || relativePath == "" || t.isEmpty() && len(t.bySource) == 0 {
		return root, false
	}
	for end := range len(relativePath) + 1 {
		if end < len(relativePath) && relativePath[end] != '/' {
			continue
		}
		source, isSourceDirectory := relativePath[:end], isDirectory || end < len(relativePath)
		if known := t.bySource[source]; known != nil {
			return known, false
		} else if !isSourceDirectory && t.isMarker(source) {
			return nil, true
		}
		name := trimTemporarySuffix(source)
		if t.isRestored(source, isSourceDirectory) {
			return t.addOutput(source, source, restoredRule, ""), false
		} else if rule, counter := t.matchName(name, isSourceDirectory); rule != nil {
			return t.addOutput(source, name, rule, counter), false
		}
	}
	return nil, false
}

func (t *outputTable) addOutput(source, name string, rule *outputRule, counter string) *output {
	key := newGroupKey(name, rule, counter)
	if t.groups[key] == nil {
		t.groups[key] = &outputGroup{key: key}
	}
	t.groups[key].memberCount++
	t.bySource[source] = &output{source: source, name: name, rule: rule, group: t.groups[key],
		isTemporary: hasTemporaryName(source) || rule == restoredRule && t.hasParts} // the other parts never get that name
	return t.bySource[source]
}

func (t *outputTable) removeOutput(o *output) {
	delete(t.bySource, o.source)
	if o.group.memberCount--; o.group.memberCount == 0 {
		delete(t.groups, o.group.key)
	}
}

// recordEntry takes a version of an entry of o. If that is new, it was changed at changedAt or earlier, by the clock of this host.
func (t *outputTable) recordEntry(o *output, entry *localsource.Entry, changedAt time.Time) {
	if inode := entry.GetIdentity().Inode; entry.RelativePath == o.source {
		if o.rule.signal == signalNext && o.source == o.name && (inode != o.rootInode || entry.Size() < o.rootSize) {
			// A rename within the tick of the last write leaves no later ctime, so no file that has taken another's place counts.
			isMovedIn := entry.ChangeTime().After(entry.ModTime()) || !entry.IsDir() && o.rootInode != 0 && inode != o.rootInode
			t.successors.recordStart(o, entry.WriteTime(), isMovedIn)
		}
		if o.rootSize = entry.Size(); inode != o.rootInode {
			o.hasArrived, o.rootInode = t.hasScanned, inode
		}
	}
	if entry.ChangeTime().After(o.newestChange) {
		if o.newestChange = entry.ChangeTime(); changedAt.After(o.group.changedAt) {
			o.group.changedAt = changedAt
		}
	}
	if entry.IsDir() || !entry.WriteTime().After(o.newestWrite) {
		return
	}
	o.oldestWrite, o.newestWrite, o.hasLostFile = entry.WriteTime(), entry.WriteTime(), false
	if o.newestWrite.After(o.group.newestWrite) {
		o.group.newestWrite = o.newestWrite
	}
	if o.newestWrite.After(t.newestWrite) {
		t.newestWrite = o.newestWrite
	}
	if o.rule.signal == signalNext {
		t.successors.recordWrite(o.group)
	}
}

// recordSurvey takes all entries of o, of which the first is o itself. getChangeTime returns changedAt for recordEntry.
func (t *outputTable) recordSurvey(o *output, entries []*localsource.Entry, getChangeTime func(*localsource.Entry) time.Time) {
	oldest := entries[0]
	for _, entry := range entries {
		if t.recordEntry(o, entry, getChangeTime(entry)); !entry.IsDir() && (oldest.IsDir() || entry.WriteTime().Before(oldest.WriteTime())) {
			oldest = entry
		}
	}
	o.oldestWrite = oldest.WriteTime()
}

// isFromAttempt reports whether every file of o was written since the attempt began.
func (t *outputTable) isFromAttempt(o *output) bool { return !o.oldestWrite.Before(t.attemptStart) }

// isInherited reports whether o has not been written or marked since the attempt began, nor renamed since the first scan.
func (t *outputTable) isInherited(o *output) bool {
	return o.newestWrite.Before(t.attemptStart) && !o.hasArrived && o.markerWrite.Before(t.attemptStart)
}

// isLeftover reports whether o is a part that an earlier attempt may have left.
func (t *outputTable) isLeftover(o *output) bool {
	return (t.hasParts || o.oldestWrite.Before(t.repartitionTime)) && t.isInherited(o)
}

// isUntouched reports whether no file of o was written since the attempt began, or since o equalled the published output.
func (t *outputTable) isUntouched(o *output) bool {
	return o.newestWrite.Before(t.attemptStart) || !o.newestWrite.After(o.publishedWrite)
}

// hasSuccessor reports whether the signal "next" lacks only the minimum age.
func (t *outputTable) hasSuccessor(o *output) bool {
	return o.rule.signal == signalNext && t.successors.hasSuccessor(o) && t.isFromAttempt(o)
}

func (t *outputTable) isComplete(o *output, end runEnd) bool {
	isQuiet := time.Since(o.group.changedAt) >= t.minAge
	switch {
	case o.isTemporary:
		return false
	case end == runIsComplete:
		return true
	case end == runSucceeded && (t.isFromAttempt(o) || o.rule.signal == signalAge):
		return isQuiet || !o.hasLostFile
	case t.isLeftover(o) && (end != runSucceeded || o.oldestWrite.Before(t.previousStart) || o.oldestWrite.Before(t.repartitionTime)):
		return false // the job may still write it again, or the other parts may be of another attempt
	case end != runSucceeded && hasTemporaryParent(o.source):
		return false // the job may still rename that directory
	}
	// A job that has written on after a deletion, and has not failed for minAge, was not killed while it deleted the output.
	mayBeHalfDeleted := o.hasLostFile && (end != runGoesOn || !isQuiet || t.newestWrite.Before(o.newestChange))
	switch o.rule.signal {
	case signalRename:
		return !mayBeHalfDeleted
	case signalMarker:
		return !o.markerWrite.IsZero() && !o.markerWrite.Before(o.newestChange)
	case signalNext:
		return isQuiet && t.hasSuccessor(o) && !mayBeHalfDeleted
	default:
		return isQuiet && o.rule.signal == signalAge
	}
}

// dropNewest returns published without the members of each rule's newest keepCount groups, and without the outputs of no flag.
func dropNewest(published []*output, keepCount int) []*output {
	slices.SortFunc(published, func(a, b *output) int { return compareGroups(b.group, a.group) })
	kept := map[*outputRule][]*outputGroup{}
	return slices.DeleteFunc(published, func(o *output) bool {
		if len(kept[o.rule]) < keepCount && !slices.Contains(kept[o.rule], o.group) {
			kept[o.rule] = append(kept[o.rule], o.group)
		}
		return o.rule == endRule || slices.Contains(kept[o.rule], o.group)
	})
}
