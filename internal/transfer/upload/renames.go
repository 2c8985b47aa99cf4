package upload

import (
	"fmt"
	"path"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// repeatRename makes a local rename a remote one. If the catalog rejects that, the new path is simply saved anew.
// mustMerge keeps the files of a directory at the new path. After an error the caller must repeat the call.
func (p *pipeline) repeatRename(rename localsource.Rename, mustMerge bool) error {
	if _, isInodeReused, err := p.findSharedFile(rename.OldPath, rename.NewPath); err != nil || isInodeReused {
		return err
	} else if err := p.checkLaterFilesOfRename(rename); err != nil {
		return err
	}
	oldPath, newPath := p.getRemotePath(rename.OldPath), p.getRemotePath(rename.NewPath)
	if err := p.renameSavedEntry(rename, mustMerge); err == nil {
		p.sendNotice(fmt.Sprintf("renamed %s to %s", oldPath, newPath))
	} else if connect.CodeOf(err) == connect.CodeUnavailable {
		return err
	} else if connect.CodeOf(err) != connect.CodeNotFound && p.session.Err() == nil {
		p.sendNotice(fmt.Sprintf("%s stays, although its source was renamed: %v", oldPath, err))
		return nil
	}
	p.vanished.applyRename(rename)
	delete(p.unaccounted, rename.OldPath)
	renameDescendants(p.unaccounted, rename)
	renameDescendants(p.laterFiles, rename)
	return p.session.Err()
}

// renameSavedEntry never gives the new name to an earlier version of a file, which readers would take for the whole. That goes to the trash.
func (p *pipeline) renameSavedEntry(rename localsource.Rename, mustMerge bool) error {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	remotes, err := p.statPaths(p.ctx, []string{rename.OldPath, rename.NewPath, localsource.GetParent(rename.NewPath)}, false)
	output := outputs.FindDirectoryOutput(localsource.GetParent(rename.NewPath))
	if err == nil && remotes[0].Type != "" && (remotes[2].Type == "" || output != "" && !exnode.IsWithin(rename.OldPath, output)) {
		err = p.openAncestors(rename.NewPath)
	}
	if err == nil && p.watch != nil && remotes[0].Type != "" && (remotes[1].Type != "" || !exnode.IsWithin(rename.OldPath, output)) {
		err = p.watch.prepareOutputWrite(rename.NewPath, remotes[1].Type != "")
	}
	if err != nil {
		return err
	}
	remote := remotes[0]
	saved, isFile := fingerprint.GetIdentity(remote.SourceFingerprint)
	switch entry, err := p.tree.Lookup(rename.NewPath); {
	case remote.Type == exnode.TypeDirectory || remote.Type == "" && remotes[1].Type == exnode.TypeDirectory && err == nil && entry.IsDir():
		return p.renameSavedDirectory(rename, entry, remote.File, remotes[1], mustMerge)
	case remote.Type == "" || fingerprint.IsMarkedForRemoval(remote.SourceFingerprint): // its source was removed, and another hard link has appeared
		return connect.NewError(connect.CodeNotFound, nil)
	case rename.ObsoleteInode != 0 && (saved.Inode == rename.ObsoleteInode || remote.Type == exnode.TypeSymlink):
	case !isFile || err == nil && entry.GetIdentity() == saved && (remotes[1].Type != exnode.TypeFile || hasSameReplicas(remote.Policy, remotes[1].Policy)):
		return p.session.Rename(p.ctx, p.getRemotePath(rename.OldPath), p.getRemotePath(rename.NewPath), false)
	case err != nil || entry.GetIdentity().Inode != saved.Inode:
		return localsource.ErrChanged
	}
	return p.removeSavedFile(rename.OldPath, remote.Version)
}

func (p *pipeline) removeSavedFile(relativePath string, version exnode.Version) error {
	_, err := p.cluster.Files.Remove(p.ctx, &pb.RemoveRequest{RequestId: managerclient.NewRequestID(), Path: []byte(p.getRemotePath(relativePath)), IfVersion: uint64(version)})
	return err
}

// openAncestors saves the directories above relativePath as unfinished, since an output that gains an entry may gain
// more. The catalog would also create missing ones as private, and no follower sees a move into those.
func (p *pipeline) openAncestors(relativePath string) error {
	batch, d := ancestorBatch{tree: p.tree, isListed: map[string]bool{"": true}}, newDeclarations(map[string]bool{})
	batch.addAncestors(relativePath)
	for t, err := range p.compareEntries(slices.Values(batch.entries), rereadAllBytes) {
		if err != nil {
			return err
		}
		p.addTask(d, t, false)
	}
	parent := d.addWork(localsource.GetParent(relativePath))
	if outputs.FindDirectoryOutput(parent.relativePath) != "" && p.hasLocalFile(relativePath) && (p.watch == nil || !p.options.Watch.ByAge) {
		parent.Names = append(parent.Names, getSiblingsName(path.Base(relativePath)))
	}
	d.openDirectories()
	return p.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}) // the rename meets the same rejection
}

// hasSameReplicas reports whether a renamed file has the policy that it would inherit from the one that it replaces. Otherwise it is saved anew.
func hasSameReplicas(renamed, replaced exnode.Policy) bool {
	return renamed.MinReplicas == replaced.MinReplicas && renamed.TargetReplicas == replaced.TargetReplicas &&
		slices.Equal(renamed.PinnedSites, replaced.PinnedSites) && slices.Equal(renamed.ExcludedSites, replaced.ExcludedSites)
}

