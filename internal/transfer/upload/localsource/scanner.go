package localsource

import (
	"maps"
	"path"
	"regexp"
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

// partialDownloadPattern matches the names under which "get" writes files, as when a job fetches its checkpoint.
var partialDownloadPattern = regexp.MustCompile(`^\.depotfs-[0-9a-f]+\.partial`)

// Scanner follows a tree by polling, which unlike inotify also sees the writers on other hosts of a parallel filesystem.
// Its cost follows what changes. Each Scan checks the entries that changed last, and as many others, in turn, as fit in a
// budget. A directory is listed only if its own status has changed. A Scanner is not safe for concurrent use.
type Scanner struct {
	tree    *Tree
	options ScanOptions

	roots map[*source]*scanItem
	// New outputs appear in directories. files has the other entries, so that no number of outputs delays that.
	directories, files itemSet
	pending            []*scanItem // in order of discovery
	isFirstScanDone    bool
	cost               int // of all checks so far
}

// ScanOptions are the options of a [Scanner].
type ScanOptions struct {
	// MinAge is how long an entry must stay unchanged before it is ready.
	MinAge time.Duration
	// OnChange is called for each entry that is new or has changed. It reports whether the entry is in an output.
	OnChange func(entry *Entry) (isInOutput bool)
	// OnGone is called for each entry that no longer exists, and for a directory after its contents.
	OnGone func(relativePath string, isDirectory bool)
	// OnError receives the reasons why entries cannot be read. It may get the same one many times.
	OnError func(error)
}

// scanItem is a path that a Scanner follows.
type scanItem struct {
	parent  *scanItem
	name    string
	version fileVersion
	// directory is set for a directory. pending is set for any other entry while its current version is not saved.
	directory *directoryState
	pending   *pendingState
	source    *source
	isGone    bool
	isListed  bool // in Scanner.pending
}

type directoryState struct {
	relativePath string
	children     map[string]*scanItem
	// relistAt, if set, is when a change within the same timestamp tick as the last listing can no longer happen.
	relistAt     time.Time
	pendingCount int // of all descendants
}

type pendingState struct {
	readyAt  time.Time
	isActive bool // between Scan and Finish
}

// Ready is a version of a file or symbolic link that should be saved now.
type Ready struct {
	*Entry
	item *scanItem
}

// itemSet is the directories outside outputs, or all other entries.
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

// Scan looks for changes.
func (s *Scanner) Scan() {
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
	if status.err != nil && item.isBeingRemoved() {
		return nil
	}
	if status.err != nil || entry.IsDir() != (item.directory != nil) || entry.version.Inode != item.version.Inode {
		s.replaceItem(item, entry)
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

// replaceItem takes the entry that is now at the item's path, or nil. It checks the parent too, which may be what has changed.
func (s *Scanner) replaceItem(item *scanItem, successor *Entry) {
	s.removeItem(item)
	if item.parent != nil {
		if successor != nil {
			s.addItem(item.parent, successor)
		}
		s.checkItem(item.parent, false)
	}
}

// listDirectory adds the new children of item, and removes those that are gone.
func (s *Scanner) listDirectory(item *scanItem, entry *Entry, hasChanged bool) {
	directory := item.directory
	directory.relistAt = (time.Time{})
	if hasChanged && time.Now().Before(entry.readableAt) {
		directory.relistAt = entry.readableAt
	}
	s.cost += listingCost
	rechecksChildren := hasChanged && len(directory.children) <= maxRecheckedChildren // a rename may have replaced one
	unlisted := maps.Clone(directory.children)
	for names, err := range readNamePages(entry.Path) {
		if err != nil {
			directory.relistAt = time.Now().Add(relistDelay)
			if !IsAbsent(err) {
				s.options.OnError(err)
			}
			return
		}
		s.cost += len(names) / namesPerCost
		names = slices.DeleteFunc(names, func(name string) bool {
			delete(unlisted, name)
			return !rechecksChildren && directory.children[name] != nil || partialDownloadPattern.MatchString(name)
		})
		for _, status := range item.source.statChildren(directory.relativePath, names) {
			s.updateChild(item, status)
		}
	}
	for _, child := range unlisted {
		if !child.isBeingRemoved() {
			s.removeItem(child)
		}
	}
}

func (s *Scanner) updateChild(parent *scanItem, status walkResult) {
	if status.err != nil || parent.isGone {
		if status.err != nil && !IsAbsent(status.err) {
			s.options.OnError(status.err)
		}
	} else if child := parent.directory.children[path.Base(status.entry.RelativePath)]; child != nil {
		s.updateItem(child, status, false)
	} else {
		s.addItem(parent, status.entry)
	}
}

// addItem returns nil if the entry is not savable, or the patterns leave it out.
func (s *Scanner) addItem(parent *scanItem, entry *Entry) *scanItem {
	if !entry.IsSavable() || !entry.source.isSelected(entry.RelativePath, entry.IsDir()) && (!entry.IsDir() || !entry.source.mayContainSelected(entry.RelativePath)) {
		return nil
	}
	item := &scanItem{parent: parent, name: strings.Clone(path.Base(entry.RelativePath)), source: entry.source}
	if entry.IsDir() {
		item.directory = &directoryState{relativePath: entry.RelativePath, children: map[string]*scanItem{}}
	}
	if parent != nil {
		parent.directory.children[item.name] = item
	}
	set := s.recordChange(item, entry)
	set.all = append(set.all, item)
	if entry.IsDir() {
		s.listDirectory(item, entry, true)
	}
	return item
}

// recordChange returns the set to which item belongs.
func (s *Scanner) recordChange(item *scanItem, entry *Entry) *itemSet {
	set := &s.files
	if !s.options.OnChange(entry) && entry.IsDir() {
		set = &s.directories
	}
	if !entry.IsDir() {
		// Age is measured on this host's clock, since a file server's may differ, except where no such skew could matter.
		readyAt := time.Now().Add(s.options.MinAge)
		if clock.Wall().Sub(entry.ChangeTime()) > s.options.MinAge+maxFileServerSkew && !s.isFirstScanDone && entry.HasReliableTimes() {
			readyAt = time.Now()
		}
		s.makePending(item, readyAt)
	}
	item.version = entry.version
	if s.isFirstScanDone {
		set.recent = append(slices.DeleteFunc(set.recent, func(other *scanItem) bool { return other == item || other.isGone }), item)
		set.recent = set.recent[max(0, len(set.recent)-recentItemCount):]
	}
	return set
}

func (s *Scanner) removeItem(item *scanItem) {
	if item.isGone {
		return
	}
	item.isGone = true
	if item.parent != nil {
		delete(item.parent.directory.children, item.name)
	}
	relativePath := item.getRelativePath()
	if item.directory != nil {
		for _, child := range item.directory.children {
			s.removeItem(child)
		}
	}
	if item.pending != nil {
		s.settleItem(item)
	}
	s.options.OnGone(relativePath, item.directory != nil)
}
