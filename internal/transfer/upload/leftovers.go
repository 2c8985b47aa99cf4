package upload

import (
	"maps"
	"path"
	"slices"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// A leftover is an unfinished remote directory with a temporary name, from an earlier job. This job may continue it, rename it or write it anew.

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
	for _, relativePath := range renamed {
		delete(w.leftovers, relativePath)
	}
	return nil
}

// resolveRenameOverDirectory takes an earlier rename to a path that the catalog has too. Names alone do not prove it: the local
// directory may be a download of that one, which then supersedes the leftover. A leftover with only other files stays.
func (p *pipeline) resolveRenameOverDirectory(rename localsource.Rename) error {
	entry, lookupErr := p.tree.Lookup(rename.NewPath)
	c, err := p.compareDirectory(rename.OldPath, rename.NewPath)
	if err == nil && c.sharesFile {
		return p.repeatRename(rename)
	} else if err != nil || lookupErr != nil || !entry.IsDir() || c.staleCount > 0 && !c.hasCommonName() {
		return err
	} else if isInUse, err := p.hasOtherWriter(c); err != nil || isInUse {
		return err
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	if p.replaceWithEmptyDirectory(rename.OldPath, rename.OldPath+".new", entry, c.chooseDisplacement()) == nil {
		p.sendNotice("what an earlier job left in " + p.getRemotePath(rename.OldPath) + " is superseded")
		p.vanishedDirectories = append(p.vanishedDirectories, rename.OldPath)
	}
	return p.session.Err()
}
