package upload

import (
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// repeatRename makes a local rename a remote one. If the catalog rejects that, the new path is simply saved anew.
func (p *pipeline) repeatRename(rename localsource.Rename) error {
	oldPath, newPath := p.getRemotePath(rename.OldPath), p.getRemotePath(rename.NewPath)
	p.renameLock.Lock()
	err := p.session.Rename(p.ctx, oldPath, newPath)
	p.renameLock.Unlock()
	if err == nil {
		p.sendNotice(fmt.Sprintf("renamed %s to %s", oldPath, newPath))
	} else if connect.CodeOf(err) != connect.CodeNotFound && p.session.Err() == nil {
		p.sendNotice(fmt.Sprintf("%s stays, although its source was renamed: %v", oldPath, err))
	}
	return p.session.Err()
}

// repeatEarlierRenames finds the unfinished directories whose sources were renamed while no upload was looking.
func (p *pipeline) repeatEarlierRenames() error {
	finder := localsource.NewRenameFinder()
	if err := p.addGoneEntries(finder, p.root, false); err != nil || finder.IsEmpty() {
		return err
	}
	for entry, err := range p.tree.Entries() {
		if err == nil && entry.IsDir() { // the catalog has no inode numbers of directories, so their names alone decide
			finder.AddNew(entry.RelativePath, fingerprint.Identity{}, true)
		} else if err == nil {
			finder.AddNew(entry.RelativePath, entry.GetIdentity(), false)
		}
	}
	for _, rename := range finder.TakeRenames() {
		// An entry at the new path may have been saved after the rename, so it is not displaced.
		existing, err := p.statPaths(p.ctx, []string{rename.NewPath}, false)
		if err == nil && existing[0].Type == "" {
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