// replaceWithEmptyDirectory displaces a remote directory as a rename does, by an open one that it creates at temporaryPath with the attributes of entry.
func (p *pipeline) replaceWithEmptyDirectory(relativePath, temporaryPath string, entry *localsource.Entry) error {
	attributes, _ := readAttributes(entry) // only a symbolic link can fail
	empty := &session.Declaration{Path: p.getRemotePath(temporaryPath), Commit: p.options.newCommit(attributes, 0), Expectation: pb.Expectation_EXPECTATION_OPEN}
	all, directories := []*session.Declaration{empty}, map[string]*session.Declaration{}
	if p.watch != nil && !p.options.Watch.ByAge && entry.RelativePath == relativePath && outputs.FindDirectoryOutput(relativePath) != "" {
		directories[relativePath] = empty
		all = append(all, p.watch.declareLocalPart(directories, relativePath)...)
	}
	p.session.StartDeclarations(all)
	for _, declaration := range all {
		if _, err := declaration.Wait(); err != nil {
			return err
		}
	}
	if err := p.session.Rename(p.ctx, empty.Path, p.getRemotePath(relativePath), false); err != nil {
		return err
	}
	for directory := range directories {
		p.marked[directory] = true
	}
	return nil
}

// declareLocalPart adds the siblings names of the files below root to directories, which has the declaration of root, and returns
// the subdirectories that it has added. Another host would take a mark without missing names for a finished part.
func (w *watch) declareLocalPart(directories map[string]*session.Declaration, root string) (added []*session.Declaration) {
	for _, entry := range w.listEntriesAt(root) {
		parent, name := directories[localsource.GetParent(entry.RelativePath)], path.Base(entry.RelativePath)
		switch {
		case parent == nil:
		case entry.IsDir():
			attributes, _ := readAttributes(entry) // only a symbolic link can fail
			directory := &session.Declaration{Path: parent.Path + "/" + name, Commit: w.options.newCommit(attributes, 0), Expectation: pb.Expectation_EXPECTATION_OPEN}
			directories[entry.RelativePath], added = directory, append(added, directory)
		default:
			parent.Names = append(parent.Names, getSiblingsName(name))
		}
	}
	return added
}

// hasForeignFiles reports whether isOwn rejects the relative path of a file below a remote directory.
func (p *pipeline) hasForeignFiles(directory string, isOwn func(relativePath string) bool) (bool, error) {
	for remote, err := range p.reader.List(p.ctx, p.getRemotePath(directory), listing.Options{Brief: true, Recursive: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound {
			break
		} else if err != nil || remote.Type != exnode.TypeDirectory && !isOwn(p.getRelativePath(remote.Path)) {
			return true, err
		}
	}
	return false, nil
}

// repeatEarlierRenames finds the unfinished directories, and the files in such, whose sources were renamed while no upload was looking.
func (p *pipeline) repeatEarlierRenames() error {
	if !p.tree.IsDirectory() {
		return nil
	}
	finder := localsource.NewRenameFinder()
	if err := p.addGoneEntries(finder, p.root, false); err != nil || finder.IsEmpty() {
		return err
	}
	for entry, err := range p.tree.Entries() {
		if err == nil {
			finder.AddNew(entry)
		}
	}
	for _, rename := range finder.TakeRenames() {
		existing, err := p.statPaths(p.ctx, []string{rename.NewPath, rename.OldPath}, false)
		switch {
		case err != nil:
		case p.hasLocalFile(rename.NewPath):
			if p.formerPaths[rename.NewPath] = rename.OldPath; !isSameSource(existing[0].File, existing[1].File) {
				err = p.repeatRename(rename, false)
			}
		case existing[0].Type == "":
			err = p.resolveRenameToUnusedPath(rename)
		case existing[0].Type == exnode.TypeDirectory:
			err = p.resolveRenameOverDirectory(rename)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isSameSource reports whether two files were saved from one version of one inode, as two hard links are.
func isSameSource(a, b exnode.File) bool {
	first, hasIdentity := fingerprint.GetIdentity(a.SourceFingerprint)
	second, _ := fingerprint.GetIdentity(b.SourceFingerprint)
	return hasIdentity && first == second
}

// addGoneEntries adds the files of remotePath and the unfinished directories below it that have no source, with their contents.
func (p *pipeline) addGoneEntries(finder *localsource.RenameFinder, remotePath string, isGone bool) error {
	for remote, err := range p.reader.List(p.ctx, remotePath, listing.Options{Brief: true, Recursive: isGone, Prefetch: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodePermissionDenied {
			return nil
		} else if err != nil {
			return err
		}
		relativePath := p.getRelativePath(remote.Path)
		identity, hasIdentity := fingerprint.GetIdentity(remote.SourceFingerprint)
		changeTime := fingerprint.GetChangeTime(remote.SourceFingerprint)
		switch {
		case isGone && (hasIdentity || remote.Type == exnode.TypeDirectory):
			finder.AddGone(relativePath, identity, changeTime, !hasIdentity)
		case p.tree.IsExcluded(relativePath, remote.Type == exnode.TypeDirectory): // its source may still exist
		case hasIdentity && !fingerprint.IsMarkedForRemoval(remote.SourceFingerprint):
			if _, err := p.tree.Lookup(relativePath); localsource.IsAbsent(err) {
				finder.AddGone(relativePath, identity, changeTime, false)
			}
		case len(remote.Tree.Unfinished) > 0:
			_, lookupErr := p.tree.Lookup(relativePath)
			if localsource.IsAbsent(lookupErr) {
				finder.AddGone(relativePath, identity, changeTime, true)
			}
			if p.watch != nil && p.watch.hasEarlierRenames && temporarySuffixPattern.MatchString(path.Base(relativePath)) {
				p.leftovers[relativePath] = &leftover{}
			}
			if err := p.addGoneEntries(finder, remote.Path, localsource.IsAbsent(lookupErr)); err != nil {
				return err
			}
		}
	}
	return nil
}
