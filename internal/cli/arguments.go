package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
)

// lastArgument is the index that withRemoteArgument takes for the last argument, which is then a destination.
const lastArgument = -1

// withRemoteArgument is withClient for a command whose argument at index, if present, is a remote path. It resolves
// that path up to its last "..", which the client would apply to the name of a symlink instead of its target.
func (a *app) withRemoteArgument(index int, run func(ctx context.Context, c *client.Client, arguments []string) error) runFunc {
	return a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		if len(arguments) == 0 {
			return run(ctx, c, arguments)
		}
		arguments = slices.Clone(arguments)
		argument := &arguments[(index+len(arguments))%len(arguments)]
		if offset := strings.LastIndex(*argument+"/", "/../"); offset >= 0 {
			offset += len("/..")
			resolve := c.ResolvePath
			if index == lastArgument {
				resolve = func(ctx context.Context, prefix string) (string, error) {
					return c.ResolveDestination(ctx, prefix, true)
				}
			}
			parent, err := resolve(ctx, (*argument)[:offset])
			if err != nil {
				return err
			}
			*argument = strings.TrimSuffix(parent, "/") + cmp.Or((*argument)[offset:], "/.")
		}
		return run(ctx, c, arguments)
	})
}

// acceptHumanReadableFlag keeps the -h of "ls -lh" and "du -h" from printing the help instead of the result.
func acceptHumanReadableFlag(command *cobra.Command) {
	command.Flags().BoolP("human-readable", "h", false, "accepted for compatibility; sizes always have units")
	command.Flags().Bool("help", false, "help for "+command.Name())
}
