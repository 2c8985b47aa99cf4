package main

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	writerSeconds  = 10
	earlierRunSize = 128 << 20
	singleRunSize  = 1 << 30
	siteLossDelay  = 10 * time.Second
)

var workloads = map[string]func(*trial, context.Context) error{
	"tcp":       (*trial).measureTCP,
	"writers":   (*trial).measureWriters,
	"peak":      (*trial).measurePeak,
	"broadcast": (*trial).measureBroadcast,
	"lone":      (*trial).measureLoneTransfers,
	"fill":      (*trial).fillDepots,
	"loss":      (*trial).measureSiteLoss,
}

// taskList collects tasks, and the errors of their preparation.
type taskList struct {
	tasks []task
	err   error
}

func (l *taskList) add(added task, err error) {
	l.tasks, l.err = append(l.tasks, added), errors.Join(l.err, err)
}

func (t *trial) measureWriters(ctx context.Context) error {
	return t.measure(ctx, "writers", t.prepareWriters())
}

func (t *trial) prepareWriters() (list taskList) {
	for index, s := range t.sites {
		saved := t.planRun(writerSeconds * s.getRate())
		if index == t.index && s.Writer {
			list.add(t.prepareSave(saved))
		}
	}
	return list
}

func (t *trial) measurePeak(ctx context.Context) error {
	return t.measure(ctx, "peak", t.preparePeak(ctx))
}

// preparePeak saves new earlier runs each time, so that no cache has them.
func (t *trial) preparePeak(ctx context.Context) taskList {
	var earlier taskList
	earlierRuns := make([]run, len(t.sites)/2)
	for index := range earlierRuns {
		earlierRuns[index] = t.planRun(earlierRunSize)
		if index == t.index {
			earlier.add(t.prepareSave(earlierRuns[index]))
		}
	}
	if err := t.measure(ctx, "(earlier)", earlier); err != nil {
		return taskList{err: err}
	}
	ranking := rand.New(rand.NewPCG(t.seed, 0)).Perm(len(earlierRuns))
	random := rand.New(rand.NewPCG(t.seed, uint64(1+t.index)))
	list, isRead := t.prepareWriters(), map[run]bool{}
	for range t.sites.assignReaders(2 * len(t.sites))[t.index] {
		// A log-uniform rank has a probability of about 1/rank.
		chosen := earlierRuns[ranking[int(math.Pow(float64(len(ranking)+1), random.Float64()))-1]]
		remoteBytes, err := t.countRemoteBytes(ctx, chosen)
		if err != nil {
			return taskList{err: err}
		}
		if isRead[chosen] {
			remoteBytes = 0
		}
		isRead[chosen] = true
		list.add(t.prepareDownload(chosen, remoteBytes))
	}
	return list
}

func (t *trial) measureBroadcast(ctx context.Context) error {
	var list taskList
	followed, writerIndex := t.planRun(singleRunSize), len(t.sites)/2-1
	if t.index == writerIndex {
		list.add(t.prepareSave(followed))
	} else if t.index < writerIndex {
		list.add(t.prepareDownload(followed, followed.size, "--follow"))
	}
	return t.measure(ctx, "broadcast", list)
}

func (t *trial) measureLoneTransfers(ctx context.Context) error {
	var puts, gets taskList
	saved := t.planRun(singleRunSize)
	if t.index == 0 {
		puts.add(t.prepareSave(saved))
	}
	if err := t.measure(ctx, "lone put", puts); err != nil {
		return err
	}
	if t.index == 1 {
		remoteBytes, err := t.countRemoteBytes(ctx, saved)
		gets.err = err
		gets.add(t.prepareDownload(saved, remoteBytes))
	}
	return t.measure(ctx, "lone get", gets)
}

// fillDepots saves single replicas, which cross no link.
func (t *trial) fillDepots(ctx context.Context) error {
	site, path := getSiteName(t.index), filepath.Join(t.clientDirectory, "filler")
	err := errors.Join(os.WriteFile(path, nil, 0o644), os.Truncate(path, int64(t.sites[t.index].Depots*getDepotCapacity()*7/10)))
	put := task{Name: "fill", execute: t.bindCommand("put", path, "/filler/"+site, "--replicas", "1", "--site", site)}
	return t.measure(ctx, "(fill)", taskList{[]task{put}, err})
}

// measureSiteLoss stops the nodes of the leader's site, which runs no client, without closing their connections.
func (t *trial) measureSiteLoss(ctx context.Context) error {
	random := rand.New(rand.NewPCG(t.seed, uint64(t.index)))
	for _, depot := range t.nodes[len(t.nodes)-t.sites[t.index].Depots:] {
		if random.IntN(10) == 0 {
			if err := depot.Process.Kill(); err != nil {
				return err
			}
		}
	}
	list := t.preparePeak(ctx)
	managers, err := queryRows[managerRow](ctx, t, "manager", "list")
	if err != nil {
		return err
	}
	areLeaders, err := gather(ctx, t.group, slices.Contains(managers, managerRow{Site: getSiteName(t.index), Role: "leader"}))
	if err != nil {
		return err
	}
	if !slices.Contains(areLeaders, true) {
		return errors.New("no site has the leader")
	}
	if t.index == slices.Index(areLeaders, true) {
		t.isLost = true
		list.tasks = []task{{Name: "stop", execute: t.stopNodesLater}}
	}
	return t.measure(ctx, "loss", list)
}

func (t *trial) stopNodesLater(context.Context) (err error) {
	time.Sleep(siteLossDelay)
	for _, node := range t.nodes {
		err = errors.Join(err, node.Process.Signal(syscall.SIGSTOP))
	}
	return err
}
