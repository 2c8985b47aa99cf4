package upload

import (
	"fmt"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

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
