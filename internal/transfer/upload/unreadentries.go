package upload

import (
	"fmt"
	"path"
	"slices"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// This file declares the entries that a pass could not read, because their directory cannot be listed or they have vanished.

// unlistedPrefix is as in pb.Declaration.
const unlistedPrefix = "./.unlisted-"

// getUnlistedName returns the name that stands for the unread entries of one local directory, so that a walk
// of another source does not confirm it. No other name of the form "./NAME" has a leading dot.
func getUnlistedName(directory *localsource.Entry) string {
	return fmt.Sprint(unlistedPrefix, directory.GetIdentity().Inode)
}

// declareUnlisted leaves a directory unfinished, of which a walk has not read every entry.
func (p *pass) declareUnlisted(relativePath string) {
	p.declarations.addWork(relativePath).HasUnknownNames = true
	if entry, err := p.tree.Lookup(relativePath); err == nil {
		p.declarations.declareNames(relativePath, getUnlistedName(entry))
	}
}

// confirmListed takes an entry that a walk has found. The catalog applies that before any declareUnlisted of the same walk.
// Its parent may be a copy, at the same local path, of a directory that could not be listed. An empty copy does not count,
// because cp leaves that for a directory that it cannot read.
func (d *declarations) confirmListed(entry *localsource.Entry) {
	if entry.IsDir() {
		d.confirmNames(entry.RelativePath, getUnlistedName(entry))
	}
	parentPath := localsource.GetParent(entry.RelativePath)
	if entry.RelativePath != "" && d.marked[parentPath] && !d.getDirectory(parentPath).hasListedEntry {
		d.getDirectory(parentPath).hasListedEntry = true
		d.confirmNames(parentPath, unlistedPrefix)
	}
}

// withdrawVanished takes back the declarations of the entries that are still absent. Those in a
// directory that has vanished with only a part of it saved stay, and keep that part unfinished, unless a watch has seen it move.
func (p *pipeline) withdrawVanished() error {
	isGone := func(relativePath string) bool {
		_, err := p.tree.Lookup(relativePath)
		return relativePath != "" && localsource.IsAbsent(err)
	}
	d, isPartlySaved := newDeclarations(p.marked), map[string]bool{}
	for _, relativePath := range slices.DeleteFunc(p.vanished, func(relativePath string) bool { return !isGone(relativePath) }) {
		outermost := relativePath
		for isGone(localsource.GetParent(outermost)) {
			outermost = localsource.GetParent(outermost)
		}
		if _, isKnown := isPartlySaved[outermost]; !isKnown && outermost != relativePath && (p.watch == nil || !p.watch.names.isMoved[outermost]) {
			remotes, err := p.reader.StatPaths(p.ctx, []string{p.getRemotePath(outermost)}, false)
			if err != nil {
				return err
			} else if isPartlySaved[outermost] = remotes[0].Tree.Files > 0 || remotes[0].Tree.HasUncountedEntries; isPartlySaved[outermost] {
				p.wasUnfinished = true
				p.sendNotice(fmt.Sprintf("%s is incomplete: its source vanished before all of it was saved", p.getRemotePath(outermost)))
			}
		}
		if !isPartlySaved[outermost] {
			parent := d.getDirectory(localsource.GetParent(relativePath))
			parent.WithdrawnNames = append(parent.WithdrawnNames, path.Base(relativePath))
		}
	}
	slices.Reverse(d.ordered) // the catalog deletes only empty directories
	for _, directory := range d.ordered {
		if isGone(directory.relativePath) {
			directory.Expectation = pb.Expectation_EXPECTATION_VANISHED
		}
	}
	p.vanished = nil
	return p.startDeclarations(d)(func(*sourceFile, session.Saved, error) {}) // a rejection only leaves a mark
}
