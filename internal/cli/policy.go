package cli

import (
	"context"
	"time"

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
