package cli

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// printDamagedFiles lists every file at or below root that has extents below k, the worst first.
func (a *app) printDamagedFiles(ctx context.Context, c *client.Client, root string, writesCSV bool) error {
	files, isPartial, err := c.ListDamagedTree(ctx, root)
	if err != nil {
		return err
	}
	if entry, _ := c.Stat(ctx, root); entry.Path != "/" && (entry.Unreadable || entry.Tree.HasUncountedEntries) {
		fmt.Fprintf(a.stderr, "depotfs: the list may omit files in the directories at or below %q that you may not list\n", root)
	}
	if writesCSV {
		err = terminal.WriteDamagedFilesCSV(a.stdout, files)
	} else {
		err = printItems(a, files, []any{"LOST", "BELOW K", "PATH"}, func(file client.DamagedFile) (any, []any) {
			return file, []any{file.LostExtents, file.UnderReplicatedExtents, file.Path}
		})
	}
	if err == nil && isPartial {
		return errors.New("the damage is still being counted, so this list is incomplete; run the command again shortly")
	}
	lostCount := sort.Search(len(files), func(index int) bool { return files[index].LostExtents == 0 })
	a.printProgress("%s lost, %d at risk", terminal.FormatCount(lostCount, "file"), len(files)-lostCount)
	return err
}
