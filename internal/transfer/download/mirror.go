package download

import (
	"context"
	"io/fs"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// maxPendingFiles bounds the partial files held open. Any others are downloaded once they are saved.
const maxPendingFiles = 256

// mirror turns the changes that a follower sees into jobs. Changes may repeat,
// and a path may be replaced, so it starts each state of a path once and lets
// only one content write to a local file at a time. One goroutine uses it.
type mirror struct {
	transfer *treeDownload
	saved    map[string]savedEntry
	pending  map[string]*pendingFile
	// changeCount counts the saved entries that were new or different.
	changeCount int
	// writerSites are uploading, so their uplinks are busy.
	writerSites []exnode.Site
}

type savedEntry struct {
	state localState
	done  <-chan struct{} // of the last job started, if any
}

// localState is what a download reproduces of an entry. A repair or a new policy does not change it.
type localState struct {
	fileType   exnode.FileType
	content    exnode.ContentID
	mode       fs.FileMode
	modTime    int64
	linkTarget string
}

func newMirror(t *treeDownload) *mirror {
	return &mirror{transfer: t, saved: map[string]savedEntry{}, pending: map[string]*pendingFile{}}
}

func (m *mirror) addSaved(ctx context.Context, node exnode.ExNode) error {
	entry := savedEntry{state: localState{
		fileType: node.Type, content: node.Content, mode: node.Mode, modTime: node.ModTime.UnixNano(), linkTarget: node.LinkTarget,
	}}
	if m.saved[node.Path].state == entry.state {
		return nil
	}
	if err := m.prepareDestination(node.File); err != nil {
		return err
	}
	switch pending := m.pending[node.Path]; {
	case node.Type != exnode.TypeFile || !m.transfer.isSelected(node.File):
		m.transfer.addEntry(ctx, node)
	case pending != nil:
		delete(m.pending, node.Path)
		entry.done = pending.startCompletion(ctx, node, m.writerSites).done
	default:
		entry.done = m.transfer.startFile(ctx, node, m.writerSites).done
	}
	m.saved[node.Path] = entry
	m.changeCount++
	return nil
}

// addPending prefetches the registered extents of a file that is not saved yet.
func (m *mirror) addPending(ctx context.Context, entry listing.Entry) error {
	if len(entry.FirstExtents) == 0 || m.saved[entry.Path].state.content == entry.Content || !m.transfer.isSelected(entry.File) {
		return nil
	}
	pending := m.pending[entry.Path]
	if pending == nil {
		if len(m.pending) >= min(maxPendingFiles, budget.Get().LocalFiles/4) {
			return nil
		}
		err := m.prepareDestination(entry.File)
		if err == nil {
			pending, err = openPendingFile(m.transfer, entry.Path)
		}
		if err != nil {
			return err
		}
		m.pending[entry.Path] = pending
	}
	pending.startPrefetch(ctx, entry, m.writerSites)
	return nil
}

// prepareDestination waits until no earlier content of the file is being written.
func (m *mirror) prepareDestination(file exnode.File) error {
	if done := m.saved[file.Path].done; done != nil {
		<-done
	}
	return m.transfer.openDestination(file)
}

// close waits for all jobs, and releases the files that were never saved.
func (m *mirror) close(keepPartials bool) {
	m.transfer.jobs.Wait()
	for _, pending := range m.pending {
		if !keepPartials {
			m.transfer.results.addError(pending.partial.Remove())
		}
		pending.partial.Close()
	}
}
