package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	probeTimeout  = history.ObservationInterval
	verifyTimeout = 30 * time.Second
)

// Observer reads exNodes, and asks each depot itself about the replicas that they list.
type Observer struct {
	Client  *client.Client
	depots  *depotclient.Client
	history *history.History
	retries sync.WaitGroup // of retryDepot
}

func newObserver(record *history.History, config client.Config) (*Observer, error) {
	connection, err := access.Connect(config)
	if err != nil {
		return nil, err
	}
	catalog, err := client.New(config)
	return &Observer{Client: catalog, depots: depotclient.New(connection.Dialer), history: record}, err
}

// observeTree records an observation of every file below root.
func (o *Observer) observeTree(ctx context.Context, root string, trigger history.Trigger) ([]history.Observation, error) {
	return o.observeFiles(ctx, root, trigger, o.history.Now(), 0)
}

// observePeriodically skips the rounds in which the catalog is unavailable.
func (o *Observer) observePeriodically(ctx context.Context, root string) {
	for ticks := time.Tick(history.ObservationInterval); ctx.Err() == nil; <-ticks {
		_, _ = o.observeTree(ctx, root, history.Periodic)
	}
}

// observeSavedFile records nothing if the catalog is unavailable or the file has already changed.
func (o *Observer) observeSavedFile(ctx context.Context, put history.Operation) {
	_, _ = o.observeFiles(ctx, put.Path, history.AfterPut, put.To, put.Version)
}

// question is a replica to ask a depot about, and where the answer goes.
type question struct {
	extent exnode.Extent
	key    exnode.ReadKey
	record *history.ObservedReplica
}

// observeFiles observes the files at or below path; if version is not zero, only those with that version.
func (o *Observer) observeFiles(ctx context.Context, path string, trigger history.Trigger, from time.Duration, version exnode.Version) ([]history.Observation, error) {
	files, err := o.readExNodes(ctx, path)
	if err != nil {
		return nil, err
	}
	var observations []history.Observation
	questions := make(map[exnode.Depot][]question)
	for _, file := range files {
		if version != 0 && file.Version != version {
			continue
		}
		observation := history.Observation{Trigger: trigger, Path: file.Path, Size: file.Size}
		for _, extent := range file.extents {
			records := make([]history.ObservedReplica, len(extent.Replicas))
			for index, replica := range extent.Replicas {
				records[index] = history.ObservedReplica{
					Allocation: replica.ReadKey.AllocationID(), Site: replica.Depot.Site, Address: replica.Depot.Address,
					Answer: history.Unreachable, ClaimedState: replica.State, ClaimedExpiry: from + replica.LeaseRemaining,
				}
				questions[replica.Depot] = append(questions[replica.Depot], question{extent, replica.ReadKey, &records[index]})
			}
			observation.Extents = append(observation.Extents, history.ObservedExtent{Offset: extent.Offset, Replicas: records})
		}
		observations = append(observations, observation)
	}

	ask, timeout := o.depots.Probe, probeTimeout
	if trigger == history.AfterRepair || trigger == history.PastPromise || trigger == history.ForRules {
		ask, timeout = o.verifyAllocations, verifyTimeout
	}
	var group sync.WaitGroup
	for depot, depotQuestions := range questions {
		group.Go(func() { o.askDepot(ctx, depot, depotQuestions, ask, timeout) })
	}
	group.Wait()
	if err := o.markDelisted(ctx, path, questions); err != nil {
		return nil, err
	}
	for index := range observations {
		observations[index].Interval = history.Interval{From: from, To: o.history.Now()}
	}
	history.Append(o.history, &o.history.Observations, observations...)
	for depot, depotQuestions := range questions {
		if trigger == history.AfterPut && depotQuestions[0].record.Answer == history.Unreachable {
			o.retries.Go(func() { o.retryDepot(ctx, path, depot, depotQuestions) })
		}
	}
	return observations, nil
}

// retryDepot tells a slow depot from a silent one. It runs in the background, so that it delays no client.
func (o *Observer) retryDepot(ctx context.Context, path string, depot exnode.Depot, questions []question) {
	o.askDepot(ctx, depot, questions, o.depots.Probe, verifyTimeout)
	// As in the first attempt, an answer counts only if the exNode can be read after it.
	isValid := questions[0].record.Answer != history.Unreachable && o.markDelisted(ctx, path, map[exnode.Depot][]question{depot: questions}) == nil
	for _, question := range questions {
		question.record.RetriedUntil = o.history.Now()
		if !isValid {
			question.record.Answer = history.Unreachable
		}
	}
}

type askFunc func(context.Context, exnode.Depot, []exnode.ReadKey) ([]depotclient.Allocation, error)

func (o *Observer) verifyAllocations(ctx context.Context, depot exnode.Depot, keys []exnode.ReadKey) ([]depotclient.Allocation, error) {
	return o.depots.Verify(ctx, depot, keys, depotclient.CallOptions{})
}

func (o *Observer) askDepot(ctx context.Context, depot exnode.Depot, questions []question, ask askFunc, timeout time.Duration) {
	keys := make([]exnode.ReadKey, len(questions))
	for index, question := range questions {
		keys[index] = question.key
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sentAt := time.Now()
	allocations, err := ask(ctx, depot, keys)
	if err != nil {
		return // the answers stay unreachable
	}
	for index, allocation := range allocations {
		question := questions[index]
		switch err := allocation.Check(question.extent.Length, question.extent.Digest); {
		case err == nil:
			question.record.Answer = history.Present
			question.record.ActualExpiry = o.history.Now() + allocation.Deadline.Sub(sentAt)
		case errors.Is(err, depotclient.ErrAbsent), errors.Is(err, depotclient.ErrIncomplete):
			question.record.Answer = history.Absent
		default:
			question.record.Answer = history.Corrupt
		}
	}
}

func (o *Observer) markDelisted(ctx context.Context, path string, questions map[exnode.Depot][]question) error {
	files, err := o.readExNodes(ctx, path)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	isListed := make(map[exnode.ReadKey]bool)
	for _, file := range files {
		for _, extent := range file.extents {
			for _, replica := range extent.Replicas {
				isListed[replica.ReadKey] = true
			}
		}
	}
	for _, depotQuestions := range questions {
		for _, question := range depotQuestions {
			question.record.IsDelisted = !isListed[question.key]
		}
	}
	return nil
}

// exNode is a file with all its extents.
type exNode struct {
	exnode.File
	extents []exnode.Extent
}

func (o *Observer) readExNodes(ctx context.Context, path string) ([]exNode, error) {
	var files []exNode
	for entry, err := range o.Client.List(ctx, path, client.ListOptions{Recursive: true, IncludeExtents: true}) {
		if err != nil {
			return nil, err
		}
		if entry.Type != exnode.TypeFile {
			continue
		}
		file := exNode{File: entry.File}
		for extent, err := range o.Client.Extents(ctx, entry) {
			if err != nil {
				return nil, fmt.Errorf("read the extents of %s: %s", entry.Path, err.Error()) // not to be mistaken for a missing path
			}
			file.extents = append(file.extents, extent)
		}
		files = append(files, file)
	}
	return files, nil
}
