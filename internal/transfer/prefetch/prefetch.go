// Package prefetch reads small files ahead of a program that opens them one at a time, and so would wait a round trip for each.
//
// From the second file that it lacks, it reads on in listing order through the smallest tree that holds all such files,
// and wraps around at its end. It spends a credit that only reads earn, so what it wastes is proportional to what is used.
// Files are kept by content, which never changes, so nothing has to be invalidated.
package prefetch

import (
	"context"
	"iter"
	"path"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const (
	// MaxFileSize is the size above which a file's transfer outweighs its round trips.
	MaxFileSize = 1 << 20
	// missCredit is about what a wide-area link carries during the round trips of one miss.
	missCredit = 8 << 20
	// hitCreditFactor times a file's cost is earned when it is used, so the window grows while it pays.
	hitCreditFactor = 4
	// entryCost is charged for each listed entry, besides the bytes of a file.
	entryCost = 512
	// idleTimeout ends a series of reads, and frees what it has not used.
	idleTimeout = 10 * time.Second
	// maxUsedContents bounds the memory of which files the program has already read.
	maxUsedContents = 1 << 18
)

// Config configures a Prefetcher.
type Config struct {
	// List is [listing.Reader.List].
	List func(context.Context, string, listing.Options) iter.Seq2[listing.Entry, error]
	// ReadFiles calls onRead once for each of entries, with its verified bytes, or with nil after a failure.
	ReadFiles func(ctx context.Context, entries iter.Seq[listing.Entry], onRead func(listing.Entry, []byte))
	// MaxBytes bounds the files that are held.
	MaxBytes int64
}

// Prefetcher is safe for concurrent use.
type Prefetcher struct {
	config    Config
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	idleTimer *time.Timer

	mutex             sync.Mutex
	changed           sync.Cond // signals more credit or memory, or that a walk has been replaced
	files             map[exnode.ContentID]*file
	used              map[exnode.ContentID]bool
	heldBytes, credit int64
	scope             string // the common ancestor of this series' misses; empty before the first
	walk              *walk  // nil unless one is running
}

type file struct {
	cost int64
	done chan struct{}
	data []byte // set before done is closed
}

type walk struct {
	root, startAfter string
	isStalled        bool // it is waiting for credit or memory
}

// New returns a Prefetcher, which the caller must close.
func New(config Config) *Prefetcher {
	p := &Prefetcher{config: config, files: map[exnode.ContentID]*file{}, used: map[exnode.ContentID]bool{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.changed.L = &p.mutex
	p.idleTimer = time.AfterFunc(idleTimeout, p.endSeries)
	return p
}

// Close stops reading and frees the files.
func (p *Prefetcher) Close() {
	p.idleTimer.Stop()
	p.cancel()
	p.endSeries()
	p.workers.Wait()
}

// TakeFile tells the prefetcher that a file is about to be read. It returns the whole file if that was read ahead, and otherwise nil.
func (p *Prefetcher) TakeFile(ctx context.Context, requested exnode.File) []byte {
	if !isSmallFile(requested) {
		return nil
	}
	taken := p.recordRead(requested)
	if taken == nil {
		return nil
	}
	select {
	case <-taken.done:
		return taken.data
	case <-ctx.Done():
		return nil
	}
}

func isSmallFile(candidate exnode.File) bool {
	return candidate.ExtentCount == 1 && candidate.Size <= MaxFileSize && !candidate.Unreadable
}

func (p *Prefetcher) recordRead(requested exnode.File) *file {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.changed.Broadcast()
	p.idleTimer.Reset(idleTimeout)
	if len(p.used) == maxUsedContents {
		clear(p.used)
	}
	p.used[requested.Content] = true
	taken := p.files[requested.Content]
	if taken == nil {
		p.recordMiss(requested.Path)
		return nil
	}
	p.removeFile(requested.Content)
	p.credit = min(p.credit+hitCreditFactor*taken.cost, p.config.MaxBytes)
	return taken
}

func (p *Prefetcher) recordMiss(missedPath string) {
	if p.scope == "" || p.ctx.Err() != nil {
		p.scope = path.Dir(missedPath)
		return
	}
	for !exnode.IsWithin(missedPath, p.scope) {
		p.scope = path.Dir(p.scope)
	}
	p.credit = min(p.credit+missCredit, p.config.MaxBytes)
	if p.walk != nil && p.walk.root == p.scope && !p.walk.isStalled {
		return
	}
	if p.isFull() { // the program has gone elsewhere
		p.removeAllFiles()
	}
	started := &walk{root: p.scope, startAfter: missedPath}
	p.walk = started
	p.workers.Go(func() { p.runWalk(started) })
}

func (p *Prefetcher) isFull() bool { return p.heldBytes+MaxFileSize+entryCost > p.config.MaxBytes }

func (p *Prefetcher) endSeries() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeAllFiles()
	p.scope, p.credit, p.walk = "", 0, nil
	p.changed.Broadcast()
}

func (p *Prefetcher) removeAllFiles() {
	for content := range p.files {
		p.removeFile(content)
	}
}

func (p *Prefetcher) removeFile(content exnode.ContentID) {
	cost := p.files[content].cost
	delete(p.files, content)
	p.heldBytes -= cost
	budget.Get().Buffers.Release(cost)
}

// runWalk leaves any failure for the program's own read to report.
func (p *Prefetcher) runWalk(w *walk) {
	var inFlight sync.Map // of *file, by content; the program may take a file before it arrives
	p.config.ReadFiles(p.ctx, func(yield func(listing.Entry) bool) {
		for entry := range p.listFrom(w) {
			if _, isRepeated := inFlight.Load(entry.Content); isRepeated { // it has been moved ahead of the listing
				continue
			}
			added, isCurrent := p.admitEntry(w, entry)
			if added != nil {
				inFlight.Store(entry.Content, added)
			}
			if !isCurrent || added != nil && !yield(entry) {
				return
			}
		}
	}, func(entry listing.Entry, data []byte) {
		value, _ := inFlight.LoadAndDelete(entry.Content)
		arrived := value.(*file)
		arrived.data = data
		close(arrived.done)
	})
}

// listFrom yields the walk's tree from its start to the end, and then from the beginning up to its start.
func (p *Prefetcher) listFrom(w *walk) iter.Seq[listing.Entry] {
	return func(yield func(listing.Entry) bool) {
		defer p.finishWalk(w)
		for _, startAfter := range []string{w.startAfter, ""} {
			options := listing.Options{Recursive: true, IncludeExtents: true, ExtentsSizeLimit: MaxFileSize, Prefetch: true, StartAfter: startAfter}
			for entry, err := range p.config.List(p.ctx, w.root, options) {
				isWrapped := startAfter == "" && entry.Type != exnode.TypeDirectory && entry.Path >= w.startAfter
				if err != nil || isWrapped || !yield(entry) {
					return
				}
			}
		}
	}
}

func (p *Prefetcher) finishWalk(w *walk) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.walk == w {
		p.walk = nil
	}
}

// admitEntry waits for credit and memory, and returns the file that it has added for entry, if that is to be read.
func (p *Prefetcher) admitEntry(w *walk, entry listing.Entry) (added *file, isCurrent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.walk == w && (p.credit <= 0 || p.isFull()) {
		w.isStalled = true
		p.changed.Wait()
	}
	w.isStalled = false
	if p.walk != w {
		return nil, false
	}
	if !isSmallFile(entry.File) || len(entry.FirstExtents) != 1 || p.used[entry.Content] || p.files[entry.Content] != nil {
		p.credit -= entryCost
		return nil, true
	}
	added = &file{cost: entryCost + entry.Size, done: make(chan struct{})}
	p.files[entry.Content] = added
	p.credit, p.heldBytes = p.credit-added.cost, p.heldBytes+added.cost
	budget.Get().Buffers.Charge(added.cost)
	return added, true
}
