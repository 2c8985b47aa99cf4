package client

import (
	"context"
	"math"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// DamagedFilePage is consecutive files of all those that have extents below k, ranked by lost and then by under-replicated extents.
type DamagedFilePage struct {
	// Files have a description in parentheses as their Path if they are in the trash or in a directory that the caller may not search.
	Files []DamagedFile
	// PrecedingFiles counts those that are ranked before Files.
	PrecedingFiles, TotalFiles int64
	// IsPartial means that the damage is still being counted, so that TotalFiles is a lower bound, and Files may have gaps.
	IsPartial bool
}

// HasNext reports whether more files are ranked after the page.
func (p DamagedFilePage) HasNext() bool { return p.PrecedingFiles+int64(len(p.Files)) < p.TotalFiles }

// ListDamagedFiles returns up to limit files, or the manager's maximum. after is the last file of the previous
// page, or zero for the first. A file that is partly repaired between two calls may be on both pages. One whose damage is
// counted between them, or grows, may be on neither: PrecedingFiles then exceeds the number of files on the earlier pages.
func (c *Client) ListDamagedFiles(ctx context.Context, after DamagedFile, limit int) (DamagedFilePage, error) {
	request := &pb.ListDamagedFilesRequest{Limit: uint32(min(max(limit, 0), math.MaxInt32))}
	if after != (DamagedFile{}) {
		request.After = &pb.DamagedFile{ContentId: uint64(after.Content), UnderReplicatedExtents: after.UnderReplicatedExtents, LostExtents: after.LostExtents}
	}
	response, err := c.maintenance.ListDamagedFiles(ctx, request)
	return DamagedFilePage{decodeDamagedFiles(response.GetFiles()), response.GetPrecedingFiles(), response.GetTotalFiles(), response.GetIsPartial()}, classifyError(err)
}

// SumDamage returns, for each of up to 2,000 distinct canonical paths, the damage to all files at or below it that the caller may see.
// isPartial means that the damage is still being counted, so that the sums are lower bounds.
func (c *Client) SumDamage(ctx context.Context, remotePaths []string) (sums []DamagedFile, isPartial bool, err error) {
	request := &pb.ListDamagedFilesRequest{}
	for _, remotePath := range remotePaths {
		request.SummedPaths = append(request.SummedPaths, []byte(remotePath))
	}
	response, err := c.maintenance.ListDamagedFiles(ctx, request)
	return decodeDamagedFiles(response.GetFiles()), response.GetIsPartial(), classifyError(err)
}

func decodeDamagedFiles(messages []*pb.DamagedFile) (files []DamagedFile) {
	for _, file := range messages {
		files = append(files, DamagedFile{string(file.GetPath()), file.GetUnderReplicatedExtents(), file.GetLostExtents(), exnode.ContentID(file.GetContentId())})
	}
	return files
}

// ListDamagedTree returns every damaged file at or below remotePath, the worst first. Those whose paths the caller may not
// see count as being below "/" only. isPartial means that the damage is still being counted, so that files may be missing.
func (c *Client) ListDamagedTree(ctx context.Context, remotePath string) (files []DamagedFile, isPartial bool, err error) {
	root, err := c.ResolvePath(ctx, remotePath)
	if err == nil {
		_, err = c.Stat(ctx, root) // a mistyped path must not look undamaged
	}
	if err != nil {
		return nil, false, err
	}
	isListed := map[exnode.ContentID]bool{}
	for last := (DamagedFile{}); ; {
		page, err := c.ListDamagedFiles(ctx, last, math.MaxInt)
		if err != nil {
			return nil, false, err
		}
		isPartial = isPartial || page.IsPartial || page.PrecedingFiles > int64(len(isListed))
		for _, last = range page.Files {
			if !isListed[last.Content] && (root == "/" || last.Path == root || strings.HasPrefix(last.Path, root+"/")) {
				files = append(files, last)
			}
			isListed[last.Content] = true
		}
		if !page.HasNext() {
			return files, isPartial, nil
		}
	}
}
