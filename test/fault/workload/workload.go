// Package workload runs the clients of a fault run, and the observer that
// compares the catalog with the depots' own answers.
package workload

import (
	"context"
	"errors"
	"fmt"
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
)

// Workload is a set of clients that share a few busy files.
type Workload struct {
	*Observer
	history   *history.History
	root      string
	workers   []*worker
	usedSizes sync.Map
}

// Options describe a workload.
type Options struct {
	Seed uint64
	// Root is the remote directory that the workload owns.
	Root             string
	ScratchDirectory string
	// ClientConfigs has one configuration per client.
	ClientConfigs []client.Config
	// ObserverConfig should not be subject to partitions.
	ObserverConfig client.Config
}

// New returns a workload that records into record.
func New(record *history.History, options Options) (*Workload, error) {
	observer, err := newObserver(record, options.ObserverConfig, options.Root)
	if err != nil {
		return nil, err
	}
	w := &Workload{Observer: observer, history: record, root: options.Root}
	for index, config := range options.ClientConfigs {
		connection, err := client.New(config)
		if err != nil {
			return nil, err
		}
		w.workers = append(w.workers, &worker{
			Workload: w, index: index, client: connection,
			random:    rand.New(rand.NewPCG(options.Seed, uint64(index))),
			localPath: filepath.Join(options.ScratchDirectory, fmt.Sprintf("client-%d", index)),
		})
	}
	return w, nil
}

// RunDuring sends requests and observes until scenario returns, then lets the requests in progress finish.
func (w *Workload) RunDuring(ctx context.Context, scenario func() error) error {
	defer w.retries.Wait()
	running, stop := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		w.observePeriodically(running)
		return nil
	})
	for _, worker := range w.workers {
		group.Go(func() (err error) {
			for index := 0; index < ownFileCount && err == nil; index++ {
				err = worker.putFile(ctx, worker.formatOwnPath(index), nil)
			}
			for running.Err() == nil && err == nil {
				err = worker.sendRandomRequest(ctx)
			}
			return err
		})
	}
	err := scenario()
	stop()
	return errors.Join(err, group.Wait())
}

// ReadAllFiles downloads every path that a client may have written, so that the loss of any acknowledged file shows.
func (w *Workload) ReadAllFiles(ctx context.Context) error {
	var group errgroup.Group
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

// RunPastPromise downloads every file and attempts an upload. Call it when fewer than k sites have depots left, and repair has settled.
func (w *Workload) RunPastPromise(ctx context.Context) error {
	observations, err := w.ObserveAll(ctx, history.PastPromise)
	if err != nil {
		return err
	}
	var group errgroup.Group
	runCopy := func(index int, send func(*worker) error) {
		// Each request waits out its timeout, so they all run at once.
		copied := *w.workers[index%len(w.workers)]
		copied.isPastPromise, copied.localPath = true, fmt.Sprint(copied.localPath, "-", index)
		group.Go(func() error { return send(&copied) })
	}
	for index, observation := range observations {
		runCopy(index, func(copied *worker) error { return copied.getFile(ctx, observation.Path) })
	}
	runCopy(len(observations), func(copied *worker) error {
		defer copied.statFile(ctx, w.root+"/refused")
		return copied.putFile(ctx, w.root+"/refused", nil)
	})
	return group.Wait()
}

func (w *Workload) formatSharedPath(index int) string {
	return fmt.Sprintf("%s/shared/%d", w.root, index)
}
