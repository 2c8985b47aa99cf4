package upload

import (
	"fmt"

	"github.com/suvela/depotfs/internal/transfer/upload/localsource"
)

// getUnlistedName returns the name that stands for the unread entries of one local directory, so that a walk
// of another source does not confirm it. No result of getSiblingsName has a leading dot.
func getUnlistedName(directory *localsource.Entry) string {
	return fmt.Sprintf("./.unlisted-%d", directory.GetIdentity().Inode)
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
