package upload

import (
	"slices"
	"strings"
	"time"
	"unicode"
)

// This file decides whether a job has gone on from an output with the signal "next".

// successorTable has the writes that show a job to have begun another step. A write to a lower counter is none, unless it begins
// a file again, as a rolling checkpoint does: it may be an append, or a sidecar such as an image.
type successorTable struct {
	// frontiers has, for each series, the groups that no other exceeds in both counter and newestWrite. That is usually one.
	frontiers map[seriesKey][]*outputGroup
	seenNames map[string]bool
	// rewrites has the last rewrite among the names that differ only in their digits.
	rewrites map[string]outputRewrite
}

type outputRewrite struct {
	group     groupKey
	startedAt time.Time
}

func newSuccessorTable() successorTable {
	return successorTable{map[seriesKey][]*outputGroup{}, map[string]bool{}, map[string]outputRewrite{}}
}

func getRewriteKey(o *output) string {
	directory := o.group.key.directory
	return directory + strings.Join(strings.FieldsFunc(o.name[len(directory):], unicode.IsDigit), "#")
}

// recordWrite takes a group whose newestWrite has advanced.
func (s successorTable) recordWrite(group *outputGroup) {
	isCovered := func(a, b *outputGroup) bool {
		return compareNumbers(a.key.counter, b.key.counter) <= 0 && !a.newestWrite.After(b.newestWrite)
	}
	frontier := slices.DeleteFunc(s.frontiers[group.key.seriesKey], func(other *outputGroup) bool { return isCovered(other, group) })
	if !slices.ContainsFunc(frontier, func(other *outputGroup) bool { return isCovered(group, other) }) {
		frontier = append(frontier, group)
	}
	s.frontiers[group.key.seriesKey] = frontier
}

// recordStart takes an output whose source was created or truncated at startedAt. If isMovedIn, it may instead have
// been renamed into place, as by a tool that compresses finished steps, which says nothing about the job.
func (s successorTable) recordStart(o *output, startedAt time.Time, isMovedIn bool) {
	if key := getRewriteKey(o); s.seenNames[o.name] && !isMovedIn && startedAt.After(s.rewrites[key].startedAt) {
		s.rewrites[key] = outputRewrite{o.group.key, startedAt}
	}
	s.seenNames[o.name] = true
}

// hasSuccessor reports whether a higher counter was written, or another counter was rewritten, after the group of o.
func (s successorTable) hasSuccessor(o *output) bool {
	writtenAt := o.group.newestWrite
	if writtenAt.IsZero() { // it has only directories
		writtenAt = o.oldestWrite
	}
	if rewrite := s.rewrites[getRewriteKey(o)]; rewrite.group != o.group.key && rewrite.startedAt.After(writtenAt) {
		return true
	}
	return slices.ContainsFunc(s.frontiers[o.group.key.seriesKey], func(other *outputGroup) bool {
		return compareNumbers(other.key.counter, o.group.key.counter) > 0 && !other.newestWrite.Before(writtenAt)
	})
}
