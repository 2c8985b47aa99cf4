package download

import (
	"fmt"
	"path"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// retiredCopy is the copy of an entry that has been replaced, merged or moved. It loses the entries that arrive at its former name,
// and the duplicates of those at successorName, where a file of the same name may be unrelated.
type retiredCopy struct {
	name, successorName string
	retiredAt, prunedAt time.Time
	isReported          bool
}

func (m *mirror) RetireCopy(remotePath string, version exnode.Version) error {
	return m.retireEntry(remotePath, remotePath, version)
}

// getDirectoryName returns the local name of the directory at remotePath.
func (m *mirror) getDirectoryName(remotePath string) string {
	if remotePath == m.remoteRoot && m.childPrefix == "" {
		return destination.RootName
	}
	return m.getLocalName(remotePath)
}

func (m *mirror) ListSubdirectories(remotePath string) (paths []string, hasCopy bool) {
	if m.tree == nil || !m.tree.HasEntry(m.getDirectoryName(remotePath)) {
		return nil, false
	}
	for _, name := range m.tree.ListSubdirectories(m.getDirectoryName(remotePath)) {
		if childPath := path.Join(remotePath, name); exnode.ValidatePath(childPath) == nil {
			paths = append(paths, childPath)
		}
	}
	return paths, true
}

// retireEntry moves a copy to a name that the catalog never gives. What arrives at successorPath replaces its entries.
func (m *mirror) retireEntry(remotePath, successorPath string, version exnode.Version) error {
	m.discardPrefetchesBelow(remotePath)
	name, successorName := m.getDirectoryName(remotePath), m.getDirectoryName(successorPath)
	if m.tree == nil || !m.tree.HasEntry(name) {
		return nil
	}
	for formerName, retired := range m.retired {
		if retired.successorName == name {
			m.pruneCopy(formerName, retired.name == name)
		}
	}
	formerName, err := m.tree.RetireEntry(name, version)
	if err != nil && !m.tree.HasEntry(formerName) {
		return err
	}
	if m.onRetired(name, formerName) {
		m.retired[formerName] = &retiredCopy{name: name, successorName: successorName, retiredAt: time.Now(), prunedAt: time.Now()}
	} else if err == nil {
		m.reportRetiredCopy(formerName)
	}
	return err
}

// pruneDueCopies doubles the interval each time while uploads may still add to a successor, because pruning reads the whole copy.
func (m *mirror) pruneDueCopies(hasActiveUploads bool) {
	for formerName, retired := range m.retired {
		if !hasActiveUploads || time.Since(retired.prunedAt) >= retired.prunedAt.Sub(retired.retiredAt) {
			m.pruneCopy(formerName, !hasActiveUploads)
		}
	}
}

func (m *mirror) pruneCopy(formerName string, isFinal bool) {
	retired := m.retired[formerName]
	m.reportError(m.tree.PruneReplaced(formerName, retired.name))
	if retired.successorName != retired.name {
		m.reportError(m.tree.PruneDuplicates(formerName, retired.successorName))
	}
	exists := m.tree.HasEntry(formerName)
	if exists && !retired.isReported {
		retired.isReported = true
		m.reportRetiredCopy(formerName)
	}
	if retired.prunedAt = time.Now(); isFinal || !exists {
		delete(m.retired, formerName)
	}
}

func (m *mirror) reportRetiredCopy(formerName string) {
	m.results.reportNotice(fmt.Sprintf("The local copy of a replaced or moved entry is now %q", formerName))
}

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
