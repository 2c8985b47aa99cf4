package upload

import (
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// A remote file is unaccounted for if its output is written again by a source that lacks it. It may be stale, still valid, or
// another host's part, and no upload can tell. So it stays, and its output is unfinished until an upload finds a source that has it.

// maxReportedUnaccounted bounds the paths in one message.
const maxReportedUnaccounted = 10

// numberedNamePattern matches the names under which the catalog keeps the earlier versions of only copies.
var numberedNamePattern = regexp.MustCompile(`\.~[0-9]+~$`)

// markerNamePattern matches the names by which a file says that it exists only while a job writes its directory.
var markerNamePattern = regexp.MustCompile(`(?i)^(.*\.|_*)(lock(file)?|lck|running|started|busy|in.?progress|incomplete|writing)$`)

// rewriteState says which write to an output may begin another version of it.
type rewriteState struct {
	// wasFinished means that the catalog had the output without a mark at its last comparison, so any write may.
	wasFinished bool
	// isChecked means that the unaccounted files are declared, and none was deleted since. Otherwise an overwrite may.
	isChecked bool
	// hasDeletion means that a file was deleted since the last write. If no saved file is left, any write may.
	hasDeletion bool
}

// listRemoteFiles returns the regular files and symbolic links below a remote directory, which may be absent.
func (p *pipeline) listRemoteFiles(directory string) (map[string]listing.Entry, error) {
	byRelativePath := map[string]listing.Entry{}
	for remote, err := range p.reader.List(p.ctx, p.getRemotePath(directory), listing.Options{Recursive: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound {
			break
		} else if err != nil {
			return nil, err
		}
		if remote.Type != exnode.TypeDirectory {
			byRelativePath[p.getRelativePath(remote.Path)] = remote
		}
	}
	return byRelativePath, nil
}

// declareUnaccounted declares the siblings name of each of files that isAccounted rejects, unless that is temporary, an earlier version or excluded.
func (p *pipeline) declareUnaccounted(files map[string]listing.Entry, isAccounted func(relativePath string, remote listing.Entry) bool) error {
	d := newDeclarations(map[string]bool{})
	for relativePath, remote := range files {
		if name := path.Base(relativePath); !isAccounted(relativePath, remote) && !temporarySuffixPattern.MatchString(name) &&
			!numberedNamePattern.MatchString(name) && !p.tree.IsExcluded(relativePath, false) {
			parent := d.getDirectory(localsource.GetParent(relativePath))
			parent.Names, p.unaccounted[relativePath] = append(parent.Names, getSiblingsName(name)), true
		}
	}
	return p.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}) // the write meets the same rejection
}

// checkRewrite takes each result of the compare stage before it is declared.
func (w *watch) checkRewrite(t task) error {
	if t.IsDir() {
		return nil
	} else if delete(w.unaccounted, t.RelativePath); t.hasContent() {
		return nil
	} else if output := outputs.FindDirectoryOutput(localsource.GetParent(t.RelativePath)); output != "" && t.hasOnlyCopy {
		w.overwrittenOutputs[output] = true
	}
	return w.prepareOutputWrite(t.RelativePath, t.replacedPolicy != nil && t.prefix == nil)
}

// recordComparedDirectory takes a result of the compare stage before those of its contents.
func (w *watch) recordComparedDirectory(t task) {
	if outputs.FindDirectoryOutput(t.RelativePath) == t.RelativePath {
		state := w.rewrites[t.RelativePath]
		state.wasFinished = t.saved != nil && (state.wasFinished || !t.isMarked)
		w.rewrites[t.RelativePath] = state
	}
}

