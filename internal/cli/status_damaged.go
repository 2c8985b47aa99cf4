package cli

import (
	"context"
	"errors"
	"math"

	"github.com/suvela/depotfs/client"
)

// printDamagedFiles lists every file that has extents below k, the worst first.
func (a *app) printDamagedFiles(ctx context.Context, c *client.Client) error {
	var reports []damagedFileReport
	for {
		page, err := c.ListDamagedFiles(ctx, len(reports), math.MaxInt)
		if err != nil {
			return err
		}
		for _, file := range page.Files {
			reports = append(reports, damagedFileReport(file))
		}
		if int64(len(reports)) < page.TotalFiles {
			continue
		}
		err = printRows(a, reports, []any{"LOST", "BELOW K", "PATH"}, func(file damagedFileReport) []any {
			return []any{file.LostExtents, file.UnderReplicatedExtents, file.Path}
		})
		if err == nil && page.IsPartial {
			return errors.New("the damage is still being counted, so this list is incomplete; run the command again shortly")
		}
		return err
	}
}
