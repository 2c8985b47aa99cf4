package download

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// retiredCopy is the copy of a directory that has been replaced or merged. It loses the entries that its successor gets.
type retiredCopy struct {
	successorName       string
	retiredAt, prunedAt time.Time
}

// RetireCopy moves a copy to a name that the catalog never gives.
func (m *mirror) RetireCopy(remotePath, successorPath string, version exnode.Version) {
	m.closePendingWithin(remotePath)
	name, successorName := m.getLocalName(remotePath), m.getLocalName(successorPath)
	if remotePath == m.remoteRoot {
		name, successorName = destination.RootName, destination.RootName
	}
	if m.tree == nil || !m.tree.HasEntry(name) {
		return
	}
	for formerName, retired := range m.retired {
		if retired.successorName == name {
			m.pruneCopy(formerName, true)
		}
	}
	formerName, err := m.tree.RetireEntry(name, version)
	if m.reportError(err); m.onRetired(name, formerName) {
		m.retired[formerName] = &retiredCopy{successorName: successorName, retiredAt: time.Now(), prunedAt: time.Now()}
	}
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
	m.reportError(m.tree.PruneSuperseded(formerName, retired.successorName))
	if retired.prunedAt = time.Now(); isFinal || !m.tree.HasEntry(formerName) {
		delete(m.retired, formerName)
	}
}