// prepareOutputWrite declares the unaccounted files of the output above relativePath, if this write may begin another version of it.
func (w *watch) prepareOutputWrite(relativePath string, isOverwrite bool) error {
	output := outputs.FindDirectoryOutput(localsource.GetParent(relativePath))
	state := w.rewrites[output]
	if isOverwrite && w.rotations.RecordOverwrite(relativePath) {
		state.isChecked = false
	}
	isRewrite := state.wasFinished || isOverwrite && !state.isChecked
	if output == "" || w.options.Watch.ByAge || !isRewrite && !state.hasDeletion {
		return nil
	}
	files, err := w.listRemoteFiles(output)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil // the commit reports it
	} else if state.wasFinished {
		w.recordReopening(output, files)
	}
	if isRewrite = (isRewrite || !containsPath(files, w.hasSource)) && !w.isAdditionAfterRemoval(output, files); err == nil && isRewrite {
		err = w.declareUnaccounted(files, func(relativePath string, remote listing.Entry) bool {
			return w.hasSource(relativePath) || w.isFromOtherHost(relativePath, remote, w.startVersion) ||
				!state.wasFinished && (w.isDeletedMarker(relativePath) || w.rotations.IsRotated(relativePath))
		})
	}
	if err == nil {
		w.rewrites[output] = rewriteState{isChecked: state.isChecked || isRewrite}
	}
	return err
}

// isAdditionAfterRemoval reports whether this watch has removed the sources of output, whose directory is still the same, and no file may be a later version of those.
func (w *watch) isAdditionAfterRemoval(output string, files map[string]listing.Entry) bool {
	return w.hasDirectoryIdentity(output, w.emptiedOutputs[output]) && !w.mayHaveLaterVersion(output, files, func(relativePath string) bool {
		return fingerprint.IsMarkedForRemoval(files[relativePath].SourceFingerprint)
	})
}

func (w *watch) hasDirectoryIdentity(relativePath string, expected localsource.DirectoryIdentity) bool {
	directory, err := w.tree.Lookup(relativePath)
	return err == nil && directory.ReadDirectoryIdentity() == expected
}

// mayHaveLaterVersion reports whether the local output has a name that a later version of the files that isDeleted accepts would have. That is one
// of theirs. If they all have numbers, such as a process ID, a later version need not reuse one, and any numbered name with the same extension counts.
func (w *watch) mayHaveLaterVersion(output string, files map[string]listing.Entry, isDeleted func(relativePath string) bool) bool {
	extensions, hasFixedName := map[string]bool{}, false
	for relativePath := range files {
		if !isDeleted(relativePath) {
			continue
		} else if w.hasLocalFile(relativePath) {
			return true
		}
		extension, isNumbered := outputs.GetNumberedExtension(relativePath[len(output):])
		extensions[extension], hasFixedName = true, hasFixedName || !isNumbered
	}
	return !hasFixedName && slices.ContainsFunc(w.listEntriesAt(output), func(entry *localsource.Entry) bool {
		extension, isNumbered := outputs.GetNumberedExtension(entry.RelativePath[len(output):])
		return !entry.IsDir() && isNumbered && extensions[extension]
	})
}

func containsPath(files map[string]listing.Entry, isMatch func(relativePath string) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(files)), isMatch)
}

// hasSource reports whether a file is at relativePath, or has left it by a rename that has yet to be repeated.
func (w *watch) hasSource(relativePath string) bool {
	return w.hasLocalFile(relativePath) || slices.ContainsFunc(w.renames, func(rename localsource.Rename) bool { return exnode.IsWithin(relativePath, rename.OldPath) })
}

