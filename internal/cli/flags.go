package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
)

// isZeroValue reports whether text is the printed form of a zero count, size or duration.
func isZeroValue(text string) bool {
	return text == "0" || text == units.Size(0).String() || text == units.Duration(0).String()
}

// rejectZeroFlags fails if one of the named flags was set to zero, which would silently select its default.
func rejectZeroFlags(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if flag := flags.Lookup(name); flag.Changed && isZeroValue(flag.Value.String()) {
			return newUsageError("--%s must be positive", name)
		}
	}
	return nil
}

// hideZeroDefaults omits zero sizes and durations from the help of command and its
// subcommands, as pflag does for its own types.
func hideZeroDefaults(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if isZeroValue(flag.DefValue) {
			flag.DefValue = "0"
		}
	})
	for _, subcommand := range command.Commands() {
		hideZeroDefaults(subcommand)
	}
}

// requireFlags marks flags that command has defined as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("command %s: %v", command.Name(), err))
		}
	}
}

// newDefaultTimeoutHook returns a PreRun hook that gives one command its own default for --timeout.
func (a *app) newDefaultTimeoutHook(timeout time.Duration) func(*cobra.Command, []string) {
	return func(command *cobra.Command, _ []string) {
		if !command.Flags().Changed("timeout") {
			a.timeout = units.Duration(timeout)
		}
	}
}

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
