package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/transfer/download"
)

func (a *app) newGetCommand() *cobra.Command {
	var options client.GetOptions
	var exNodePath, tarPath string
	var isDryRun bool
	command := &cobra.Command{
		Use:   "get {REMOTE LOCAL | --exnode FILE LOCAL | REMOTE --tar -}",
		Short: "Download a file or tree, verified",
		Long: `Download a file or tree, verified.

A directory goes into a LOCAL that ends in "/" under its own name. Its contents go
into LOCAL if that has no final "/", or if REMOTE ends in "/" or "/." too. A file
goes to LOCAL, or into it if that is a directory or ends in "/".

A file gets its final name only when it is complete and on disk. Running the
command again skips identical files and resumes incomplete ones.

A pattern with a "/" matches the path below REMOTE, or the whole remote path, and
any other a name at any depth. "**" spans directories, a final "/" matches only
directories, and a match on a directory covers its contents. An --include that
matches nothing is an error.`,
		Example: `  depotfs get /runs/42 ./run-42
  depotfs get /runs/42 ./plots --include 'plt_*' --exclude '*.tmp'
  depotfs get /runs/43 ./run-43 --follow --linger 30m
  srun -N4 -n4 sh -c 'depotfs get /runs/42 /scratch/run-42 --shard $SLURM_PROCID/4'
  depotfs get /runs/42 --tar - > "$ARCHIVE/run-42.tar"
  depotfs get --exnode run-42.exnode ./run-42`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("tar") && (tarPath != "-" || len(arguments) != 1) {
				return newUsageError(`--tar writes to standard output: expected "get REMOTE --tar -"`)
			} else if tarPath != "" {
				return nil
			}
			if len(arguments) > 0 && arguments[len(arguments)-1] == "" {
				return newUsageError("LOCAL must not be empty")
			}
			if len(arguments) > 0 && arguments[len(arguments)-1] == "-" {
				return newUsageError(`LOCAL must not be "-"; "depotfs cat" writes a file to standard output`)
			}
			if exNodePath != "" {
				return cobra.ExactArgs(1)(command, arguments)
			}
			return cobra.ExactArgs(2)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if isDryRun {
				options.OnDryRun = a.printDryRunDownload
			}
			if tarPath != "" {
				return a.getTar(command, arguments, options)
			} else if exNodePath != "" {
				return a.getExNode(command.Context(), exNodePath, arguments[0], options)
			}
			return a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
				return a.reportDownload(options, func(options client.GetOptions) (client.GetResult, error) {
					return c.Get(ctx, arguments[0], arguments[1], options)
				})
			})(command, arguments)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Include, "include", nil, "download only what matches `glob` (repeatable)")
	flags.StringArrayVar(&options.Exclude, "exclude", nil, "skip what matches `glob` (repeatable; wins over --include)")
	flags.BoolVar(&options.Follow, "follow", false, "wait for REMOTE to appear, and download while it is being uploaded")
	flags.Var((*units.Duration)(&options.Linger), "linger", "with --follow, wait this long for another upload before finishing")
	flags.BoolVar(&options.Partial, "partial", false, "accept an unfinished tree, and download its unpublished outputs too")
	flags.BoolVar(&options.SkipSync, "no-sync", false, "do not wait for the disk: faster, but a power cut can then damage the copy")
	flags.StringVar(&exNodePath, "exnode", "", "download the contents of an exported `file`; needs no manager or credentials")
	flags.StringVar(&tarPath, "tar", "", "with `-`, write a tar archive to standard output instead of to LOCAL")
	flags.BoolVarP(&isDryRun, "dry-run", "n", false, "list what would be downloaded, and write nothing")
	registerShardFlag(flags, &options.Shard, "download only share `i/n`, from 0, into a LOCAL that n hosts write")
	addDestinationFlags(command, &options.InPlace, &options.FollowLocalLinks)
	a.transfer.register(flags)
	command.MarkFlagsMutuallyExclusive("exnode", "follow")
	command.MarkFlagsMutuallyExclusive("dry-run", "follow")
	for _, name := range []string{"exnode", "follow", "dry-run", "shard"} {
		command.MarkFlagsMutuallyExclusive("tar", name)
	}
	return command
}

