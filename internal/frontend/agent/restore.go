package agent

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"strconv"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// removalReply has the arguments of the request that undoes a removal.
type removalReply struct {
	Path    []byte         `json:"path"`
	TrashID client.TrashID `json:"trash_id"`
}

// findTrashID returns the item of an entry that has just been removed, or zero. Only its restore reports a failure.
func (c *call) findTrashID(removed client.Entry) (id client.TrashID) {
	for item, err := range c.Client.ListTrash(c.ctx, removed.Path) {
		if err != nil {
			return 0
		}
		if item.Path == removed.Path && item.Content == removed.Content && !item.WasOverwritten {
			id = max(id, item.ID)
		}
	}
	return id
}

// restoreEntry brings back the item "id" of the trash. It sends false instead if files have been saved at or below its path since then.
func (c *call) restoreEntry() error {
	id, _ := strconv.ParseUint(c.query.Get("id"), 10, 64)
	if id == 0 {
		return fmt.Errorf("%w: %q was not found in the trash", client.ErrNotFound, c.path)
	}
	options := client.RestoreOptions{ID: client.TrashID(id)}
	_, err := c.Client.Restore(c.ctx, c.path, options)
	if err == nil {
		return c.sendJSON(true)
	} else if !errors.Is(err, client.ErrPrecondition) {
		return err
	}
	current, statErr := c.Client.Stat(c.ctx, c.path)
	if statErr != nil {
		return err
	} else if current.Type != exnode.TypeDirectory || current.Tree.Files > 0 || current.Tree.HasUncountedEntries || current.Unreadable {
		return c.sendJSON(false)
	}
	// Only a move merges two directories.
	options.Destination = path.Join(path.Dir(c.path), ".depotfs-restore-"+rand.Text())
	if _, err := c.Client.Restore(c.ctx, c.path, options); err != nil {
		return err
	}
	if _, err := c.Client.Move(c.ctx, options.Destination, c.path); err != nil {
		return fmt.Errorf("it is at %q: %w", options.Destination, err)
	}
	return c.sendJSON(true)
}
