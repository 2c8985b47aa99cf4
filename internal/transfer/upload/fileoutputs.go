package upload

import (
	"maps"
	"path"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// An output that is one file may be half written if its run has failed, or if its writer cannot be seen. A watch then declares
// its open name, which stays until the output is finished, or until another upload finds the file in a run that has not failed.

// getOpenName returns the name that stands for the rest of the file at relativePath; see pb.Declaration.
func getOpenName(relativePath string) string { return "./" + path.Base(relativePath) + "/" }

func (d *declarations) addOpenFile(relativePath string) {
	parent := d.addWork(localsource.GetParent(relativePath))
	parent.Names = append(parent.Names, getOpenName(relativePath))
}

// confirmOpenFile takes any file whose source is whole. A move can give an open name to a file that is not an output.
func (d *declarations) confirmOpenFile(relativePath string) {
	if parentPath := localsource.GetParent(relativePath); d.marked[parentPath] {
		parent := d.getDirectory(parentPath)
		parent.ConfirmedNames = append(parent.ConfirmedNames, getOpenName(relativePath))
	}
}

func (p *pass) recordCommit(relativePath string) {
	p.entryMutex.Lock()
	defer p.entryMutex.Unlock()
	if _, isOpen := p.replacedOpenFiles[relativePath]; isOpen {
		p.replacedOpenFiles[relativePath] = true
	}
}

func (p *pass) hasReplacedOpenFile(relativePath string) bool {
	p.entryMutex.Lock()
	defer p.entryMutex.Unlock()
	return p.replacedOpenFiles[relativePath]
}

// confirmReplacedOpenFiles follows the commits, so that a half-written version has its open name while it can be read, and takes it to the trash.
func (p *pass) confirmReplacedOpenFiles() error {
	d := newDeclarations(p.marked)
	for relativePath, isCommitted := range p.replacedOpenFiles {
		if isCommitted {
			d.confirmOpenFile(relativePath)
		}
	}
	return p.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}) // a rejection only leaves a mark
}

// isFileOutput leaves out temporary names, which nobody takes for a whole file.
func (w *watch) isFileOutput(entry *localsource.Entry) bool {
	return !w.options.Watch.ByAge && entry.Mode().IsRegular() && outputs.IsFileOutput(entry.RelativePath) && !temporarySuffixPattern.MatchString(path.Base(entry.RelativePath))
}

func (w *watch) isUnfinishedFile(entry *localsource.Entry) bool {
	return w.isFileOutput(entry) && w.outputs.IsStepOfSeries(entry.RelativePath) && !w.outputs.IsFinished(entry.RelativePath)
}

// addReadyFile takes a file that the watch is about to save, or has found to be saved.
func (w *watch) addReadyFile(d *declarations, entry *localsource.Entry) {
	if entry.IsOnSharedFilesystem() && w.isUnfinishedFile(entry) {
		d.addOpenFile(entry.RelativePath)
		w.openFiles[entry.RelativePath] = true
	} else if w.wasUnfinished && w.isFileOutput(entry) { // an earlier job may have declared it
		w.openFiles[entry.RelativePath] = true
	}
}

// closeFinishedFiles confirms the open names of the finished outputs whose last versions are saved.
func (w *watch) closeFinishedFiles() error {
	d, isClosed := newDeclarations(w.marked), map[string]bool{}
	for relativePath := range w.openFiles {
		if isClosed[relativePath] = w.outputs.IsFinished(relativePath) && w.confirmUnchanged(relativePath); isClosed[relativePath] {
			d.confirmOpenFile(relativePath)
		}
	}
	if err := w.startDeclarations(d)(w.recordDirectory); err != nil {
		return err
	}
	maps.DeleteFunc(w.openFiles, func(relativePath string, _ bool) bool { return isClosed[relativePath] })
	return nil
}
