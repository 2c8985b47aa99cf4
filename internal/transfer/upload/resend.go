package upload

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// This file sends again the files of outputs that the catalog lists, but whose replicas are damaged, where no other stage re-reads them.

// resendSealedOutputs precedes the passes of a part, which leave a sealed output alone.
func (p *pipeline) resendSealedOutputs() error {
	if err := p.updateParts(); err != nil || len(p.sealedPaths) == 0 {
		return err
	}
	return p.resendDamagedFiles(func(o *output) string { return p.sealedPaths[o.name] })
}

// resendRestoredOutputs begins a watch's first session after a restore, whose catalog may list replicas that have been freed.
func (p *pipeline) resendRestoredOutputs() error {
	if p.watch == nil || !p.isCatalogRebuilt || p.outputs.isEmpty() {
		return nil
	}
	err := p.resendDamagedFiles(func(o *output) string { return p.session.GetStagedPath(p.getPublishedPath(o)) })
	if err = cmp.Or(err, p.resendSealedOutputs(), p.resendDamagedFiles(p.getPublishedPath)); err != nil && p.session.Err() == nil {
		p.sendNotice(fmt.Sprintf("%v; trying again at the end", err))
	}
	return p.session.Err()
}

// resendDamagedFiles compares each output with its version at getPath, unless that is empty.
func (p *pipeline) resendDamagedFiles(getPath func(*output) string) error {
	tasks := func(yield func(task) bool) {
		for t := range p.listTasks(p.walkTree(new([]error))) { // a pass reports the errors
			if t.output != nil && t.Mode().IsRegular() && getPath(t.output) != "" && !yield(t.output.newTask(t.Entry, getPath(t.output))) {
				return
			}
		}
	}
	var damaged []task
	for t, err := range p.compareTasks(tasks, rereadReplicas) {
		if err != nil {
			return err
		} else if t.sameContent != 0 && p.hasShare(t) {
			t.requiresStableSource, damaged = true, append(damaged, t)
		}
	}
	if len(damaged) == 0 {
		return nil
	} else if err := p.reserveTasks(damaged, Progress{}, p.session.TryReserve); err != nil {
		return err
	}
	var firstErr error
	var once sync.Once
	for _, t := range damaged {
		p.sendTask(t, func(_ sentVersion, err error) {
			if err != nil && !localsource.IsAbsent(err) {
				once.Do(func() { firstErr = fmt.Errorf("saving %s again: %w", t.Path, err) })
			}
		})
	}
	_ = p.commits.Wait() // the commits record their own errors
	return firstErr
}
