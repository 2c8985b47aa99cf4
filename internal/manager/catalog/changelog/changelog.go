// Package changelog protects what followers and caches learn. A command records each of its changes to a path, and the
// latest are kept in memory. A reader either gets all changes after a revision, or is told that some are lost.
package changelog

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
)

// Transaction adds the writes of this package to those of the lower layers.
type Transaction struct {
	*replication.Transaction
	Changes []Change
}

// NewTransaction begins a transaction that modifies r.
func NewTransaction(r *replication.Reader, config core.Config) *Transaction {
	return &Transaction{Transaction: replication.NewTransaction(r, config)}
}

// ChangeKind says what a Change records.
type ChangeKind uint8

// The kinds of change.
const (
	// EntryWritten means that the entry at Path was saved, changed or moved there.
	EntryWritten ChangeKind = iota
	// EntryRemoved means that the file or tree at Path was removed, moved away or expired.
	EntryRemoved
	// TreeArrived means that a directory was moved to Path. Its descendants have no changes of their own.
	TreeArrived
	// TreeExposed means that entries at or below Path may have become visible or hidden, because an owner, group or mode has changed.
	TreeExposed
	// ExtentRegistered means that Extent was registered, or only announced, for the pending file at Path.
	ExtentRegistered
	// UploadChanged means that an upload whose root is Path was opened, interrupted or closed,
	// or that a mark at or below Path was set or cleared.
	UploadChanged
	// MarkerChanged means that a directory has gained or lost a mark or a missing name. Path is that of its unfinished marker.
	MarkerChanged
)

// Change is an event that a reader who follows an upload waits for.
type Change struct {
	Kind ChangeKind
	// HasNewData describes an EntryWritten that brought a file, a symlink or a tree to Path.
	HasNewData   bool
	Revision     core.Revision
	Path         string
	Extent       core.ExtentID
	Removal      *Removal            // set for an EntryRemoved
	Announced    *replication.Extent // set for an ExtentRegistered whose replicas are not listed
	Exposure     *Exposure           // set for a TreeExposed that changes no directory
	ProposeTime  int64               // as in [pb.Command]
	appliedAfter time.Duration       // since Log.startedAt
}

// Exposure names the only users who may have gained or lost access to a directory.
type Exposure struct{ Users []string }

// getRetainedBytes is getVariableBytes with the exposure, for which no command is charged.
func (c Change) getRetainedBytes() int {
	if c.Exposure == nil {
		return c.getVariableBytes()
	}
	return c.getVariableBytes() + core.ChangeBytes*len(c.Exposure.Users)
}

// getVariableBytes returns the memory of the change's path and announced extent.
func (c Change) getVariableBytes() int {
	if c.Announced == nil {
		return len(c.Path)
	}
	return len(c.Path) + core.ChangeBytes*(1+len(c.Announced.Replicas))
}

// Removal describes an entry as it was when it left its path.
type Removal struct {
	Destination string // empty unless it was moved
	// Version is a revision after which nothing in it was saved.
	Version                    core.Revision
	IsDirectory, WasUnfinished bool
	// IsWithdrawal means that an upload has taken back an empty directory of its own, so no follower has missed anything.
	IsWithdrawal bool
	// IsReplacement means that a published output has taken its path in the same revision.
	IsReplacement bool
	// OutputPath is that of the published output that the entry was, or lay in.
	OutputPath string
	// IsMerge means that the directory at Destination existed, and has gained the entries.
	IsMerge bool
	// MayWidenAccess means that the entry has taken another group, or more permissions, from the one that it replaced at Destination.
	MayWidenAccess bool
}

// AffectsDescendants reports whether the change may concern entries below Path too.
func (c Change) AffectsDescendants() bool {
	return c.Kind != EntryWritten && c.Kind != ExtentRegistered && c.Kind != MarkerChanged
}

// maxRetainedChanges bounds the memory of the change log. A follower who falls
// further behind lists the directories that have changed.
const maxRetainedChanges = 1 << 18

// Log holds the latest changes in memory. Views share its array, of
// which each sees a part that is never written again.
type Log struct {
	Changes       []Change
	Horizon       core.Revision // every change after this revision is retained
	horizonTime   int64         // no other change has a later proposeTime
	startedAt     time.Time
	variableBytes int // of changes; at most a quarter of MaxCommandBytes
}

// NewLog returns an empty log that begins now, after the revision horizon.
func NewLog(horizon core.Revision) Log {
	return Log{Horizon: horizon, horizonTime: clock.Wall().UnixNano(), startedAt: time.Now()}
}

// Append adds the changes of a committed command, and drops the oldest that exceed the limits.
func (l *Log) Append(changes []Change) {
	appliedAfter := time.Since(l.startedAt)
	for _, change := range changes {
		change.appliedAfter = appliedAfter
		l.Changes, l.variableBytes = append(l.Changes, change), l.variableBytes+change.getRetainedBytes()
	}
	for len(l.Changes) > maxRetainedChanges || l.variableBytes > core.MaxCommandBytes/4 {
		l.horizonTime = l.Changes[0].ProposeTime
		l.Horizon, l.variableBytes, l.Changes = l.Changes[0].Revision, l.variableBytes-l.Changes[0].getRetainedBytes(), l.Changes[1:]
	}
}

// FindFirstChange returns the index of the first change that may be younger than age, or -1. Unless isExact, the log may lack earlier such changes.
// Wall clocks differ and step, so the time of this manager's apply counts too, unless the log is younger than age and may have replayed the change.
func (l *Log) FindFirstChange(age time.Duration) (index int, isExact bool) {
	pastTime, pastUptime := clock.Wall().Add(-age).UnixNano(), time.Since(l.startedAt)-age
	index = slices.IndexFunc(l.Changes, func(change Change) bool {
		return change.ProposeTime > pastTime || pastUptime > 0 && change.appliedAfter > pastUptime
	})
	return index, l.horizonTime <= pastTime || len(l.Changes) > 0 && index != 0
}

// RecordChange adds a change to those of the command, with its revision and time.
func (t *Transaction) RecordChange(change Change) {
	t.Budget.ChargeWork(0, core.ChangeBytes+change.getVariableBytes())
	change.Revision, change.ProposeTime = t.Revision(), t.ProposeTime
	t.Changes = append(t.Changes, change)
}

// AffectsEntries reports whether a cached listing may be out of date after the change.
func (c Change) AffectsEntries() bool {
	return c.Kind != ExtentRegistered && c.Kind != UploadChanged && !exnode.IsStagedPath(c.Path)
}
