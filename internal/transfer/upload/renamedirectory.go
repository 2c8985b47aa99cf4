package upload

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/outputs"
)

// This file decides whether a renamed directory replaces the remote one at its new path, or is merged into it.

// renameSavedDirectory takes the remote entries at the old and the new path, of which one may be absent.
func (p *pipeline) renameSavedDirectory(rename localsource.Rename, entry *localsource.Entry, source exnode.File, existing listing.Entry, mustMerge bool) (err error) {
	var existingFiles map[string]listing.Entry
	if existing.Type == exnode.TypeDirectory {
		if existingFiles, err = p.listRemoteFiles(rename.NewPath); err != nil {
			return err
		} else if mustMerge, err = p.prepareMerge(rename, source, existing, existingFiles, mustMerge); err != nil {
			return err
		} else if p.watch != nil && mustMerge && len(existing.Tree.Unfinished) == 0 && outputs.FindDirectoryOutput(rename.NewPath) == rename.NewPath {
			p.watch.recordMergedPart(rename.NewPath, existingFiles)
		}
	}
	switch {
	case source.Type != "":
		if err = p.declareUnrenamedFiles(rename, source); err == nil {
			err = p.session.Rename(p.ctx, source.Path, p.getRemotePath(rename.NewPath), mustMerge)
		}
	case mustMerge || !p.hasEarlierVersion(rename, existingFiles):
		err = connect.NewError(connect.CodeNotFound, nil)
	default:
		err = p.replaceWithEmptyDirectory(rename.NewPath, rename.OldPath, entry)
	}
	if err == nil && p.watch != nil && existing.Type == "" {
		p.watch.renameDirectorySources(rename)
	}
	if err == nil && !mustMerge {
		maps.DeleteFunc(p.unaccounted, func(relativePath string, _ bool) bool { return exnode.IsWithin(relativePath, rename.NewPath) })
	}
	return err
}

// hasEarlierVersion reports whether the renamed directory lacks one of the remote files at its new path. Another watch of the same
// source may have repeated the rename and removed the files since, so an only copy counts only if this watch has not seen its name.
func (p *pipeline) hasEarlierVersion(rename localsource.Rename, files map[string]listing.Entry) bool {
	isEmpty := true
	for entry, err := range p.tree.EntriesAt(rename.NewPath) {
		if isEmpty = err != nil || entry.IsDir(); !isEmpty {
			break
		}
	}
	return containsPath(files, func(relativePath string) bool {
		mayBeOwn := isEmpty || p.isFormerFile(rename.OldPath+relativePath[len(rename.NewPath):])
		return !p.hasLocalFile(relativePath) && (!mayBeOwn || !fingerprint.IsMarkedForRemoval(files[relativePath].SourceFingerprint))
	})
}

// isRenameOfOutput reports whether the files of a renamed directory belong to one version.
func isRenameOfOutput(rename localsource.Rename) bool {
	return outputs.FindDirectoryOutput(rename.NewPath) != "" || isRenameIntoPlace(rename)
}

// declareUnrenamedFiles declares the files that a remote rename moves, although the local one did not. An active upload has declared its own.
func (p *pipeline) declareUnrenamedFiles(rename localsource.Rename, source exnode.File) error {
	if !isRenameOfOutput(rename) {
		return nil
	}
	isShared := slices.ContainsFunc(source.Tree.Unfinished, p.isOtherActiveMark)
	files, err := p.listRemoteFiles(rename.OldPath)
	return cmp.Or(err, p.declareUnaccounted(files, func(relativePath string, remote listing.Entry) bool {
		return p.hasLocalFile(rename.NewPath+relativePath[len(rename.OldPath):]) || fingerprint.IsMarkedForRemoval(remote.SourceFingerprint) ||
			p.isDeletedMarker(relativePath) || isShared && p.isFromOtherHost(relativePath, remote, p.startVersion)
	}))
}

