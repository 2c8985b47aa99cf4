package upload

import (
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// repeatRename makes a local rename a remote one. If the catalog rejects that, the new path is simply saved anew.
func (p *pipeline) repeatRename(rename localsource.Rename) error {
	oldPath, newPath := p.getRemotePath(rename.OldPath), p.getRemotePath(rename.NewPath)
	if err := p.renameSavedEntry(rename); err == nil {
		p.sendNotice(fmt.Sprintf("renamed %s to %s", oldPath, newPath))
	} else if connect.CodeOf(err) != connect.CodeNotFound && p.session.Err() == nil {
		p.sendNotice(fmt.Sprintf("%s stays, although its source was renamed: %v", oldPath, err))
		return nil
	}
	p.vanished.applyRename(rename)
	return p.session.Err()
}

// renameSavedEntry never gives the new name to an earlier version of a file, which readers would take for the whole. That goes to the trash.
func (p *pipeline) renameSavedEntry(rename localsource.Rename) error {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	remotes, err := p.statPaths(p.ctx, []string{rename.OldPath}, false)
	if err != nil {
		return err
	}
	remote := remotes[0]
	saved, isFile := fingerprint.GetIdentity(remote.SourceFingerprint)
	switch entry, err := p.tree.Lookup(rename.NewPath); {
	case remote.Type == "" || fingerprint.IsMarkedForRemoval(remote.SourceFingerprint): // its source was removed, and another hard link has appeared
		return connect.NewError(connect.CodeNotFound, nil)
	case remote.Type == exnode.TypeDirectory:
		// A directory with files from elsewhere, such as another host's part of the output, is not replaced.
		isShared, err := p.hasForeignFiles(rename.NewPath, func(relativePath string) bool {
			return p.watch != nil && p.watch.formerFiles[relativePath] || p.hasLocalFile(relativePath)
		})
		if err != nil {
			return err
		}
		return p.session.Rename(p.ctx, p.getRemotePath(rename.OldPath), p.getRemotePath(rename.NewPath), isShared)
	case !isFile || err == nil && entry.GetIdentity() == saved:
		return p.session.Rename(p.ctx, p.getRemotePath(rename.OldPath), p.getRemotePath(rename.NewPath), false)
	case err != nil || entry.GetIdentity().Inode != saved.Inode:
		return localsource.ErrChanged
	}
	_, err = p.cluster.Files.Remove(p.ctx, &pb.RemoveRequest{RequestId: managerclient.NewRequestID(), Path: []byte(p.getRemotePath(rename.OldPath)), IfVersion: uint64(remote.Version)})
	return err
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

// repeatEarlierRenames finds the unfinished directories whose sources were renamed while no upload was looking.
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
		// An entry at the new path may have been saved after the rename. It gives way only to files that will be compared with their sources again.
		existing, err := p.statPaths(p.ctx, []string{rename.NewPath}, false)
		isBlocked := err != nil || existing[0].Type != ""
		if err == nil && existing[0].Type == exnode.TypeDirectory {
			isBlocked, err = p.hasForeignFiles(rename.OldPath, func(relativePath string) bool {
				return p.hasLocalFile(rename.NewPath + strings.TrimPrefix(relativePath, rename.OldPath))
			})
		}
		if !isBlocked {
			err = p.repeatRename(rename)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addGoneEntries adds the unfinished directories below remotePath that have no source, with their contents.
func (p *pipeline) addGoneEntries(finder *localsource.RenameFinder, remotePath string, isGone bool) error {
	for remote, err := range p.reader.List(p.ctx, remotePath, listing.Options{Brief: true, Recursive: isGone, Prefetch: true}) {
		if connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodePermissionDenied {
			return nil
		} else if err != nil {
			return err
		}
		relativePath := p.getRelativePath(remote.Path)
		identity, hasIdentity := fingerprint.GetIdentity(remote.SourceFingerprint)
		switch {
		case isGone && (hasIdentity || remote.Type == exnode.TypeDirectory):
			finder.AddGone(relativePath, identity, !hasIdentity)
		case len(remote.Tree.Unfinished) > 0:
			_, lookupErr := p.tree.Lookup(relativePath)
			if localsource.IsAbsent(lookupErr) {
				finder.AddGone(relativePath, identity, true)
			}
			if err := p.addGoneEntries(finder, remote.Path, localsource.IsAbsent(lookupErr)); err != nil {
				return err
			}
		}
	}
	return nil
}