// confirmRemovedFiles follows a walk, and confirms the outputs that are unchanged since the removal of their sources. Another host may have
// declared those. If the catalog has other content for one of the files, another job has rewritten the output, and the rest may be stale.
func (w *watch) confirmRemovedFiles(d *declarations) error {
	contents, pathsByOutput := w.removals.getLastContents(), map[string][]string{}
	for relativePath := range contents {
		if output := outputs.FindDirectoryOutput(localsource.GetParent(relativePath)); w.removing[output] {
			pathsByOutput[output] = append(pathsByOutput[output], relativePath)
		}
	}
	for output, relativePaths := range pathsByOutput {
		confirmable := slices.DeleteFunc(slices.Clone(relativePaths), func(relativePath string) bool {
			parentPath := localsource.GetParent(relativePath)
			return d.byPath[parentPath] == nil || !d.marked[parentPath] || w.unaccounted[relativePath]
		})
		if len(confirmable) == 0 {
			continue
		}
		files, err := w.listRemoteFiles(output)
		if ignoreInaccessible(err) != nil {
			return err
		} else if slices.ContainsFunc(relativePaths, func(relativePath string) bool {
			remote, exists := files[relativePath]
			return exists && remote.Content != contents[relativePath]
		}) {
			continue
		}
		for _, relativePath := range confirmable {
			d.confirmSiblings(relativePath)
		}
	}
	return nil
}

// redeclareRemovedFiles takes outputs whose writes are committed, and declares their unaccounted only copies
// again if one was overwritten. Before that commit, confirmRemovedFiles of an earlier job may have confirmed them.
func (w *watch) redeclareRemovedFiles(isCommitted func(output string) bool) error {
	for output := range w.overwrittenOutputs {
		if !isCommitted(output) {
			continue
		}
		files, err := w.listRemoteFiles(output)
		if err == nil {
			err = w.declareUnaccounted(files, func(relativePath string, remote listing.Entry) bool {
				return !w.unaccounted[relativePath] || !fingerprint.IsMarkedForRemoval(remote.SourceFingerprint) ||
					w.hasSource(relativePath) || w.isFromOtherHost(relativePath, remote, w.startVersion)
			})
		}
		if ignoreInaccessible(err) != nil {
			return err
		}
		delete(w.overwrittenOutputs, output)
	}
	return nil
}

// isFormerFile reports whether a watch has seen a local file leave relativePath.
func (p *put) isFormerFile(relativePath string) bool {
	return p.watch != nil && p.watch.formerFiles[relativePath]
}

// isDeletedMarker reports whether a watch has seen a marker or lock leave relativePath. That begins no other version of its output.
func (p *put) isDeletedMarker(relativePath string) bool {
	return p.isFormerFile(relativePath) && markerNamePattern.MatchString(path.Base(relativePath))
}

// isFromOtherHost reports whether another source has saved or renamed a remote file, which has no local one, after version.
// One that was written again with the same bytes keeps its link revision. A chmod gives it a new version too, but no new time.
func (p *put) isFromOtherHost(relativePath string, remote listing.Entry, version exnode.Version) bool {
	return (remote.LinkRevision > version || remote.Version > version && remote.ModTime.After(p.startTime)) && !p.isFormerFile(relativePath)
}

// describeUnaccounted names the unaccounted files that isSelected accepts. It returns "" if there is none.
func (p *pipeline) describeUnaccounted(isSelected func(relativePath string) bool) string {
	var remotePaths []string
	for _, relativePath := range slices.Sorted(maps.Keys(p.unaccounted)) {
		if len(remotePaths) < maxReportedUnaccounted && isSelected(relativePath) {
			remotePaths = append(remotePaths, p.getRemotePath(relativePath))
		}
	}
	if len(remotePaths) == 0 {
		return ""
	}
	return fmt.Sprintf("an output was written again without some of its saved files, such as %q; they may be another host's part, with no other copy; "+
		"put a source that has them, or keep them, except those that you know to be of an earlier version (\"depotfs rm\")", remotePaths)
}

// reportUnaccounted names the unaccounted files of the selected outputs.
func (w *watch) reportUnaccounted(isSelected func(output string) bool) {
	if description := w.describeUnaccounted(func(relativePath string) bool { return isSelected(outputs.FindDirectoryOutput(relativePath)) }); description != "" && w.markReported(description) {
		w.sendNotice(description + `, and accept the unfinished output with "depotfs uploads abort"`)
	}
}
