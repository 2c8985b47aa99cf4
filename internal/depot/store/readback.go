package store

import (
	"fmt"
	"syscall"
)

// newReadBackError reports bytes that were written but cannot be read as a fault of the disk, and not of their sender.
func newReadBackError(cause error) error {
	if cause == nil || isResourceShortage(cause) {
		return cause
	}
	return fmt.Errorf("%w: the written bytes cannot be read back: %s", syscall.EIO, cause.Error())
}

// readBackItems fails the synced items that cannot be read, if the store has recently found damage.
// A disk that accepts writes but fails reads would otherwise receive the replacements of its own replicas.
func (b *Batch) readBackItems() {
	b.store.mutex.Lock()
	damage := b.store.damage.getRecent()
	b.store.mutex.Unlock()
	if damage.Count == 0 {
		return
	}
	reader := b.store.NewReader()
	defer reader.Close()
	for _, item := range b.items {
		if item.err != nil {
			continue
		}
		content, err := reader.openEntry(&item.entry)
		if err == nil {
			err = content.verifyBytes(b.Requester, func(int) error { return nil })
		}
		item.err = newReadBackError(err)
	}
}
