package cli

import (
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

type trashReport struct {
	ID client.TrashID `json:"id"`
	pathReport
	Type             exnode.FileType `json:"type"`
	Size             int64           `json:"size"` // of everything in a tree
	Owner            string          `json:"owner"`
	RemovedBy        string          `json:"removed_by"`
	RemovedAt        time.Time       `json:"removed_at"`
	Overwritten      bool            `json:"overwritten"`
	RemainingSeconds float64         `json:"remaining_seconds"`
}

func (a *app) newTrashCommand() *cobra.Command {
	return newParentCommand("trash", "List, restore or purge removed and overwritten files",
		&cobra.Command{
			Use:     "ls [REMOTE]",
			Aliases: []string{"list"},
			Short:   "List what was removed or overwritten at or below a path, by whom and when",
			Args:    cobra.MaximumNArgs(1),
			RunE:    a.withClient(a.listTrash),
		},
		a.newRestoreCommand(),
		&cobra.Command{
			Use:   "empty [REMOTE]",
			Short: "Permanently remove your items that were at or below a path; for an admin, everyone's",
			Args:  cobra.MaximumNArgs(1),
			RunE:  a.withClient(a.emptyTrash),
		},
		&cobra.Command{
			Use:   "release REMOTE",
			Short: "Let others take the paths of your former private or group directories, at or below a path",
			Long: `Let other users take the paths of your former directories at or below REMOTE.

The path of a private or group directory stays reserved after "mv" and "rm", because
a job may still save there. An admin releases everyone's. No file is deleted.`,
			Args: cobra.ExactArgs(1),
			RunE: a.withClient(a.releasePaths),
		})
}

// resolveTrashRoot follows a final symlink only if "/" follows it.
func resolveTrashRoot(ctx context.Context, c *client.Client, argument string) (string, error) {
	if strings.HasSuffix(argument, "/") {
		return c.ResolvePath(ctx, argument)
	}
	return c.ResolveParent(ctx, argument)
}

func (a *app) listTrash(ctx context.Context, c *client.Client, arguments []string) error {
	root, err := resolveTrashRoot(ctx, c, getPathOrRoot(arguments))
	if err != nil {
		return err
	}
	var reports []trashReport
	for item, err := range c.ListTrash(ctx, root) {
		if err != nil {
			return err
		}
		reports = append(reports, trashReport{
			ID: item.ID, pathReport: newPathReport(item.Path), Type: item.Type, Size: item.Size + item.Tree.Bytes, Owner: item.Owner,
			RemovedBy: item.RemovedBy, RemovedAt: time.Now().Add(-item.Age).UTC().Round(time.Second), Overwritten: item.WasOverwritten,
			RemainingSeconds: item.Remaining.Round(time.Second).Seconds(),
		})
	}
	return printItems(a, reports, []any{"ID", "WHEN", "ACTION", "BY", "SIZE", "KEPT FOR", "PATH"}, func(report trashReport) (any, []any) {
		action, shownPath := "removed", report.Path
		if report.Overwritten {
			action = "overwritten"
		} else if report.RemovedBy == "" {
			action = "expired"
		}
		if report.Type == exnode.TypeDirectory {
			shownPath += "/"
		}
		remaining := terminal.FormatDuration(time.Duration(report.RemainingSeconds) * time.Second)
		return report, []any{report.ID, report.RemovedAt.Local().Format(time.DateTime), action, report.RemovedBy, terminal.FormatSize(report.Size), remaining, shownPath}
	})
}

func (a *app) newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore REMOTE [TO]",
		Short: "Bring back the latest thing that was removed from, or overwritten at, a path",
		Long: `Bring back the latest file or tree that was removed from, or overwritten at, REMOTE.

REMOTE may be inside a removed tree, or a directory whose files were removed one by
one. Nothing is overwritten, so the earlier content of a file that still exists
needs TO. It goes into TO if that ends in "/".`,
		Example: "  depotfs trash restore /runs/42\n  depotfs trash restore /runs/42/flash.par /runs/42/flash.par.old",
		Args:    cobra.RangeArgs(1, 2),
	}
	id := command.Flags().Uint64("id", 0, `restore from this item of "trash ls" instead of the latest`)
	command.RunE = a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		source, err := c.ResolveParent(ctx, arguments[0])
		if err != nil {
			return err
		}
		destination := source
		if len(arguments) == 2 {
			if destination = arguments[1]; strings.HasSuffix(destination, "/") {
				destination += path.Base(source)
			}
			if destination, err = c.ResolveDestination(ctx, destination, false); err != nil {
				return err
			}
		}
		size, err := c.Restore(ctx, source, client.RestoreOptions{Destination: destination, ID: client.TrashID(*id)})
		if err != nil {
			return err
		}
		a.reportRestrictedEntries(size.RestrictedEntries)
		if size.KeptItems > 0 {
			fmt.Fprintf(a.stderr, "depotfs: the trash has %s from other removals in %s; see \"depotfs trash ls\"\n", terminal.FormatCount(size.KeptItems, "more item"), terminal.EscapeText(source))
		}
		return a.printResult(size, "Restored %s (%s) to %s", terminal.FormatCount(size.Entries, "entry"), terminal.FormatSize(size.Bytes), destination)
	})
	return command
}

func (a *app) emptyTrash(ctx context.Context, c *client.Client, arguments []string) error {
	root, err := resolveTrashRoot(ctx, c, getPathOrRoot(arguments))
	if err != nil {
		return err
	}
	size, err := c.EmptyTrash(ctx, root)
	if err != nil {
		return err
	}
	if size.KeptItems > 0 {
		return fmt.Errorf("removed %s permanently, but kept %s that you may not remove, because of other users' entries or a directory that has been closed",
			terminal.FormatCount(size.Entries, "entry"), terminal.FormatCount(size.KeptItems, "tree"))
	}
	return a.printResult(size, "Removed %s (%s) permanently", terminal.FormatCount(size.Entries, "entry"), terminal.FormatSize(size.Bytes))
}

func (a *app) releasePaths(ctx context.Context, c *client.Client, arguments []string) error {
	root, err := resolveTrashRoot(ctx, c, arguments[0])
	if err != nil {
		return err
	}
	releasedCount, err := c.ReleasePaths(ctx, root)
	if err != nil {
		return err
	}
	return a.printResult(entryCountReport{releasedCount}, "Released %s", terminal.FormatCount(releasedCount, "path"))
}
