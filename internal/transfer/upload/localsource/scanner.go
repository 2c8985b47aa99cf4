package localsource

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/base/clock"
)

const (
	// ScanInterval is the period of Scan for which the budgets hold an idle scanner below 5% of a core.
	ScanInterval = 250 * time.Millisecond

	// The budgets of one Scan count calls of stat. Unlike a time, that does not shrink on a busy host.
	directorySweepBudget = 768
	fileSweepBudget      = 128
	pendingCheckBudget   = 1024
	// Listing a directory costs listingCost, and one more for each namesPerCost names.
	listingCost  = 3
	namesPerCost = 8
	// maxSweepTime keeps a sweep of a slow file server from delaying the next Scan.
	maxSweepTime = 100 * time.Millisecond

	// relistDelay is the wait before a directory that could not be listed is tried again.
	relistDelay = 10 * time.Second

	// recentItemCount is how many of the last changed directories, and of files, every Scan checks.
	recentItemCount = 128
	// maxRecheckedChildren is the size of the largest directory whose known entries are all checked when it changes.
	maxRecheckedChildren = 1024
)

// Scanner follows a tree by polling, which unlike inotify also sees the writers on other hosts of a parallel filesystem.
// Its cost follows what changes. Each Scan checks the entries that changed last, and as many others, in turn, as fit in a
// budget. A directory is listed only if its own status has changed. A Scanner is not safe for concurrent use.
type Scanner struct {
	tree    *Tree
	options ScanOptions

	roots              map[*source]*scanItem
	directories, files itemSet
	pending            []*scanItem // in order of discovery, so a directory precedes its contents
	isFirstScanDone    bool
	cost               int // of all checks so far
}

// ScanOptions are the options of a [Scanner].
type ScanOptions struct {
	// MinAge is how long an entry must stay unchanged before it is ready.
	MinAge time.Duration
	// OnPending is called when an entry is found to be new or changed. The function that it returns is
	// called once, when the entry has been saved as it is, or has vanished.
	OnPending func(relativePath string, isDirectory bool) (onSettled func())
	// OnError receives the reasons why entries cannot be read. It may get the same one many times.
	OnError func(error)
}

// scanItem is a path that a Scanner follows.
type scanItem struct {
	parent  *scanItem
	name    string
	version fileVersion
	// directory is set for a directory, and pending while the current version is not saved.
	directory  *directoryState
	pending    *pendingState
	source     *source
	isSelected bool // a pattern selects the item or something below it
	isGone     bool
	isListed   bool // in Scanner.pending
}

type directoryState struct {
	relativePath string
	children     map[string]*scanItem
	// relistAt, if set, is when a change within the same timestamp tick as the last listing can no longer happen.
	relistAt time.Time
	isKnown  bool // it has been ready before
}

type pendingState struct {
	readyAt   time.Time
	isActive  bool // between Scan and Finish
	onSettled func()
}

// Ready is a version of an entry that should be saved now.
type Ready struct {
	*Entry
	item    *scanItem
	isQuiet bool
}

// itemSet is all directories, or all other entries.
type itemSet struct {
	all    []*scanItem
	cursor int
	credit int         // of the budget; the listing of a large directory is paid off by later scans
	recent []*scanItem // the last changed last
}

// NewScanner returns a scanner to which every entry of the tree is new.
func (t *Tree) NewScanner(options ScanOptions) *Scanner {
	return &Scanner{tree: t, options: options, roots: map[*source]*scanItem{}}
}

func (i *scanItem) getRelativePath() string {
	switch {
	case i.directory != nil:
		return i.directory.relativePath
	case i.parent == nil:
		return i.source.name
	default:
		return path.Join(i.parent.directory.relativePath, i.name)
	}
}

// Scan looks for changes. It returns up to maxCount entries that have been unchanged for MinAge and have no
// known writer, or that are new directories. The caller must pass each to Finish.
func (s *Scanner) Scan(maxCount int) []Ready {
	for _, source := range s.tree.sources {
		if root := s.roots[source]; root != nil && !root.isGone {
			s.checkItem(root, false)
		} else if entry, err := source.statEntry(source.name); err == nil {
			s.roots[source] = s.addItem(nil, entry)
		} else {
			s.options.OnError(err)
		}
	}
	s.isFirstScanDone = true
	for _, item := range slices.Concat(s.directories.recent, s.files.recent) {
		s.checkItem(item, false)
	}
	s.sweep(&s.directories, directorySweepBudget)
	s.sweep(&s.files, fileSweepBudget)
	return s.collectReady(maxCount)
}

