// Package workload runs the clients of a fault run, and the observer that
// compares the catalog with the depots' own answers.
package workload

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	sharedFileCount = 6
	// Each client also has files of its own. It writes the first half once, so that they live through the whole run.
	ownFileCount = 12
	// A full extent is stored as a file on its depots, and most last extents in a segment.
	extentSize  = 300 << 10
	maxFileSize = 3 * extentSize
	// meanFileSize follows from chooseUnusedSize, with a margin.
	meanFileSize = maxFileSize / 3
)

// Workload is a set of clients that share a few busy files, projects whose trees they move, an archive that
// never changes, watches that remove their sources, caches under read leases, rules, and other users who interfere.
type Workload struct {
	*Observer
	options   Options
	busyRoot  string
	writer    user
	archive   *archive
	projects  *projects
	ruled     *ruledTree
	workers   []*worker
	watchers  []*watcher
	usedSizes sync.Map
}

// Options describe a workload.
type Options struct {
	Seed uint64
	// Root is the remote directory that the workload owns.
	Root             string
	ScratchDirectory string
	// SiteConfigs has an admin's configuration for each site. The workload enrolls ordinary users, who connect from these sites.
	SiteConfigs []client.Config
	// ObserverConfig is an admin's, and should not be subject to partitions.
	ObserverConfig client.Config
	ClientCount    int
	// DataBytes is how much to save in all, unless the pool refuses it first. TreeFileCount small files are part of it.
	DataBytes     int64
	TreeFileCount int
	// AdmissibleBytes is how much the pool can keep at k after the losses that it must tolerate, or zero if that is unknown.
	AdmissibleBytes int64
	// HasSurplus makes other users keep adding replicas to the archive.
	HasSurplus bool
}

// ComputeMaxDataBytes returns an upper bound of the bytes that are saved at one time, with a quarter more for uploads in progress.
func (o Options) ComputeMaxDataBytes() int64 {
	return max(o.DataBytes, o.computeBusyBytes()+int64(o.TreeFileCount)*maxSmallFileSize+maxLargeFileSize) * 5 / 4
}

func (o Options) computeBusyBytes() int64 {
	return int64(o.ClientCount*ownFileCount+sharedFileCount) * meanFileSize
}

// New enrolls the users of a workload that records into record.
func New(ctx context.Context, record *history.History, options Options) (*Workload, error) {
	observer, err := newObserver(record, options.ObserverConfig)
	if err != nil {
		return nil, err
	}
	w := &Workload{Observer: observer, options: options, busyRoot: options.Root + "/busy"}
	// The clients overwrite each other's files, so they are one user.
	if w.writer, err = w.enrollUser(ctx, "writer", 0); err != nil {
		return nil, err
	}
	for index := range options.ClientCount {
		connection, err := w.writer.connect(index)
		if err != nil {
			return nil, err
		}
		w.workers = append(w.workers, &worker{
			Workload: w, index: index, client: connection, random: w.newRandom(fmt.Sprint("client-", index)),
			localPath: filepath.Join(options.ScratchDirectory, fmt.Sprintf("client-%d", index)),
		})
	}
	w.projects = &projects{Workload: w, root: options.Root + "/projects"}
	w.ruled = &ruledTree{Workload: w, root: options.Root + "/ruled"}
	w.archive, err = newArchive(ctx, w)
	return w, err
}

// newRandom returns a generator that depends only on the seed and on name.
func (w *Workload) newRandom(name string) *rand.Rand {
	return rand.New(rand.NewPCG(w.options.Seed, uint64(crc32.ChecksumIEEE([]byte(name)))))
}

// SaveInitialFiles saves each client's own files and the first trees, and then the archive.
func (w *Workload) SaveInitialFiles(ctx context.Context) error {
	var group errgroup.Group
	for _, worker := range w.workers {
		group.Go(func() (err error) {
			for index := 0; index < ownFileCount && err == nil; index++ {
				err = worker.putFile(ctx, worker.formatOwnPath(index), nil)
			}
			return err
		})
	}
	group.Go(func() error { return w.projects.saveInitialTrees(ctx) })
	group.Go(func() error { return w.ruled.saveInitialFiles(ctx) })
	if err := group.Wait(); err != nil {
		return err
	}
	if err := w.archive.save(ctx); err != nil {
		return fmt.Errorf("save the archive: %w", err)
	}
	_, err := w.observeTree(ctx, w.archive.root, history.Periodic)
	return err
}

