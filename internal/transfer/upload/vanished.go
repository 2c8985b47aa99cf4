package upload

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// This file decides which declarations an upload may withdraw. Those of a temporary file go. Those
// of an output that was deleted with only a part of it saved stay, and keep that part unfinished.

// withdrawalDelay lets a recursive deletion end, so that an output with nothing saved is withdrawn at once.
const withdrawalDelay = time.Second

// vanishedFile is a file or symbolic link that may have been declared, and has left its path.
type vanishedFile struct {
	identity  fingerprint.Identity
	isRenamed bool
	// wasFinished means that its output was finished, so that it was no temporary file.
	wasFinished bool
	noticedAt   time.Time
}

// vanishedFiles is keyed by the relative path at which the catalog has the declaration.
type vanishedFiles map[string]vanishedFile

// openOutput is what is remembered of an output, or of another directory, while it has a mark.
type openOutput struct {
	// hasLostFile means that a file has vanished unsaved. That was a temporary one only if the others stay.
	hasLostFile bool
	// isInherited means that an earlier job has left the output unfinished.
	isInherited    bool
	lastDeletionAt time.Time
	// These are the last times at which a scan has found a file written, an unsaved one deleted, and a saved one deleted.
	lastWriteAt, lastLossAt, lastSavedDeletionAt time.Time
	// retainedPaths has the vanished files whose siblings names stay until the next write.
	retainedPaths []string
}

// isBeingDeleted reports whether both unsaved and saved files have vanished since the last write, so that the former may not have been temporary.
func (o *openOutput) isBeingDeleted() bool {
	return o != nil && o.lastLossAt.After(o.lastWriteAt) && o.lastSavedDeletionAt.After(o.lastWriteAt)
}

// recordDeletion takes a file of an output whose name is not temporary.
func (o *openOutput) recordDeletion(noticedAt time.Time, isUnsaved bool) {
	lastAt := &o.lastSavedDeletionAt
	if isUnsaved {
		o.hasLostFile, lastAt = true, &o.lastLossAt
	}
	if noticedAt.After(*lastAt) {
		*lastAt = noticedAt
	}
}

// recordOutputWrite takes an output that has a new or changed file, and so is not being deleted.
func (p *put) recordOutputWrite(directory string) {
	output := p.getOpenOutput(directory)
	for _, relativePath := range output.retainedPaths {
		p.vanished[relativePath] = vanishedFile{isRenamed: true}
	}
	output.lastWriteAt, output.retainedPaths = time.Now(), nil
}

func (p *put) getOpenOutput(directory string) *openOutput {
	if p.openOutputs[directory] == nil {
		p.openOutputs[directory] = &openOutput{}
	}
	return p.openOutputs[directory]
}

// applyRename follows the catalog, which moves the declarations in a directory with it.
func (v vanishedFiles) applyRename(rename localsource.Rename) {
	if _, isFile := v[rename.OldPath]; isFile {
		v[rename.OldPath] = vanishedFile{isRenamed: true}
		return
	}
	renameDescendants(v, rename)
}

// renameDescendants moves the values below the old path of a directory to its new one.
func renameDescendants[Value any](byRelativePath map[string]Value, rename localsource.Rename) {
	for relativePath, value := range byRelativePath {
		if name, isBelow := strings.CutPrefix(relativePath, rename.OldPath+"/"); isBelow {
			delete(byRelativePath, relativePath)
			byRelativePath[rename.NewPath+"/"+name] = value
		}
	}
}

