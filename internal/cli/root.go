// Package cli implements the depotfs command line: one file for each command or group of related commands, with its flags and output.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/base/version"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// app holds the streams and global flags of one invocation.
type app struct {
	stdin          io.Reader
	stdout, stderr io.Writer

	configPath string
	json       bool
	quiet      bool
	timeout    units.Duration
	transfer   transferFlags

	bar atomic.Pointer[terminal.ProgressBar] // the last one started
}

func newApp(stdin io.Reader, stdout, stderr io.Writer) *app {
	return &app{stdin: stdin, stdout: stdout, stderr: stderr, timeout: units.Duration(client.DefaultTimeout)}
}

// Run executes one command line and returns its exit code. If an ending signal
// arrives, Run cancels the command's context, and then ends the process by that signal.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, signals := watchSignals()
	a := newApp(stdin, stdout, stderr)
	root := a.newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// Cobra does not classify its errors: all that precede the end of this hook are about usage.
	isUsageValid := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		signals.adaptTo(command)
		if !isService(command) && !controlsLocalCluster(command) { // those keep a log, or expect to wait
			command.SetContext(managerclient.WithWaitHandler(command.Context(), a.printManagerWait))
		}
		err := a.validateFlags(command)
		isUsageValid = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		err, isUsageValid = flushOutput(a.stdout), true
	}
	defer signals.stop(err == nil && isService(command))
	if err == nil {
		return exitSuccess
	}
	if !isUsageValid {
		err = usageError{err}
	} else if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	return a.reportError(command, err)
}

func (a *app) validateFlags(command *cobra.Command) error {
	if a.timeout == 0 {
		return newUsageError("--timeout must be positive")
	}
	if count, _ := command.Flags().GetInt("replicas"); count < 1 && command.Flags().Changed("replicas") {
		return newUsageError("--replicas is %d, expected at least 1", count)
	}
	if err := command.ValidateRequiredFlags(); err != nil {
		return err
	}
	return command.ValidateFlagGroups()
}

func (a *app) newRootCommand() *cobra.Command {
	root := newParentCommand("depotfs", "Keep large files safe on borrowed, short-lived storage")
	root.Long = root.Short + ".\n\n" + exitCodeHelp
	root.Example = `  depotfs cluster up                  # start a cluster on this machine
  depotfs put ./run-42 /runs/42       # save a tree at three sites
  depotfs get /runs/42 ./copy         # download it, verified`
	root.SilenceErrors, root.SilenceUsage = true, true
	root.Version = getBuildInfo().Version

	flags := root.PersistentFlags()
	flags.StringVar(&a.configPath, "config", "", "client configuration `file` (default $"+configVariable+", else that of \"login\", else the local cluster's)")
	flags.BoolVar(&a.json, "json", false, "print JSON on stdout, one object per line")
	flags.BoolVarP(&a.quiet, "quiet", "q", false, "do not print progress")
	flags.Var(&a.timeout, "timeout", "fail after this long without progress")

	addCommandGroup(root, "Transfers",
		a.newPutCommand(),
		a.newGetCommand(),
		a.newSubscribeCommand(),
		a.newCatCommand(),
		a.newExportCommand(),
		a.newImportCommand(),
		a.newMountCommand(),
		a.newGatewayCommand(),
		a.newAgentCommand(),
	)
	addCommandGroup(root, "Files",
		a.newListCommand(),
		a.newStatCommand(),
		a.newFindCommand(),
		a.newUsageCommand(),
		a.newChecksumCommand(),
		a.newMoveCommand(),
		a.newRemoveCommand(),
		a.newTrashCommand(),
		a.newChmodCommand(),
		a.newChownCommand(),
		a.newUploadsCommand(),
	)
	addCommandGroup(root, "Replicas and health",
		a.newStatusCommand(),
		a.newDoctorCommand(),
		a.newDepotsCommand(),
		a.newDashboardCommand(),
		a.newVerifyCommand(),
		a.newRefreshCommand(),
		a.newAugmentCommand(),
		a.newTrimCommand(),
		a.newRuleCommand(),
		newParentCommand("policy", "Change how long, and at how many sites, files are kept", a.newPolicySetCommand()),
		a.newDrainCommand(),
		a.newTasksCommand(),
	)

	addCommandGroup(root, "Local cluster", a.newDemoCommand(), a.newClusterCommand())
	addCommandGroup(root, "Deployment",
		a.newInitCommand(),
		a.newManagerCommand(),
		a.newCatalogCommand(),
		a.newDepotCommand(),
		a.newTokenCommand(),
		a.newNodeCommand(),
		a.newUserCommand(),
		a.newGroupCommand(),
		a.newLoginCommand(),
		a.newWhoamiCommand(),
	)
	root.AddCommand(a.newVersionCommand())
	hideZeroDefaults(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that prints its help, and rejects an unknown subcommand.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		SuggestionsMinimumDistance: 2,
		Args: func(command *cobra.Command, arguments []string) error {
			err := cobra.NoArgs(command, arguments)
			if err == nil {
				return nil
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return fmt.Errorf("%w; did you mean %q?", err, suggestions[0])
			}
			return err
		},
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

type buildInfo struct {
	Version  string `json:"version"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func getBuildInfo() buildInfo {
	return buildInfo{Version: version.Get(), Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
}

func (a *app) newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			info := getBuildInfo()
			return a.printResult(info, "depotfs %s (%s, %s)", info.Version, info.Go, info.Platform)
		},
	}
}
