package download

import (
	"fmt"

	"github.com/suvela/depotfs/exnode"
)

// preserveUserFile must precede the replacement of name. If there is a delivery log, it renames a file of the user to NAME.~version~.
func (t *treeDownload) preserveUserFile(name string, version exnode.Version) error {
	if t.deliveryLog == nil || !t.tree.HasEditedFile(name) {
		return nil
	}
	numberedName := t.tree.FindNumberedName(name, version)
	err := t.tree.MoveEntry(name, numberedName)
	if err == nil {
		t.results.reportNotice(fmt.Sprintf("The locally changed file %q is now %q", name, numberedName))
	}
	return err
}

// moveEntry is [destination.Tree.MoveEntry], after preserveUserFile for what the source replaces.
func (t *treeDownload) moveEntry(sourceName, destinationName string, version exnode.Version) error {
	if t.tree.HasEntry(sourceName) {
		if err := t.preserveUserFile(destinationName, version); err != nil {
			return err
		}
	}
	return t.tree.MoveEntry(sourceName, destinationName)
}
