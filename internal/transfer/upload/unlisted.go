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
	directory := p.declarations.addWork(relativePath)
	if entry, err := p.tree.Lookup(relativePath); err == nil {
		directory.Names = append(directory.Names, getUnlistedName(entry))
	}
	directory.HasUnknownNames = true
}

// confirmListed takes a directory that is being walked. The catalog applies it before any declareUnlisted of the same walk.
func (d *declarations) confirmListed(entry *localsource.Entry) {
	if d.marked[entry.RelativePath] {
		directory := d.getDirectory(entry.RelativePath)
		directory.ConfirmedNames = append(directory.ConfirmedNames, getUnlistedName(entry))
	}
}

// confirmListedCopy takes an entry that a walk has found. Its directory may be a copy, at the same local path, of one that could not
// be listed. An empty one does not count, because cp leaves that for a directory that it cannot read.
func (d *declarations) confirmListedCopy(entry *localsource.Entry) {
	if parentPath := localsource.GetParent(entry.RelativePath); entry.RelativePath != "" && d.marked[parentPath] && !d.getDirectory(parentPath).hasListedEntry {
		parent := d.getDirectory(parentPath)
		parent.ConfirmedNames, parent.hasListedEntry = append(parent.ConfirmedNames, unlistedPrefix), true
	}
}
