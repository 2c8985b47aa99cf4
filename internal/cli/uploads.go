package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

type uploadReport struct {
	ID exnode.UploadID `json:"id"`
	pathReport
	Owner          string             `json:"owner"`
	State          exnode.UploadState `json:"state"`
	Site           exnode.Site        `json:"site"`
	RemainingBytes int64              `json:"remaining_bytes"`
	AgeSeconds     float64            `json:"age_seconds"`
	IdleSeconds    float64            `json:"idle_seconds"`
	Attempt        string             `json:"attempt,omitempty"`
	Part           string             `json:"part,omitempty"`  // as I/N
	Shard          string             `json:"shard,omitempty"` // the same
	HasSavedShare  bool               `json:"has_saved_share,omitempty"`
}

func (a *app) newUploadsCommand() *cobra.Command {
	return newParentCommand("uploads", "List or end the uploads that are running or were interrupted",
		&cobra.Command{
			Use:     "ls [REMOTE]",
			Aliases: []string{"list"},
			Short:   "Show who is saving what, and what was left unfinished",
			Args:    cobra.MaximumNArgs(1),
			RunE:    a.printUploads((*client.Client).ListUploads),
		},
		a.newAbortCommand())
}

func (a *app) newAbortCommand() *cobra.Command {
	var includesOtherUsers bool
	command := &cobra.Command{
		Use:   "abort REMOTE",
		Short: "End your uploads at or below a path, and accept the tree as it is",
		Long: `End your uploads at or below REMOTE, and list them as they were.

The files that they saved stay, and the tree then reads as a finished one. An
output that was never completed stays as .NAME.~incomplete~. To complete the
tree instead, run the same "put" again.`,
		Args: cobra.ExactArgs(1),
		RunE: a.printUploads(func(c *client.Client, ctx context.Context, root string) ([]client.Upload, error) {
			abort := c.AbortRun
			if includesOtherUsers {
				abort = c.AbortRunsOfAllUsers
			}
			result, err := abort(ctx, root)
			a.printIncompleteOutputs(result)
			return result.Uploads, err
		}),
	}
	command.Flags().BoolVar(&includesOtherUsers, "all-users", false, "also accept what other users' interrupted uploads have left in your directories, which closes their runs")
	return command
}

func (a *app) printIncompleteOutputs(result client.AbortResult) {
	for _, path := range result.IncompletePaths {
		fmt.Fprintln(a.stderr, "depotfs: kept an incomplete output as", terminal.EscapeText(path))
	}
	if omittedCount := result.IncompleteCount - int64(len(result.IncompletePaths)); omittedCount > 0 {
		fmt.Fprintf(a.stderr, "depotfs: kept %d more incomplete outputs\n", omittedCount)
	}
}

func (a *app) printUploads(getUploads func(*client.Client, context.Context, string) ([]client.Upload, error)) runFunc {
	return a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		root, err := c.ResolvePath(ctx, getPathOrRoot(arguments))
		if err != nil {
			return err
		}
		uploads, err := getUploads(c, ctx, root)
		if err != nil {
			return err
		}
		return printItems(a, uploads, []any{"ID", "OWNER", "SITE", "STATE", "AGE", "IDLE", "LEFT", "PATH"}, func(upload client.Upload) (any, []any) {
			report := uploadReport{
				ID: upload.ID, pathReport: newPathReport(upload.Root), Owner: upload.Owner, State: upload.State, Site: upload.Site,
				RemainingBytes: upload.RemainingBytes, AgeSeconds: upload.Age.Seconds(), IdleSeconds: upload.Idle.Seconds(),
			}
			partNote := ""
			if report.Attempt = upload.Attempt; upload.PartCount > 0 {
				report.Part = fmt.Sprintf("%d/%d", upload.Part, upload.PartCount)
				partNote = fmt.Sprintf(" (part %s of attempt %s)", report.Part, report.Attempt)
			} else if report.HasSavedShare = upload.HasSavedShare; upload.HasSavedShare {
				report.Shard, partNote = upload.Shard.String(), fmt.Sprintf(" (shard %v, waiting for the others)", upload.Shard)
			} else if upload.Shard.IsDivided() {
				report.Shard, partNote = upload.Shard.String(), fmt.Sprintf(" (shard %v)", upload.Shard)
			}
			return report, []any{
				report.ID, report.Owner, report.Site, report.State, terminal.FormatDuration(upload.Age),
				terminal.FormatDuration(upload.Idle), terminal.FormatSize(report.RemainingBytes), report.Path + partNote,
			}
		})
	})
}