// prepareMerge reports whether existing must keep its files, and then declares those that may be stale. It may hold another host's
// part if it has other files and is being saved, or gained one since source or this Put began, or if isLaterVersion rejects the source.
func (p *pipeline) prepareMerge(rename localsource.Rename, source exnode.File, existing listing.Entry, files map[string]listing.Entry, mustMerge bool) (bool, error) {
	version := min(p.startVersion, cmp.Or(source.Tree.Version, p.startVersion))
	isInUse, hasSiblingsNames, err := p.readSavingState(existing, files, version)
	if err != nil {
		return false, err
	}
	isOwn := func(relativePath string) bool { return p.isFormerFile(relativePath) || p.hasLocalFile(relativePath) }
	isOtherPart := func(relativePath string) bool {
		return !isOwn(relativePath) && (isInUse || p.isFromOtherHost(relativePath, files[relativePath], version))
	}
	isEmpty := len(files) == 0 && len(existing.Tree.Unfinished) == 0
	if !mustMerge && !containsPath(files, isOtherPart) && (isEmpty || p.isLaterVersion(rename.NewPath, files, isOwn)) {
		return false, nil
	} else if mustMerge && !isRenameOfOutput(rename) {
		return true, nil
	}
	return true, p.declareUnaccounted(files, func(relativePath string, remote listing.Entry) bool {
		isDeclared := hasSiblingsNames && isOtherPart(relativePath) // if it is stale, by the watch that is saving there
		return p.hasLocalFile(relativePath) || isDeclared || p.isFromOtherHost(relativePath, remote, version)
	})
}

// isLaterVersion reports whether the local directory has had some of the remote files, and either has no new name, or lacks only further
// files of a series that both have, as with fewer ranks. Otherwise the two may be the parts of two hosts, which share only such files as a header.
func (p *pipeline) isLaterVersion(directory string, files map[string]listing.Entry, isOwn func(relativePath string) bool) bool {
	ownPatterns := map[string]bool{}
	for relativePath := range files {
		if isOwn(relativePath) {
			ownPatterns[outputs.GetFilePattern(relativePath)] = true
		}
	}
	if len(ownPatterns) == 0 || !containsPath(files, func(relativePath string) bool { return !ownPatterns[outputs.GetFilePattern(relativePath)] }) {
		return len(ownPatterns) > 0
	}
	for entry, err := range p.tree.EntriesAt(directory) {
		if err != nil || !entry.IsDir() && entry.IsSavable() && files[entry.RelativePath].Type == "" {
			return false
		}
	}
	return true
}

// readSavingState reports whether a running upload, which may be this one, is saving into directory. If so, hasSiblingsNames means
// that a watch has an unfinished part there. Unlike a plain put, that has declared the stale files.
func (p *pipeline) readSavingState(directory listing.Entry, files map[string]listing.Entry, version exnode.Version) (isInUse, hasSiblingsNames bool, _ error) {
	if !slices.ContainsFunc(directory.Tree.Unfinished, func(mark exnode.UnfinishedMark) bool { return mark.State == exnode.UploadActive }) || p.isLeftByEarlierJob(directory, files, version) {
		return false, false, nil
	}
	listed, err := p.listSettledUploads(directory.Path)
	isInUse = slices.ContainsFunc(listed.GetUploads(), func(upload *pb.UploadInfo) bool { return upload.GetState() == pb.UploadState_UPLOAD_STATE_ACTIVE })
	return isInUse, slices.ContainsFunc(listed.GetMissingPaths(), func(missingPath []byte) bool { return bytes.HasSuffix(missingPath, []byte("/*")) }), err
}

// isLeftByEarlierJob reports whether the marks of directory are active only because this Put has resumed their upload. Another host's rename may
// have moved them there instead. That leaves the mark of another upload, an entry newer than version, or a file that is still in this source.
func (p *pipeline) isLeftByEarlierJob(directory listing.Entry, files map[string]listing.Entry, version exnode.Version) bool {
	return directory.LinkRevision <= version && !slices.ContainsFunc(directory.Tree.Unfinished, p.isOtherMark) && !containsPath(files, func(relativePath string) bool {
		saved, hasIdentity := fingerprint.GetIdentity(files[relativePath].SourceFingerprint)
		entry, err := p.tree.Lookup(relativePath)
		return hasIdentity && err == nil && entry.GetIdentity() == saved || p.isFromOtherHost(relativePath, files[relativePath], version)
	})
}

func (p *pipeline) isOtherMark(mark exnode.UnfinishedMark) bool {
	return mark.Upload != p.session.GetUploadID()
}

func (p *pipeline) isOtherActiveMark(mark exnode.UnfinishedMark) bool {
	return mark.State == exnode.UploadActive && p.isOtherMark(mark)
}
