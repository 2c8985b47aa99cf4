package client

import (
	"context"
	"math"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// DamagedFilePage is consecutive files of all those that have extents below k, ranked by lost and then by under-replicated extents.
type DamagedFilePage struct {
	// Files have a description in parentheses as their Path if they are in the trash or in a directory that the caller may not search.
	Files      []DamagedFile
	TotalFiles int64
	// IsPartial means that the damage is still being counted, so that TotalFiles is a lower bound.
	IsPartial bool
}

// ListDamagedFiles returns up to limit files, or the manager's maximum, after skipping offset. Repair changes the ranking between calls.
func (c *Client) ListDamagedFiles(ctx context.Context, offset, limit int) (DamagedFilePage, error) {
	response, err := c.maintenance.ListDamagedFiles(ctx, &pb.ListDamagedFilesRequest{Offset: uint64(max(offset, 0)), Limit: uint32(min(max(limit, 0), math.MaxInt32))})
	page := DamagedFilePage{TotalFiles: response.GetTotalFiles(), IsPartial: response.GetIsPartial()}
	for _, file := range response.GetFiles() {
		page.Files = append(page.Files, DamagedFile{string(file.GetPath()), file.GetUnderReplicatedExtents(), file.GetLostExtents()})
	}
	return page, classifyError(err)
}
