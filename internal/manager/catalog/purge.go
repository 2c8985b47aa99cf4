package catalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// CountExcessTrashBytes returns an argument for PurgeTrash. It is zero unless writes are being refused for the
// managers' disks while the trash has a fifth of the catalog's entries, and otherwise a small part of the trash.
func (c *Catalog) CountExcessTrashBytes(view *View) (int64, error) {
	if c.diskGuard == nil || !c.diskGuard.isSpaceLow() {
		return 0, nil
	}
	trash, trashErr := view.GetTree(namespace.NewRootEntry(core.TrashDirectory))
	root, err := view.GetTree(namespace.NewRootEntry(core.RootDirectory))
	if trash.CountEntries() <= max(minLargeTrashEntries, root.CountEntries()/4) {
		return 0, cmp.Or(trashErr, err)
	}
	return 1 + trash.Bytes/64, err
}

// PurgeTrash purges the expired items, and then the oldest until their files have byteCount bytes
// before replication or the trash is empty. It returns that size. The collector frees the allocations.
func (c *Catalog) PurgeTrash(ctx context.Context, byteCount int64) (purgedBytes int64, err error) {
	for {
		command := &pb.PurgeTrashCommand{Bytes: byteCount - purgedBytes}
		result, err := c.Propose(ctx, &pb.Command{Operation: &pb.Command_PurgeTrash{PurgeTrash: command}})
		purgedBytes += result.GetPurgeTrash().GetBytes()
		if !result.GetPurgeTrash().GetMore() {
			return purgedBytes, err
		}
	}
}

// PurgeTrashItems purges those of the items that are still in the trash, unless shortage has ended. The collector frees the allocations.
func (c *Catalog) PurgeTrashItems(ctx context.Context, ids []core.TrashID, shortage *pb.PurgeTrashCommand_Shortage) error {
	for batch := range slices.Chunk(ids, core.BatchLimit) {
		command := &pb.PurgeTrashCommand{Shortage: shortage}
		shortage = nil // the first batch lowers the demand itself
		for _, id := range batch {
			command.Ids = append(command.Ids, uint64(id))
		}
		if _, err := c.Propose(ctx, &pb.Command{Operation: &pb.Command_PurgeTrash{PurgeTrash: command}}); err != nil {
			return err
		}
	}
	return nil
}

// minLargeTrashEntries is the size from which the trash may be what fills the managers' disks.
const minLargeTrashEntries = 100_000
