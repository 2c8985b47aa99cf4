package upload

import (
	"fmt"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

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
