package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

func (a *app) newPutCommand() *cobra.Command {
	var flags uploadFlags
	command := &cobra.Command{
		Use:   "put LOCAL REMOTE",
		Short: "Save a file or tree at several sites",
		Long: `Save a file or tree at several sites.

A directory's contents go into REMOTE. A file goes to REMOTE, or into it if that
is a directory or ends in "/". LOCAL "-" reads standard input.

A file appears only when all of it is verified at enough sites. Running the
command again sends only what is new or changed, and resumes incomplete files.`,
		Example: `  depotfs put ./run-42 /runs/42
  depotfs put ./run-42 /runs/42 --replicas 4 --site site-02 --retention 30d
  tar -c logs | depotfs put - /runs/42/logs.tar`,
		Args: cobra.ExactArgs(2),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			return a.reportUpload(&flags, func(options client.PutOptions) (client.PutResult, error) {
				if arguments[0] == "-" {
					return a.putStandardInput(ctx, c, arguments[1], options)
				}
				return c.Put(ctx, arguments[0], arguments[1], options)
			})
		}),
	}
	flags.register(command)
	command.Flags().Var((*units.Size)(&flags.options.ExtentSize), "extent-size", "length of an extent, 64 to 64MiB (default: grows with the file)")
	command.Flags().BoolVar(&flags.options.VerifyAll, "verify-all", false, "have depots re-read every file before it is skipped, even one that they verified recently")
	command.Flag("extent-size").DefValue = "" // omitted from the help text
	return command
}

func (a *app) putStandardInput(ctx context.Context, c *client.Client, remotePath string, options client.PutOptions) (client.PutResult, error) {
	// The input cannot be read twice, so a wrong destination must be found before it is consumed.
	existing, err := c.Stat(ctx, remotePath)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return client.PutResult{}, err
	}
	if existing.Type == exnode.TypeDirectory || strings.HasSuffix(remotePath, "/") {
		return client.PutResult{}, newUsageError("standard input needs a file name, but %q names a directory", remotePath)
	}
	// A read of standard input cannot be interrupted, but a read of this pipe can.
	input, output := io.Pipe()
	defer input.Close()
	defer context.AfterFunc(ctx, func() { output.CloseWithError(context.Cause(ctx)) })()
	go func() {
		_, err := io.CopyBuffer(output, struct{ io.Reader }{a.stdin}, make([]byte, 1<<20))
		output.CloseWithError(err)
	}()
	return c.PutStream(ctx, input, remotePath, client.PutStreamOptions{Options: options, FailsFollowers: true})
}

// uploadFlags are the flags that put and import share.
type uploadFlags struct {
	command   *cobra.Command
	options   client.PutOptions
	sites     []string
	ifVersion uint64
}

func (f *uploadFlags) register(command *cobra.Command) {
	f.command = command
	flags := command.Flags()
	flags.IntVar(&f.options.Replicas, "replicas", 0, "keep every extent at `k` sites or more (default: the cluster's setting)")
	flags.StringArrayVar(&f.sites, "site", nil, "keep a replica at `site` (repeatable)")
	flags.Var((*units.Duration)(&f.options.Retention), "retention", "remove the files this long after they are saved; 0 keeps them")
	flags.Uint64Var(&f.ifVersion, "if-version", 0, "fail if the file's content or policy changed after `version`; 0 requires a new file")
}

func (f *uploadFlags) getOptions() (client.PutOptions, error) {
	options, flags := f.options, f.command.Flags()
	if flags.Changed("replicas") && options.Replicas < 1 {
		return options, newUsageError("--replicas is %d, expected at least 1", options.Replicas)
	}
	if flags.Changed("extent-size") && options.ExtentSize == 0 {
		return options, newUsageError("--extent-size is 0, expected at least %d", exnode.MinExtentSize)
	}
	if flags.Changed("if-version") {
		options.IfVersion = new(exnode.Version(f.ifVersion))
	}
	options.Sites = pbconv.ConvertStrings[exnode.Site](f.sites)
	return options, nil
}

// reportUpload runs upload with a progress bar, and prints its result.
func (a *app) reportUpload(flags *uploadFlags, upload func(client.PutOptions) (client.PutResult, error)) error {
	options, err := flags.getOptions()
	if err != nil {
		return err
	}
	startedAt, bar := time.Now(), a.startProgressBar(flags.command.Name())
	options.OnNotice = bar.PrintMessage
	options.OnProgress = func(progress client.PutProgress) { bar.Update(terminal.Progress(progress)) }
	result, err := upload(options)
	bar.Stop()
	fileCount, size := terminal.FormatCount(result.Files, "file"), terminal.FormatSize(result.Bytes)
	if err != nil {
		if result.Files > 0 {
			a.printProgress("Saved only %s (%s)", fileCount, size)
		}
		return err
	}
	return a.printResult(result, "Saved %s (%s, %s transferred) in %s",
		fileCount, size, terminal.FormatSize(result.TransferredBytes), terminal.FormatDuration(time.Since(startedAt)))
}