// sweep checks the next items of set, each at most once.
func (s *Scanner) sweep(set *itemSet, budget int) {
	set.credit = min(set.credit+budget, budget)
	startedAt, initialCost := time.Now(), s.cost
	for remaining := len(set.all); remaining > 0 && s.cost-initialCost < set.credit && time.Since(startedAt) < maxSweepTime; remaining-- {
		if set.cursor >= len(set.all) {
			set.cursor = 0
		}
		if item := set.all[set.cursor]; item.isGone {
			last := len(set.all) - 1
			set.all[set.cursor], set.all[last] = set.all[last], nil
			set.all = set.all[:last]
		} else {
			set.cursor++
			s.checkItem(item, true)
		}
	}
	set.credit -= s.cost - initialCost
}

func (s *Scanner) collectReady(maxCount int) (ready []Ready) {
	s.pending = slices.DeleteFunc(s.pending, func(item *scanItem) bool {
		item.isListed = item.pending != nil
		return !item.isListed
	})
	// Checking the newest ones early finds the moment at which their writers stop.
	for _, item := range s.pending[max(0, len(s.pending)-pendingCheckBudget):] {
		if item.pending != nil && !item.pending.isActive {
			s.checkItem(item, false)
		}
	}
	isDue := func(item *scanItem) bool {
		return item.pending != nil && !item.pending.isActive && (item.directory != nil && !item.directory.isKnown || !time.Now().Before(item.pending.readyAt))
	}
	for _, item := range s.pending {
		if len(ready) >= maxCount {
			break
		} else if !isDue(item) {
			continue
		}
		if entry := s.checkItem(item, false); entry != nil && isDue(item) && (!entry.Mode().IsRegular() || !entry.HasWriter()) {
			item.pending.isActive = true
			if item.directory != nil {
				item.directory.isKnown = true
			}
			ready = append(ready, Ready{Entry: entry, item: item, isQuiet: !time.Now().Before(item.pending.readyAt)})
		}
	}
	return ready
}

// Finish records that ready is saved, or else that it may be tried again after retryDelay.
func (s *Scanner) Finish(ready Ready, isSaved bool, retryDelay time.Duration) {
	item := ready.item
	item.pending.isActive = false
	switch {
	case item.isGone || isSaved && ready.isQuiet && item.version == ready.version:
		s.settleItem(item)
	case !isSaved && item.version == ready.version:
		item.pending.readyAt = time.Now().Add(retryDelay)
	}
}

// IsSaved reports whether this version of an entry has been passed to Finish as saved.
func (s *Scanner) IsSaved(entry *Entry) bool {
	item := s.roots[entry.source]
	if entry.RelativePath != entry.source.name {
		for name := range strings.SplitSeq(entry.source.getFilterName(entry.RelativePath), "/") {
			if item == nil || item.directory == nil {
				return false
			}
			item = item.directory.children[name]
		}
	}
	return item != nil && item.isSelected && !item.isGone && item.pending == nil && item.version == entry.version
}

// checkItem reads the status of item, and returns its entry unless it cannot be read. isThorough
// makes it list a directory whose times may not show a change.
func (s *Scanner) checkItem(item *scanItem, isThorough bool) *Entry {
	if item.isGone {
		return nil
	}
	s.cost++
	entry, err := item.source.statEntry(item.getRelativePath())
	return s.updateItem(item, walkResult{entry, err}, isThorough)
}

func (s *Scanner) updateItem(item *scanItem, status walkResult, isThorough bool) *Entry {
	entry := status.entry
	if status.err != nil && !IsAbsent(status.err) {
		s.options.OnError(status.err)
		return nil
	}
	if status.err != nil || entry.IsDir() != (item.directory != nil) {
		s.removeItem(item)
		if item.parent != nil {
			item.parent.directory.relistAt = time.Now() // the name may be back already
		}
		return nil
	}
	hasChanged := entry.version != item.version
	if hasChanged {
		s.recordChange(item, entry)
	}
	if directory := item.directory; directory != nil {
		isOverdue := !directory.relistAt.IsZero() && time.Now().After(directory.relistAt)
		if hasChanged || isOverdue || isThorough && !entry.HasReliableTimes() {
			s.listDirectory(item, entry, hasChanged)
		}
	}
	return entry
}