// withdrawVanished handles the entries that were noticed up to cutoff and are still absent.
func (p *pipeline) withdrawVanished(cutoff time.Time) error {
	byDirectory := map[string][]string{} // by the output, or else by the parent
	for relativePath, entry := range p.vanished {
		if parentPath := localsource.GetParent(relativePath); !entry.noticedAt.After(cutoff) && !p.hasLocalFile(relativePath) {
			directory := cmp.Or(outputs.FindDirectoryOutput(parentPath), parentPath)
			byDirectory[directory] = append(byDirectory[directory], relativePath)
		}
	}
	d := newDeclarations(p.marked)
	for directory, relativePaths := range byDirectory {
		if isPartial, err := p.isPartlySaved(directory, relativePaths); err != nil {
			return err
		} else if isPartial {
			p.wasUnfinished = true
			p.sendNotice(fmt.Sprintf("%s is incomplete: its source was deleted before all of it was saved", p.getRemotePath(directory)))
			continue
		}
		p.withdrawFiles(d, p.openOutputs[directory], relativePaths)
	}
	for _, relativePath := range p.vanishedDirectories {
		d.getDirectory(relativePath)
	}
	slices.Reverse(d.ordered) // the catalog deletes only empty directories
	for _, directory := range d.ordered {
		if _, err := p.tree.Lookup(directory.relativePath); localsource.IsAbsent(err) {
			directory.Expectation = pb.Expectation_EXPECTATION_VANISHED
		}
	}
	if err := p.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}); err != nil { // a rejection only leaves a mark
		return err
	}
	maps.DeleteFunc(p.vanished, func(_ string, entry vanishedFile) bool { return !entry.noticedAt.After(cutoff) })
	p.vanishedDirectories = nil
	return nil
}

// withdrawFiles takes the vanished files of one directory. output is nil if that is deleted.
func (p *pipeline) withdrawFiles(d *declarations, output *openOutput, relativePaths []string) {
	if output.isBeingDeleted() {
		output.retainedPaths = append(output.retainedPaths, relativePaths...)
	}
	for _, relativePath := range relativePaths {
		directoryPath, name := path.Split(relativePath)
		d.withdrawFile(relativePath, output.isBeingDeleted() || p.unaccounted[relativePath] || p.hasLocalFile(directoryPath+getFinalName(name)))
	}
}

// isPartlySaved reports whether the catalog has a part of directory, but lacks one of its files that was not temporary.
func (p *pipeline) isPartlySaved(directory string, vanishedPaths []string) (bool, error) {
	isDeleted, isFinished := p.isSourceDeleted(directory), p.watch != nil && p.watch.outputs.IsFinished(directory)
	output, isOutput := p.getOpenOutput(directory), outputs.FindDirectoryOutput(directory) != ""
	isPartial, hasFiles := isDeleted && (output.hasLostFile || output.isInherited && !isFinished), false
	for page := range slices.Chunk(vanishedPaths, maxPageEntries-1) {
		remotes, err := p.statPaths(p.ctx, append(page, directory), false)
		if err != nil {
			return false, err
		}
		hasFiles = remotes[len(page)].Tree.Files > 0 || remotes[len(page)].Tree.HasUncountedEntries
		for index, relativePath := range page {
			entry := p.vanished[relativePath]
			saved, hasIdentity := fingerprint.GetIdentity(remotes[index].SourceFingerprint)
			isUnsaved := !entry.isRenamed && (remotes[index].Type == "" || hasIdentity && saved != entry.identity)
			isPartial = isPartial || isUnsaved && (isDeleted || isFinished && entry.wasFinished)
			if isOutput && !entry.isRenamed && !temporarySuffixPattern.MatchString(path.Base(relativePath)) {
				output.recordDeletion(entry.noticedAt, isUnsaved)
			}
		}
	}
	if isDeleted {
		delete(p.openOutputs, directory)
	}
	return isPartial && hasFiles, nil
}

// isSourceDeleted reports whether directory is gone, or is an output that another process has emptied.
func (p *pipeline) isSourceDeleted(directory string) bool {
	exists := false
	for entry, err := range p.tree.EntriesAt(directory) {
		if exists = true; err == nil && (!entry.IsDir() || outputs.FindDirectoryOutput(directory) == "") {
			return false
		}
	}
	return directory != "" && (!exists || !p.removals.hasFileBelow(directory))
}

func (p *pipeline) hasLocalFile(relativePath string) bool {
	entry, err := p.tree.Lookup(relativePath)
	return err == nil && !entry.IsDir()
}
