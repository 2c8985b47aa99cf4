package main

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

// task is one timed command.
type task struct {
	Name string
	// SentBytes must leave this site, ReceivedBytes must enter it, and CrossingBytes must enter any site.
	SentBytes, ReceivedBytes, CrossingBytes int64
	Seconds                                 float64
	Failure                                 string

	execute func(context.Context) error
	verify  func() error // optional; it runs once every site's tasks have ended
}

// siteResult is what one machine saw of a workload.
type siteResult struct {
	Tasks       []task
	SlowestList task
	Samples     []hostSample // one for each second, and one at the end
}

func (t *task) run(ctx context.Context) {
	start := time.Now()
	if err := t.execute(ctx); err != nil {
		t.Failure = err.Error()
	}
	t.Seconds = max(t.Seconds, time.Since(start).Seconds())
}

// measure starts the tasks of all sites at once. A failed command is reported, and a wrong download is an error.
func (t *trial) measure(ctx context.Context, name string, list taskList) error {
	if list.err != nil {
		return list.err
	}
	host, err := openHost(t.sites[t.index].Host)
	if err != nil {
		return err
	}
	allocationsBefore := t.countAllocations(ctx)
	if _, err := gather(ctx, t.group, true); err != nil {
		return err
	}
	fmt.Fprintf(t.log, "{\"time\":%q,\"msg\":\"workload %s starts\"}\n", time.Now().Format(time.RFC3339Nano), name)
	result := siteResult{Tasks: list.tasks, SlowestList: task{Name: "ls", execute: t.bindCommand("ls", "/")}}
	observing, stopObserving := context.WithCancel(ctx)
	var commands, observers sync.WaitGroup
	observers.Go(func() { result.Samples = host.collectSamples(observing) })
	observers.Go(func() {
		for t.index%10 == 1 && !t.isLost && wait.Sleep(observing, 500*time.Millisecond) == nil {
			result.SlowestList.run(ctx)
		}
	})
	for index := range result.Tasks {
		commands.Go(func() { result.Tasks[index].run(ctx) })
	}
	commands.Wait()
	_, err = gather(ctx, t.group, true)
	stopObserving()
	observers.Wait()
	for _, ended := range result.Tasks {
		if err == nil && ended.Failure == "" && ended.verify != nil {
			err = ended.verify()
		}
	}
	if err != nil {
		return err
	}
	results, err := gather(ctx, t.group, result)
	if err == nil && t.index == 0 {
		printReport(t.label+" "+name, t.sites, results, t.countAllocations(ctx)-allocationsBefore)
	}
	return err
}

// countAllocations returns NaN if the managers do not answer. Only the first machine asks.
func (t *trial) countAllocations(ctx context.Context) float64 {
	if t.index != 0 {
		return 0
	}
	status, err := queryRows[clusterStatus](ctx, t, "status")
	if err != nil {
		return math.NaN()
	}
	return float64(status[0].Allocations)
}
