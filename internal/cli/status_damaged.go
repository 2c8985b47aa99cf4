package cli

import (
	"context"
	"errors"
	"math"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// printDamagedFiles lists every file that has extents below k, the worst first.
func (a *app) printDamagedFiles(ctx context.Context, c *client.Client) error {
	var reports []damagedFileReport
	var last client.DamagedFile
	var hasGaps bool
	isReported := map[exnode.ContentID]bool{}
	for {
		page, err := c.ListDamagedFiles(ctx, last, math.MaxInt)
		if err != nil {
			return err
		}
		hasGaps = hasGaps || page.IsPartial || page.PrecedingFiles > int64(len(reports))
		for _, last = range page.Files {
			if !isReported[last.Content] {
				reports, isReported[last.Content] = append(reports, newDamagedFileReport(last)), true
			}
		}
		if page.HasNext() {
			continue
		}
		err = printItems(a, reports, []any{"LOST", "BELOW K", "PATH"}, func(file damagedFileReport) (any, []any) {
			return file, []any{file.LostExtents, file.UnderReplicatedExtents, file.Path}
		})
		if err == nil && hasGaps {
			return errors.New("the damage is still being counted, so this list is incomplete; run the command again shortly")
		}
		return err
	}
}