// getTar prints its result on stderr, since stdout has the archive.
func (a *app) getTar(command *cobra.Command, arguments []string, options client.GetOptions) error {
	output, hasStarted := a.stdout, false
	if terminal.IsTerminal(output) {
		return newUsageError("--tar does not write to a terminal; redirect standard output")
	}
	a.stdout = a.stderr
	err := a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
		return a.reportDownload(options, func(options client.GetOptions) (client.GetResult, error) {
			hasStarted = true
			result, err := c.GetTar(ctx, arguments[0], output, options)
			if err = cmp.Or(err, flushOutput(output)); err != nil {
				return client.GetResult{}, err // an archive cannot be resumed
			}
			return result, nil
		})
	})(command, arguments)
	if !hasStarted {
		_ = download.WriteFailedTar(output) // tar accepts an empty file
	}
	return err
}

func addDestinationFlags(command *cobra.Command, isInPlace, followsLocalLinks *bool) {
	command.Flags().BoolVar(isInPlace, "inplace", false, "overwrite a file that cannot be replaced; a kill then leaves it incomplete")
	command.Flags().BoolVar(followsLocalLinks, "follow-local-links", false, "follow a symlink in LOCAL even if it has a name from REMOTE")
}

func (a *app) printDryRunDownload(remotePath string, size int64) {
	// A failure of standard output shows when the result is printed.
	_ = a.printResult(struct {
		pathReport
		Size int64 `json:"size"`
	}{newPathReport(remotePath), size}, "would download %s", remotePath)
}

func (a *app) getExNode(ctx context.Context, exNodePath, localPath string, options client.GetOptions) error {
	// A configuration is optional, and only says which site is nearest.
	config, _ := a.loadConfig()
	config.Timeout, config.MaxRate = time.Duration(a.timeout), int64(a.transfer.maxRate)
	return withPortable(exNodePath, func(portable *exnode.Portable) error {
		return a.reportDownload(options, func(options client.GetOptions) (client.GetResult, error) {
			return client.GetExNode(ctx, config, portable, localPath, options)
		})
	})
}

// reportDownload runs download with a progress bar, and prints its result.
func (a *app) reportDownload(options client.GetOptions, download func(client.GetOptions) (client.GetResult, error)) error {
	if options.Linger > 0 && !options.Follow {
		return newUsageError("--linger requires --follow")
	}
	startedAt, bar := time.Now(), a.startProgressBar("get")
	if !a.quiet {
		options.OnProgress = bar.Update
	}
	var bottleneck bottleneckField
	options.OnNotice, options.OnSpeedReport = bar.PrintMessage, a.newSpeedHandler(bar, &bottleneck)
	result, err := download(options)
	bar.Stop()
	fileCount, size := formatShare(options.Shard, result.Files), terminal.FormatSize(result.Bytes)
	if err == nil && options.OnDryRun != nil {
		return a.printResult(result, "Would download %s of %s (%s)", terminal.FormatSize(result.TransferredBytes), fileCount, size)
	}
	if err != nil {
		if result.Files > 0 && options.OnDryRun == nil {
			a.printProgress("Downloaded %s (%s); run the command again to fetch the rest", fileCount, size)
		}
		return err
	}
	return a.printResult(struct {
		client.GetResult
		bottleneckField
	}{result, bottleneck}, "Downloaded %s (%s, %s transferred) in %s%s",
		fileCount, size, terminal.FormatSize(result.TransferredBytes), terminal.FormatDuration(time.Since(startedAt)), bottleneck.formatSuffix())
}
