package upload

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// removalLog is what a Put knows of the sources that it removes. It is safe for concurrent use.
type removalLog struct {
	// candidatePaths has the relative path of each source that the remove stage has taken and not removed. No comparison of it
	// trusts its times, so one that the remove stage finds to differ is saved again.
	candidatePaths sync.Map

	mutex sync.Mutex // guards the fields below
	files []removedFile
	// errs fail the Put, but leave its tree finished.
	errs []error
}

type removedFile struct {
	relativePath string
	content      exnode.ContentID
	linkRevision exnode.Version // which a content with the same bytes keeps
	size         int64
	isExpiring   bool
}

func (l *removalLog) isCandidate(relativePath string) bool {
	_, isCandidate := l.candidatePaths.Load(relativePath)
	return isCandidate
}

func (l *removalLog) addFile(file removedFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.files = append(l.files, file)
}

func (l *removalLog) addError(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.errs = append(l.errs, err)[:min(len(l.errs)+1, maxReportedErrors)]
}

func (l *removalLog) getError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(l.errs...)
}

// getTotals counts the removed files, which no later walk finds.
func (l *removalLog) getTotals() (totals Result) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range l.files {
		totals.countFile(1, file.size, file.isExpiring)
	}
	return totals
}

// checkRemovedFiles fails the Put if the cluster no longer has a file whose source it has removed, at any path.
// Such files leave the totals. All stages must be idle.
func (p *pipeline) checkRemovedFiles() error {
	lost, err := p.listLostFiles()
	for _, file := range lost {
		p.totals.countFile(-1, file.size, file.isExpiring)
	}
	if len(lost) > 0 {
		p.removals.addError(fmt.Errorf("%d of the files whose sources were removed, such as %s, have since been removed, replaced or expired; "+
			"see: depotfs trash ls %q", len(lost), p.getRemotePath(lost[0].relativePath), p.root))
	}
	return err
}

// listLostFiles returns the removed files that the cluster has at no path. All stages must be idle.
func (p *pipeline) listLostFiles() ([]removedFile, error) {
	return collectItems(mapPages(p.ctx, slices.Values(p.removals.files), func(removedFile) int64 { return 0 }, p.findLostFiles))
}

func (p *pipeline) findLostFiles(ctx context.Context, files []removedFile) (lost []removedFile, _ error) {
	remotes, err := statItems(p.operation, files, func(file removedFile) string { return p.getRemotePath(file.relativePath) })
	isUnpublished, stagedErr := p.findUnpublishedContents(ctx, files)
	if stagedErr != nil {
		return nil, stagedErr
	}
	for index, remote := range remotes {
		if remote.Content == files[index].content || remote.OutputPath != "" && remote.LinkRevision == files[index].linkRevision {
			continue
		} else if isUnpublished[files[index].content] {
			lost = append(lost, files[index])
			continue
		}
		if _, err := p.reader.ReadExtentPage(ctx, files[index].content, 0, 1); connect.CodeOf(err) == connect.CodeNotFound {
			if files[index].size > 0 || remote.Type == "" { // an empty file is no only copy, so the next of its name replaces it
				lost = append(lost, files[index])
			}
		} else if err != nil && connect.CodeOf(err) != connect.CodePermissionDenied {
			return nil, err
		}
	}
	return lost, err
}

// findUnpublishedContents returns those of files that a restore or recovery has taken back to staging. Without their sources, nothing seals them again.
func (p *pipeline) findUnpublishedContents(ctx context.Context, files []removedFile) (map[exnode.ContentID]bool, error) {
	if !p.isCatalogRebuilt {
		return nil, nil
	}
	trees, err := p.reader.ListStagedTrees(ctx, p.root)
	if err != nil {
		return nil, err
	}
	var stagedPaths []string
	for _, tree := range trees {
		staged, _ := exnode.ParseStagedPath(string(tree))
		for _, file := range files {
			if rest, isBelow := strings.CutPrefix(p.getRemotePath(file.relativePath), exnode.DirectoryPrefix(path.Dir(staged.Directory))); isBelow {
				stagedPaths = append(stagedPaths, path.Join(staged.Directory, rest))
			}
		}
	}
	entries, err := p.reader.StatPaths(ctx, stagedPaths, false)
	isUnpublished := map[exnode.ContentID]bool{}
	for _, entry := range entries {
		isUnpublished[entry.Content] = entry.Content != 0
	}
	return isUnpublished, err
}

// declareLostFiles starts a session. It fails the Put if a restore or recovery has lost files whose sources
// were removed, and declares them, so that their directories stay unfinished while the rest is saved.
func (p *pipeline) declareLostFiles() error {
	if !p.isCatalogRebuilt || !p.tree.IsDirectory() {
		return nil
	}
	lost, err := p.listLostFiles()
	if err != nil {
		return err
	} else if len(lost) > 0 {
		isLost, relativePaths := map[removedFile]bool{}, []string{}
		for _, file := range lost {
			isLost[file], relativePaths = true, append(relativePaths, file.relativePath)
		}
		if err := p.declareMissingFiles(relativePaths); err != nil {
			return err
		}
		p.hasLostFiles, p.removals.files = true, slices.DeleteFunc(p.removals.files, func(file removedFile) bool { return isLost[file] })
		p.removals.addError(connect.NewError(connect.CodeAborted, fmt.Errorf("a restore or recovery of the catalog has lost %d files of %s whose sources were removed, such as %q",
			len(relativePaths), p.root, relativePaths[:min(len(relativePaths), maxReportedErrors)])))
	}
	p.isCatalogRebuilt = false
	return nil
}

// declareMissingFiles declares files that have no source. If a directory has none either, it declares that instead.
func (p *pipeline) declareMissingFiles(relativePaths []string) error {
	batch := newAncestorBatch(p.tree)
	names := map[string][]string{} // by parent
	for _, relativePath := range relativePaths {
		suffix := ""
		if o, _ := p.outputs.findOutput(relativePath, false); o != nil && o.source != relativePath {
			relativePath, suffix = o.source, "/"
		}
		for !batch.addAncestors(relativePath) {
			relativePath, suffix = localsource.GetParent(relativePath), "/"
		}
		parentPath := localsource.GetParent(relativePath)
		names[parentPath] = append(names[parentPath], path.Base(relativePath)+suffix)
	}
	d, err := p.declareDirectories(batch.tasks)
	if err != nil {
		return err
	}
	for parentPath, missingNames := range names {
		d.declareNames(parentPath, missingNames...)
	}
	p.wasUnfinished = true
	return p.startDeclarations(d)(p.recordFile)
}

// checkEarlierSessions keeps a new session from saving only the rest of a tree, whose other sources an earlier session has removed.
// It follows setRoot. A watch goes on after a removal below its root.
func (p *pipeline) checkEarlierSessions() error {
	if p.isCatalogRebuilt && p.tree.IsDirectory() {
		return nil // declareLostFiles leaves the tree unfinished
	}
	if len(p.removals.files) > 0 && p.isRootNew {
		return newDisplacedError(p.root)
	} else if p.watch != nil {
		return nil
	}
	lost, err := p.listLostFiles()
	if len(lost) > 0 {
		return newDisplacedError(p.getRemotePath(lost[0].relativePath))
	}
	return err
}