// RunDuring sends requests and observes until scenario returns, then lets the requests in progress finish.
func (w *Workload) RunDuring(ctx context.Context, scenario func() error) error {
	defer w.retries.Wait()
	cached := &cachedTree{Workload: w, root: w.options.Root + "/cached"}
	defer cached.closeCaches()
	var senders []func(context.Context) error
	for _, enroll := range []func(context.Context) ([]func(context.Context) error, error){
		w.enrollNeighbors, w.projects.enrollClients, w.enrollWatchers, cached.enrollClients, w.ruled.listSenders,
	} {
		enrolled, err := enroll(ctx)
		if err != nil {
			return err
		}
		senders = append(senders, enrolled...)
	}
	for _, worker := range w.workers {
		senders = append(senders, worker.sendRandomRequest)
	}
	running, stop := context.WithCancel(ctx)
	var group errgroup.Group
	for _, root := range []string{w.busyRoot, w.ruled.root} {
		group.Go(func() error {
			w.observePeriodically(running, root)
			return nil
		})
	}
	for _, sendRequest := range senders {
		group.Go(func() (err error) {
			for running.Err() == nil && err == nil {
				err = sendRequest(ctx)
			}
			return err
		})
	}
	err := scenario()
	stop()
	return errors.Join(err, group.Wait())
}

// VerifyAll has the managers re-read every replica that is checked later, as a user's `verify` does.
func (w *Workload) VerifyAll(ctx context.Context) error {
	verifyTree := func(root string) error {
		_, err := w.Client.Verify(ctx, root, nil)
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return verifyTree(w.busyRoot) })
	group.Go(func() error { return verifyTree(w.archive.root) })
	group.Go(func() error { return verifyTree(w.ruled.root + "/0") })
	group.Go(func() error { return w.projects.runWhileIdle(func() error { return verifyTree(w.projects.root) }) })
	return group.Wait()
}

// ObserveAfterRepair asserts that the catalog accepts a change, and has the depots re-read every replica for the observer.
func (w *Workload) ObserveAfterRepair(ctx context.Context) error {
	var group errgroup.Group
	for _, root := range []string{w.busyRoot, w.archive.root, w.ruled.root + "/0"} {
		group.Go(func() error {
			_, err := w.observeTree(ctx, root, history.AfterRepair)
			return err
		})
	}
	w.assertCatalogIsWritable(ctx)
	return group.Wait()
}

// assertCatalogIsWritable creates a directory.
func (w *Workload) assertCatalogIsWritable(ctx context.Context) {
	_, err := w.Client.MakeDirectory(ctx, fmt.Sprint(w.options.Root, "/probe-", w.history.Now().Milliseconds()), nil)
	w.history.Assert(history.CatalogIsAvailable, err)
}

// ReadAllFiles downloads every path that a client may have written, so that the loss of any acknowledged file shows.
func (w *Workload) ReadAllFiles(ctx context.Context) error {
	w.history.Assert(history.ArchiveIsIntact, w.archive.compareDownload(ctx))
	var group errgroup.Group
	group.Go(func() error { return w.projects.readAll(ctx) })
	for _, watcher := range w.watchers {
		for _, job := range watcher.jobs {
			job.checkRemovedSources(ctx, true)
		}
	}
	for _, worker := range w.workers {
		reader := *worker
		reader.isFinal = true
		group.Go(func() (err error) {
			for index := range ownFileCount {
				err = errors.Join(err, reader.getFile(ctx, reader.formatOwnPath(index)), reader.getFile(ctx, w.formatSharedPath(index%sharedFileCount)))
			}
			return err
		})
	}
	return group.Wait()
}

// RunPastPromise downloads every busy file and attempts an upload. Call it when fewer than k sites have depots left, and repair has settled.
func (w *Workload) RunPastPromise(ctx context.Context) error {
	observations, err := w.observeTree(ctx, w.busyRoot, history.PastPromise)
	if err != nil {
		return err
	}
	// A site's cache could supply an extent that no replica has, so the requests come from a site without depots.
	clients := make([]*client.Client, len(w.workers))
	for index := range clients {
		if clients[index], err = w.writer.connectAs(index, "no-depots"); err != nil {
			return err
		}
	}
	var group errgroup.Group
	runCopy := func(index int, send func(*worker) error) {
		// Each request waits out its timeout, so they all run at once.
		copied := *w.workers[index%len(w.workers)]
		copied.client = clients[index%len(clients)]
		copied.isPastPromise, copied.localPath = true, fmt.Sprint(copied.localPath, "-", index)
		group.Go(func() error { return send(&copied) })
	}
	for index, observation := range observations {
		runCopy(index, func(copied *worker) error { return copied.getFile(ctx, observation.Path) })
	}
	runCopy(len(observations), func(copied *worker) error {
		defer copied.statFile(ctx, w.busyRoot+"/refused")
		return copied.putFile(ctx, w.busyRoot+"/refused", nil)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	// A batch of copies that has lost a source lists its complete extents only after its idle timeout.
	_, err = w.observeTree(ctx, w.busyRoot, history.PastPromise)
	return err
}

func (w *Workload) formatSharedPath(index int) string {
	return fmt.Sprintf("%s/shared/%d", w.busyRoot, index)
}
