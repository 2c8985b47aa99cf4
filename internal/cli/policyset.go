package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

type policySetReport struct {
	pathReport
	client.PolicyResult
	ChangedFiles int64 `json:"changed_files"`
	ChangedBytes int64 `json:"changed_bytes"`
}

func (a *app) newPolicySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set REMOTE...",
		Short: "Change the retention or the replica count k of saved files",
		Long: `Change the retention or the replica count k of saved files, without sending them again.

A retention counts from now, and ends in the trash. A published output expires as a whole.
A lower k removes replicas after re-reading those that remain. You must be allowed to
write every file of a REMOTE; otherwise none changes.`,
		Example: "  depotfs policy set /runs/42 --retention 30d --replicas 2\n  depotfs policy set /runs/42 --retention never",
		Args:    cobra.MinimumNArgs(1),
	}
	var options client.SetPolicyOptions
	flags := command.Flags()
	flags.Func("retention", "move the files to the trash after this `duration`, or \"never\"", func(text string) error {
		if options.Retention = new(time.Duration); text == "never" {
			return nil
		} else if err := (*units.Duration)(options.Retention).Set(text); err != nil || *options.Retention > 0 {
			return err
		}
		return newUsageError(`expected a positive duration, or "never"`)
	})
	flags.IntVar(&options.Replicas, "replicas", 0, "the new k: the `count` of sites that must have each extent")
	flags.BoolVarP(&options.DryRun, "dry-run", "n", false, "check and count the change, and make none")
	flags.BoolVar(&options.NoWait, "no-wait", false, noWaitUsage)
	command.MarkFlagsOneRequired("retention", "replicas")
	command.MarkFlagsMutuallyExclusive("dry-run", "no-wait")
	command.RunE = a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		_, err := changeEachPath(arguments, func(remotePath string) (int64, error) { return 0, a.setPolicy(ctx, c, remotePath, options) })
		return err
	})
	return command
}

func (a *app) setPolicy(ctx context.Context, c *client.Client, remotePath string, options client.SetPolicyOptions) error {
	// As with rm, a symlink that find has listed must not stand for its target.
	entry, err := statArgument(ctx, c, remotePath)
	if err != nil {
		return err
	} else if entry.LinkTarget != "" {
		return a.printResult(policySetReport{pathReport: newPathReport(entry.Path)}, "%s: a symlink has no policy", entry.Path)
	}
	bar := a.startProgressBar("policy set")
	options.OnProgress = bar.Update
	task, err := c.SetPolicy(ctx, remotePath, options)
	bar.Stop()
	if err == nil && options.Retention != nil && *options.Retention == 0 {
		defer a.warnOfExpiredFiles(ctx, c, entry.Path)
	}
	if err != nil || options.NoWait {
		return a.printStartedTask(task.ID, err)
	}
	verb, suffix := "changed", ""
	if options.DryRun {
		verb = "would change"
	}
	if retention := options.Retention; retention != nil && *retention > 0 && task.Files > 0 {
		suffix = fmt.Sprint("; expiry at ", time.Now().Add(*retention).Format(time.DateTime))
	}
	report := policySetReport{
		newPathReport(entry.Path), client.PolicyResult{TaskID: task.ID, Files: task.Files, Bytes: task.Bytes, Version: task.Version},
		task.ChangedFiles, task.ChangedBytes,
	}
	return a.printResult(report, "%s: %s %s of %s (%s)%s",
		entry.Path, verb, humanize.Comma(task.ChangedFiles), terminal.FormatCount(task.Files, "file"), terminal.FormatSize(task.ChangedBytes), suffix)
}

// warnOfExpiredFiles says if the trash has an expired item at or below root, because the removal of a retention does not restore it.
func (a *app) warnOfExpiredFiles(ctx context.Context, c *client.Client, root string) {
	for item, err := range c.ListTrash(ctx, root) {
		if err != nil {
			fmt.Fprintf(a.stderr, "depotfs: cannot check the trash for expired files of %q: %s\n", root, terminal.EscapeText(err.Error()))
			return
		} else if item.RemovedBy == "" && !item.WasOverwritten {
			fmt.Fprintf(a.stderr, "depotfs: files that have already expired, such as %q, stay in the trash; "+
				"\"depotfs trash ls\" lists them, and \"depotfs trash restore\" restores them\n", item.Path)
			return
		}
	}
}