// listDirectory adds the new children of item. Those that are gone are removed when they are next checked.
func (s *Scanner) listDirectory(item *scanItem, entry *Entry, hasChanged bool) {
	directory := item.directory
	directory.relistAt = (time.Time{})
	if hasChanged && time.Now().Before(entry.readableAt) {
		directory.relistAt = entry.readableAt
	}
	s.cost += listingCost
	rechecksChildren := hasChanged && len(directory.children) <= maxRecheckedChildren // a rename may have replaced one
	for names, err := range readNamePages(entry.Path) {
		if err != nil {
			directory.relistAt = time.Now().Add(relistDelay)
			if !IsAbsent(err) {
				s.options.OnError(err)
			}
			return
		}
		s.cost += len(names) / namesPerCost
		names = slices.DeleteFunc(names, func(name string) bool { return !rechecksChildren && directory.children[name] != nil })
		for _, status := range item.source.statChildren(directory.relativePath, names) {
			s.updateChild(item, status)
		}
	}
}

func (s *Scanner) updateChild(parent *scanItem, status walkResult) {
	if status.err != nil {
		if !IsAbsent(status.err) {
			s.options.OnError(status.err)
		}
	} else if child := parent.directory.children[path.Base(status.entry.RelativePath)]; child != nil {
		s.updateItem(child, status, false)
	} else {
		s.addItem(parent, status.entry)
	}
}

// addItem returns nil if the patterns leave the entry out.
func (s *Scanner) addItem(parent *scanItem, entry *Entry) *scanItem {
	isSelected := entry.source.isSelected(entry.RelativePath, entry.IsDir())
	if !isSelected && (!entry.IsDir() || !entry.source.mayContainSelected(entry.RelativePath)) {
		return nil
	}
	item, set := &scanItem{parent: parent, name: strings.Clone(path.Base(entry.RelativePath)), source: entry.source}, &s.files
	if entry.IsDir() {
		item.directory, set = &directoryState{relativePath: entry.RelativePath, children: map[string]*scanItem{}}, &s.directories
	}
	set.all = append(set.all, item)
	if parent != nil {
		parent.directory.children[item.name] = item
	}
	if isSelected {
		s.selectItem(item)
	}
	s.recordChange(item, entry)
	if entry.IsDir() {
		s.listDirectory(item, entry, true)
	}
	return item
}

// selectItem makes item, and the directories above it, part of what is saved.
func (s *Scanner) selectItem(item *scanItem) {
	if item != nil && !item.isSelected {
		s.selectItem(item.parent)
		item.isSelected = true
		s.makePending(item, time.Now().Add(s.options.MinAge))
	}
}

func (s *Scanner) recordChange(item *scanItem, entry *Entry) {
	item.version = entry.version
	// Age is measured on this host's clock, since a file server's may differ, except where no such skew could matter.
	readyAt := time.Now().Add(s.options.MinAge)
	if clock.Wall().Sub(time.Unix(0, entry.version.ChangeTime)) > s.options.MinAge+maxFileServerSkew && !s.isFirstScanDone && entry.HasReliableTimes() {
		readyAt = time.Now()
	}
	if item.isSelected {
		s.makePending(item, readyAt)
	}
	if set := &s.files; s.isFirstScanDone {
		if entry.IsDir() {
			set = &s.directories
		}
		set.recent = append(slices.DeleteFunc(set.recent, func(other *scanItem) bool { return other == item || other.isGone }), item)
		set.recent = set.recent[max(0, len(set.recent)-recentItemCount):]
	}
}

func (s *Scanner) makePending(item *scanItem, readyAt time.Time) {
	if item.pending == nil {
		item.pending = &pendingState{onSettled: s.options.OnPending(item.getRelativePath(), item.directory != nil)}
	}
	if !item.isListed {
		s.pending, item.isListed = append(s.pending, item), true
	}
	item.pending.readyAt = readyAt
}

func (s *Scanner) settleItem(item *scanItem) {
	item.pending.onSettled()
	item.pending = nil
}

func (s *Scanner) removeItem(item *scanItem) {
	item.isGone = true
	if item.parent != nil {
		delete(item.parent.directory.children, item.name)
	}
	if item.directory != nil {
		for _, child := range item.directory.children {
			s.removeItem(child)
		}
	}
	if item.pending != nil && !item.pending.isActive {
		s.settleItem(item)
	}
}
