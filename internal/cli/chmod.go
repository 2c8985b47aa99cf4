package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newChmodCommand() *cobra.Command {
	return a.newAccessCommand(&cobra.Command{
		Use:   "chmod [-R] MODE REMOTE...",
		Short: "Change who may read and write a file or tree",
		Long: `Change who may read and write a file or tree.

MODE is octal or symbolic, as for chmod(1). Only an entry's owner or an admin may
change it. A new entry always inherits the group of its directory.`,
		Example: "  depotfs chmod -R a+rX /runs/42\n  depotfs chmod 770 /projects/flash",
	}, func(mode string) client.AccessChange { return client.AccessChange{Mode: mode} })
}

func (a *app) newChownCommand() *cobra.Command {
	return a.newAccessCommand(&cobra.Command{
		Use:   "chown [-R] [OWNER][:GROUP] REMOTE...",
		Short: "Change the owner or group of a file or tree",
		Long: `Change the owner or group of a file or tree.

Only an admin may change an owner. An owner may choose any group of which they are
a member. A ":" alone removes the group.`,
		Example: "  depotfs chown -R :flash /runs/42\n  depotfs chown -R mira:flash /runs/42",
	}, func(text string) client.AccessChange {
		owner, group, _ := strings.Cut(text, ":")
		if group == "" && owner != "" {
			return client.AccessChange{Owner: owner}
		}
		return client.AccessChange{Owner: owner, Group: &group}
	})
}

// newAccessCommand completes a command that applies the change in its first argument to each of the others.
func (a *app) newAccessCommand(command *cobra.Command, parseChange func(string) client.AccessChange) *cobra.Command {
	isRecursive := command.Flags().BoolP("recursive", "R", false, "change everything below a directory too")
	command.Args = cobra.MinimumNArgs(2)
	command.RunE = a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		if arguments[0] == "" {
			return newUsageError("the first argument must not be empty")
		}
		change := parseChange(arguments[0])
		change.Recursive = *isRecursive
		entryCount, err := changeEachPath(arguments[1:], func(remotePath string) (int64, error) { return c.ChangeAccess(ctx, remotePath, change) })
		if err != nil {
			return err
		}
		return a.printResult(entryCountReport{entryCount}, "Changed %s", terminal.FormatCount(entryCount, "entry"))
	})
	return command
}

// changeEachPath adds up the entries that change covers. A path that fails does not stop the others, unless they would fail too.
func changeEachPath(remotePaths []string, change func(remotePath string) (int64, error)) (totalCount int64, failures error) {
	for _, remotePath := range remotePaths {
		entryCount, err := change(remotePath)
		totalCount, failures = totalCount+entryCount, errors.Join(failures, err)
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.Canceled) {
			break
		}
	}
	return totalCount, failures
}
