package upload

import (
	"cmp"
	"context"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

const (
	// maxScanGap is the time in which no job is taken to both write and delete an output.
	maxScanGap = 3 * time.Second
	// stallListingInterval is the period of the listings that stand in for a late scan.
	stallListingInterval = 500 * time.Millisecond
)

// partHistory is a part's evidence that it never had a directory output. Its times are of this host's clock. It is safe for concurrent use.
type partHistory struct {
	mutex sync.Mutex
	// unsealed has the directories that have appeared or been written in this attempt, and have not been sealed since, by their names.
	// The group is zero for one that no scan has seen.
	unsealed map[string]groupKey
	// directories has the relative paths of those outside outputs.
	directories map[string]bool
	// scanStart and listingStart are those of the last scan and listing that have ended.
	scanStart, listingStart time.Time
	// firstListingStart is that of the first listing, which may precede the first scan.
	firstListingStart time.Time
	// gapEnd is when a directory was last found changed after more than maxScanGap without either.
	gapEnd time.Time
}

func (h *partHistory) edit(apply func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	apply()
}

func (h *partHistory) recordScan(start time.Time) { h.edit(func() { h.scanStart = start }) }

func (h *partHistory) recordGap() { h.edit(func() { h.gapEnd = time.Now() }) }

// getCoveredTime returns the time up to which every change of directories has been seen. The caller holds the mutex.
func (h *partHistory) getCoveredTime() time.Time {
	if h.listingStart.After(h.scanStart) {
		return h.listingStart
	}
	return h.scanStart
}

// recordHistory takes an entry that a scan has found changed, and its output, which may be nil.
func (w *watch) recordHistory(entry *localsource.Entry, o *output) {
	if !w.outputs.hasParts {
		return
	}
	h := &w.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if o != nil {
		isNewDirectory := entry.IsDir() && o.rootInode == 0 && w.outputs.hasScanned
		if isNewDirectory || entry.RelativePath != o.source && !entry.IsDir() && !entry.WriteTime().Before(w.outputs.attemptStart) {
			h.unsealed[o.name] = o.group.key
		}
	} else if entry.IsDir() {
		coveredTime := h.scanStart
		attemptStart := w.outputs.attemptStart.Add(-w.clockOffset)
		if h.directories[entry.RelativePath] && (!h.scanStart.IsZero() || h.firstListingStart.Sub(attemptStart) < maxScanGap) {
			coveredTime = h.getCoveredTime()
		} else if coveredTime.IsZero() {
			coveredTime = attemptStart
		}
		if time.Since(coveredTime) > maxScanGap && !entry.ChangeTime().Before(w.outputs.attemptStart) {
			h.gapEnd = time.Now()
		}
		h.directories[entry.RelativePath] = true
		delete(h.unsealed, entry.RelativePath)
	}
}

// listDuringStalls stands in for the scans while they are slow, or wait for the cluster.
func (h *partHistory) listDuringStalls(ctx context.Context, tree *localsource.Tree, rules outputRules) {
	for start := time.Now(); ; start = time.Now() {
		var coveredTime time.Time
		var directories []string
		h.edit(func() {
			if coveredTime = h.getCoveredTime(); time.Since(h.scanStart) > stallListingInterval {
				directories = slices.Collect(maps.Keys(h.directories))
			}
		})
		isFirst := coveredTime.IsZero()
		if isFirst {
			directories, coveredTime = []string{""}, start
		}
		for _, relativePath := range directories {
			h.listDirectory(tree, rules, relativePath, coveredTime, isFirst)
		}
		h.edit(func() {
			if len(directories) > 0 {
				h.listingStart, h.firstListingStart = start, cmp.Or(h.firstListingStart, start)
			}
		})
		if wait.Sleep(ctx, stallListingInterval) != nil {
			return
		}
	}
}

// listDirectory records each output that may have appeared after coveredTime, and descends into each other directory that is new.
func (h *partHistory) listDirectory(tree *localsource.Tree, rules outputRules, relativePath string, coveredTime time.Time, isNew bool) {
	changedSince := tree.ConvertTime(coveredTime)
	directory, err := tree.Lookup(relativePath)
	if localsource.IsAbsent(err) || err == nil && !isNew && directory.ChangeTime().Before(changedSince) {
		return
	}
	var children []os.DirEntry
	if err == nil {
		children, err = os.ReadDir(directory.Path)
	}
	for _, child := range children {
		childPath := path.Join(relativePath, child.Name())
		var isKnown bool
		if h.edit(func() { isKnown = h.directories[childPath] }); isKnown || !child.IsDir() {
			continue
		}
		name := trimTemporarySuffix(childPath)
		rule, _ := rules.matchName(name, true)
		if entry, err := tree.Lookup(childPath); err == nil && rule == nil {
			h.listDirectory(tree, rules, childPath, coveredTime, true)
		} else if err == nil && !entry.ChangeTime().Before(changedSince) {
			h.edit(func() { h.unsealed[name] = cmp.Or(h.unsealed[name], groupKey{}) })
		}
	}
	if h.edit(func() { h.directories[relativePath] = true }); err != nil || time.Since(coveredTime) > maxScanGap {
		h.recordGap()
	}
}

func (h *partHistory) hasOtherUnsealedMember(o *output) (found bool) {
	h.edit(func() {
		for name, key := range h.unsealed {
			found = found || name != o.name && key == o.group.key
		}
	})
	return found
}

// recordSealed takes an output that is sealed or published as it is.
func (p *pipeline) recordSealed(o *output) {
	p.history.edit(func() { delete(p.history.unsealed, o.name) })
}

// encodeHistory returns nil for a source that is not one of several parts, or that the caller has declared complete.
func (p *pipeline) encodeHistory() *pb.PartHistory {
	if end, _ := p.readEnd(); end == runIsComplete || !p.outputs.hasParts {
		return nil
	}
	history := &pb.PartHistory{}
	p.history.edit(func() {
		if !p.history.gapEnd.IsZero() {
			history.GapEndTimeUnixNanos = p.history.gapEnd.UnixNano()
		}
		for name := range p.history.unsealed {
			history.UnsealedPaths = append(history.UnsealedPaths, []byte(p.getRemotePath(name)))
		}
	})
	if proto.Size(history) > pbconv.MaxPartHistoryBytes {
		return &pb.PartHistory{GapEndTimeUnixNanos: math.MaxInt64}
	}
	return history
}
