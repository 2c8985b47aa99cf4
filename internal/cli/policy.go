package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

func (a *app) newAugmentCommand() *cobra.Command {
	var lifetime units.Duration
	augment := func(c *client.Client, ctx context.Context, remotePath string, options client.PolicyOptions) (client.PolicyResult, error) {
		options.Lifetime = time.Duration(lifetime)
		return c.Augment(ctx, remotePath, options)
	}
	command := a.newPolicyCommand(augment, "Augmented", "keep a replica at this `site` (repeatable)", &cobra.Command{
		Use:   "augment REMOTE",
		Short: "Add replicas to a file or tree",
		Long: `Add replicas to a file or tree, by depot-to-depot copy, and wait for them.

With no flag, one replica is added. The managers do the work as a task, which continues
if the command is interrupted; see "depotfs tasks".`,
		Example: "  depotfs augment /runs/42 --replicas 5\n  depotfs augment /runs/42 --site site-04 --for 14d",
	})
	command.Flags().Var(&lifetime, "for", "pin the sites only for this `duration`; \"depotfs rule rm\" ends that sooner")
	command.PreRunE = func(*cobra.Command, []string) error { return rejectZeroFlags(command.Flags(), "for") }
	return command
}

func (a *app) newTrimCommand() *cobra.Command {
	return a.newPolicyCommand((*client.Client).Trim, "Trimmed", "keep no replica at this `site` (repeatable)", &cobra.Command{
		Use:   "trim REMOTE",
		Short: "Remove replicas from a file or tree, never below k",
		Long: `Remove replicas from a file or tree, after re-reading those that remain.

With no flag, the file returns to the k replicas that it was saved with. A replica
that is needed for k is moved to another site instead of being removed.`,
		Example: "  depotfs trim /runs/42\n  depotfs trim /runs/42 --site site-04",
	})
}

type policyFunc func(*client.Client, context.Context, string, client.PolicyOptions) (client.PolicyResult, error)

func (a *app) newPolicyCommand(changePolicy policyFunc, resultVerb, siteUsage string, command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	replicaCount := flags.Int("replicas", 0, "the target replica `count`")
	sites := flags.StringArray("site", nil, siteUsage)
	ifVersion := flags.Uint64("if-version", 0, "fail if the content or policy changed after this `version`")
	noWait := flags.Bool("no-wait", false, noWaitUsage)
	command.Args = cobra.ExactArgs(1)
	command.RunE = a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		bar := a.startProgressBar(command.Name())
		options := client.PolicyOptions{
			Replicas:   *replicaCount,
			Sites:      pbconv.ConvertStrings[exnode.Site](*sites),
			NoWait:     *noWait,
			OnProgress: bar.Update,
		}
		if flags.Changed("if-version") {
			options.IfVersion = (*exnode.Version)(ifVersion)
		}
		result, err := changePolicy(c, ctx, arguments[0], options)
		bar.Stop()
		if err != nil || *noWait {
			return a.printStartedTask(result.TaskID, err)
		}
		return a.printResult(result, "%s %s, %s", resultVerb, terminal.FormatCount(result.Files, "file"), terminal.FormatSize(result.Bytes))
	})
	return command
}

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
	flags.BoolVar(&options.IfUnset, "if-unset", false, `keep the retention of files that already expire, or that were given "never"`)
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
	if options.Retention != nil && *options.Retention == 0 { // also if all of the tree has expired
		defer a.warnOfExpiredFiles(ctx, c, cmp.Or(entry.Path, remotePath))
	}
	if err != nil {
		return err
	} else if entry.LinkTarget != "" {
		return a.printResult(policySetReport{pathReport: newPathReport(entry.Path)}, "%s: a symlink has no policy", entry.Path)
	}
	bar := a.startProgressBar("policy set")
	options.OnProgress = bar.Update
	task, err := c.SetPolicy(ctx, remotePath, options)
	bar.Stop()
	if err != nil || options.NoWait {
		return a.printStartedTask(task.ID, err)
	}
	verb, suffix := "changed", ""
	if options.DryRun {
		verb = "would change"
	}
	if retention := options.Retention; retention != nil && *retention > 0 && task.ChangedFiles > 0 {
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
