package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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
