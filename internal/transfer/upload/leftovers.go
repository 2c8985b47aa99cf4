package upload

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// temporaryOutputPattern matches the outputs that no job continues from another source. A job may add to "plots_new" or "data.part".
var temporaryOutputPattern = regexp.MustCompile(`^[^0-9]*[0-9][^/]*\.te?mp$`)

// leftover is an unfinished remote directory with a temporary name, from an earlier job. This job may continue it, rename it or write it anew.
type leftover struct {
	// sharedFile, if set, is a version of a local file that the remote directory has. While that lasts, the source is the same.
	sharedFile *localsource.Entry
}

// resolveLeftovers follows a scan, so that no rename falls between the two, and precedes the saving of what that has found.
func (w *watch) resolveLeftovers() error {
	renamed := slices.DeleteFunc(slices.Collect(maps.Keys(w.leftovers)), func(relativePath string) bool {
		directoryPath, name := path.Split(relativePath)
		_, finalErr := w.tree.Lookup(directoryPath + getFinalName(name))
		_, err := w.tree.Lookup(relativePath)
		return finalErr != nil || err == nil
	})
	if w.hasEarlierRenames || len(renamed) > 0 {
		if err := w.repeatEarlierRenames(); err != nil {
			return err
		}
	}
	w.hasEarlierRenames = false
	for relativePath, state := range w.leftovers {
		if slices.Contains(renamed, relativePath) {
			delete(w.leftovers, relativePath)
		} else if err := w.discardIfRewritten(relativePath, state); err != nil {
			return err
		}
	}
	return nil
}

// resolveRenameToUnusedPath takes an earlier rename of a directory. Names alone move none that only other uploads are saving into.
func (p *pipeline) resolveRenameToUnusedPath(rename localsource.Rename) error {
	shared, _, err := p.findSharedFile(rename.OldPath, rename.NewPath)
	if err != nil {
		return err
	} else if shared == nil {
		listed, err := p.listSettledUploads(p.getRemotePath(rename.OldPath))
		if err != nil || slices.ContainsFunc(listed.GetUploads(), p.isOtherActiveUpload) && !slices.ContainsFunc(listed.GetUploads(), p.isOwnUpload) {
			return err
		}
	}
	return p.repeatRename(rename, false)
}

// resolveRenameOverDirectory takes an earlier rename to a path that the catalog has too. Names alone do not prove it: the local
// directory may be a download of that one, which then supersedes the leftover. A leftover with other files stays.
func (p *pipeline) resolveRenameOverDirectory(rename localsource.Rename) error {
	hasOtherFiles, err := p.hasForeignFiles(rename.OldPath, func(relativePath string) bool {
		return p.hasLocalFile(rename.NewPath + strings.TrimPrefix(relativePath, rename.OldPath))
	})
	if err != nil || hasOtherFiles {
		return err
	}
	if shared, isInodeReused, err := p.findSharedFile(rename.OldPath, rename.NewPath); err != nil || isInodeReused {
		return err
	} else if shared != nil { // its files may have been moved one by one, into a directory that stayed
		return p.repeatRename(rename, !isRenameIntoPlace(rename))
	} else if !isRenameIntoPlace(rename) {
		return nil
	}
	if isDiscarded, err := p.discardLeftover(rename.OldPath, rename.NewPath); !isDiscarded {
		return err
	}
	p.vanishedDirectories = append(p.vanishedDirectories, rename.OldPath)
	return nil
}

// isRenameIntoPlace reports whether a rename gives an entry the final form of its temporary name.
func isRenameIntoPlace(rename localsource.Rename) bool {
	oldName := path.Base(rename.OldPath)
	return temporarySuffixPattern.MatchString(oldName) && getFinalName(oldName) == getFinalName(path.Base(rename.NewPath))
}

// findSharedFile returns a file below localPath whose version is saved under the same name below leftoverPath, or nil.
// isInodeReused means that a local file has the inode number, size and modification time of the saved one, but not its digests.
func (p *pipeline) findSharedFile(leftoverPath, localPath string) (_ *localsource.Entry, isInodeReused bool, _ error) {
	for remote, err := range p.reader.List(p.ctx, p.getRemotePath(leftoverPath), listing.Options{Brief: true, Recursive: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodePermissionDenied {
			break
		} else if err != nil {
			return nil, false, err
		}
		saved, hasIdentity := fingerprint.GetIdentity(remote.SourceFingerprint)
		entry, err := p.tree.Lookup(localPath + strings.TrimPrefix(p.getRelativePath(remote.Path), leftoverPath))
		if !hasIdentity || err != nil || entry.GetIdentity() != saved {
			continue
		}
		switch err := checkDigests(p.ctx, entry, p.reader.Extents(p.ctx, remote)); {
		case err == nil:
			return entry, false, nil
		case errors.Is(err, errMismatch) && entry.CheckUnchanged() == nil:
			return nil, true, nil
		case !errors.Is(err, errMismatch) && connect.CodeOf(err) != connect.CodeNotFound:
			return nil, false, err
		}
	}
	return nil, false, nil
}

// discardIfRewritten discards a leftover once its source has files, and none of them is one of the saved ones. With
// [WatchOptions.ByAge] the saved ones may have been removed.
func (w *watch) discardIfRewritten(relativePath string, state *leftover) (err error) {
	if w.options.Watch.ByAge || !temporaryOutputPattern.MatchString(relativePath) || state.sharedFile != nil && state.sharedFile.CheckUnchanged() == nil ||
		!slices.ContainsFunc(w.listEntriesAt(relativePath), func(entry *localsource.Entry) bool { return !entry.IsDir() }) {
		return nil
	} else if state.sharedFile, _, err = w.findSharedFile(relativePath, relativePath); err != nil || state.sharedFile != nil {
		return err
	}
	delete(w.leftovers, relativePath)
	isDiscarded, err := w.discardLeftover(relativePath, relativePath)
	if isDiscarded {
		delete(w.openOutputs, relativePath)
		w.undeclared[relativePath] = true
	}
	return err
}

// discardLeftover moves a leftover and its declarations to the trash, unless another host is saving into it. An empty, open directory takes its place.
func (p *pipeline) discardLeftover(relativePath, localPath string) (isDiscarded bool, _ error) {
	remotePath := p.getRemotePath(relativePath)
	entry, lookupErr := p.tree.Lookup(localPath) // it may be renamed during the wait
	listed, err := p.listSettledUploads(remotePath)
	if err != nil || lookupErr != nil || !entry.IsDir() || len(listed.GetUploads()) == 0 || slices.ContainsFunc(listed.GetUploads(), p.isOtherActiveUpload) {
		return false, err
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	if isDiscarded = p.replaceWithEmptyDirectory(relativePath, relativePath+".new", entry) == nil; isDiscarded {
		p.sendNotice(fmt.Sprintf("what an earlier job left in %s is superseded, and has gone to the trash", remotePath))
	}
	return isDiscarded, p.session.Err()
}
