package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// defaultMinAge exceeds the pauses of most writers within one output.
const defaultMinAge = 30 * time.Second

// localSourceFlags are the flags that need a file or directory as the source.
var localSourceFlags = []string{
	"include", "exclude", "dry-run", "watch", "remove-source", "partial", "output", "atomic", "part", "attempt", "shard", "skip-existing",
}

func (a *app) newPutCommand() *cobra.Command {
	var flags uploadFlags
	command := &cobra.Command{
		Use:   "put LOCAL... REMOTE",
		Short: "Save files or trees at several sites",
		Long: `Save files or trees at several sites.

With several sources, or if REMOTE ends in "/", each source goes into REMOTE under
its own name; "DIR/" means a directory's contents. Otherwise a directory's contents
go into REMOTE, and a file goes to REMOTE, or into it if that is a directory.
LOCAL "-" reads standard input.

A file appears only when all of it is verified at enough sites. Running the
command again sends only what is new or changed, and resumes incomplete files.
A file keeps the replica count and sites of the one that it replaces.

--watch follows the sources for as long as a run writes them, through outages of
any length. Its upload stays open, so "get --follow" ends when the run does.

Unless --until-file holds exactly 0, or is a directory, the run stays unfinished and
put exits 1.

An output is a file or directory that an --output matches. It is staged, and
published as a whole on its signal; only then does --remove-source delete it.
In PATTERN, "#" matches a counter, and NAME.tmp or NAME.temp is staged as NAME.
  rename:PATTERN  its final name exists
  marker:PATTERN  NAME.done exists, and is no older than anything in it
  next:PATTERN    a match with another counter was written later, and all matches
                  with its own have been unchanged for --min-age
The success of the run completes whatever else was written during the watch.

With --shard, each of several hosts that see the same source sends an equal share
of its bytes. REMOTE is complete once all have succeeded.

Writers on other hosts, or of another user's file, cannot be seen. To remove such
files after their run has ended, use --remove-source --watch --until-file .`,
		Example: `  depotfs put ./run-42 /runs/42
  depotfs put plt0001 plt0002 /runs/42/ --exclude '*.tmp'
  depotfs put ./run-42 /runs/42 --replicas 4 --site site-02 --retention 30d
  depotfs put ./run-42 /runs/42 --watch --until-file ./run-42.done --remove-source \
      --output 'rename:plt#' --output 'next:sedov_hdf5_chk_#'
  depotfs put --atomic ./chk00100 /runs/42/chk00100
  srun -N4 -n4 sh -c 'depotfs put /scratch/run-42 /runs/42 --shard $SLURM_PROCID/4'
  tar -c logs | depotfs put - /runs/42/logs.tar`,
		Args: cobra.MinimumNArgs(2),
		RunE: a.withRemoteArgument(lastArgument, func(ctx context.Context, c *client.Client, arguments []string) error {
			localPaths, remotePath := arguments[:len(arguments)-1], arguments[len(arguments)-1]
			return a.reportUpload(&flags, func(options client.PutOptions) (client.PutResult, error) {
				if !slices.Contains(localPaths, "-") {
					return c.PutAll(ctx, localPaths, remotePath, options)
				}
				if len(localPaths) > 1 {
					return client.PutResult{}, newUsageError(`standard input ("-") must be the only source`)
				}
				if index := slices.IndexFunc(localSourceFlags, flags.command.Flags().Changed); index >= 0 {
					return client.PutResult{}, newUsageError("--%s does not apply to standard input", localSourceFlags[index])
				}
				return a.putStandardInput(ctx, c, remotePath, options)
			})
		}),
	}
	flags.register(command)
	a.transfer.register(command.Flags())
	command.Flags().StringArrayVar(&flags.options.Include, "include", nil, "save only what matches `glob` (repeatable)")
	command.Flags().StringArrayVar(&flags.options.Exclude, "exclude", nil, "leave out what matches `glob` (repeatable)")
	command.Flags().BoolVarP(&flags.options.DryRun, "dry-run", "n", false, "list the files that would be sent, and change nothing")
	command.Flags().BoolVar(&flags.options.Checksum, "checksum", false, "compare every file's content, and ignore its times")
	command.Flags().BoolVar(&flags.options.SkipExisting, "skip-existing", false,
		"skip each saved file whose size and times are unchanged, and do not check its replicas")
	flags.minAge = units.Duration(defaultMinAge)
	command.Flags().BoolVar(&flags.isWatch, "watch", false, "keep running, and save each file once it is quiet and closed")
	command.Flags().Var(&flags.minAge, "min-age", "with --watch, how long a file must stay unchanged")
	command.Flags().StringVar(&flags.untilFile, "until-file", "",
		"with --watch, save the rest and end once `path` holds the job's exit status")
	flags.registerOutputs(command.Flags())
	registerShardFlag(command.Flags(), &flags.options.Shard, "send only share `i/n`, from 0, of a source that n hosts read")
	command.Flags().BoolVar(&flags.options.RemoveSource, "remove-source", false,
		"delete each local file once exactly that version is saved and its output is published")
	command.Flags().IntVar(&flags.keepLast, "keep-last", 1,
		"with --watch --remove-source, leave the newest `n` published outputs of each --output until the run succeeds")
	command.Flags().BoolVar(&flags.isByAge, "by-age", false,
		"with --watch, publish each file that no --output matches once it is unchanged for --min-age")
	command.Flags().BoolVar(&flags.options.Partial, "partial", false, "leave REMOTE unfinished, for a later put to continue and finish")
	command.Flags().Var((*units.Size)(&flags.options.ExtentSize), "extent-size", "length of an extent, 64 to 64MiB (default: grows with the file)")
	command.Flag("extent-size").DefValue = "" // omitted from the help text
	return command
}

func (a *app) putStandardInput(ctx context.Context, c *client.Client, remotePath string, options client.PutOptions) (client.PutResult, error) {
	// The input cannot be read twice, so a wrong destination must be found before it is consumed.
	resolvedPath, err := c.ResolveDestination(ctx, remotePath, false)
	if err != nil {
		return client.PutResult{}, err
	}
	existing, err := c.Stat(ctx, resolvedPath)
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
	return c.PutStream(ctx, input, resolvedPath, client.PutStreamOptions{Options: options, FailsFollowers: true})
}

// uploadFlags are the flags that put and import share.
type uploadFlags struct {
	command   *cobra.Command
	options   client.PutOptions
	sites     []string
	ifVersion uint64
	isWatch   bool
	minAge    units.Duration
	untilFile string
	isByAge   bool
	keepLast  int
	part      string
}

func (f *uploadFlags) register(command *cobra.Command) {
	f.command = command
	flags := command.Flags()
	flags.IntVar(&f.options.Replicas, "replicas", 0, "keep every extent at `k` sites or more (default: as the replaced file, or the cluster's setting)")
	flags.StringArrayVar(&f.sites, "site", nil, "keep a replica at `site` (repeatable)")
	flags.Var((*units.Duration)(&f.options.Retention), "retention", "remove the files this long after they are saved; 0 keeps them")
	flags.Uint64Var(&f.ifVersion, "if-version", 0, "fail if the file's content or policy changed after `version`; 0 requires a new file")
}

func (f *uploadFlags) registerOutputs(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.options.Outputs, "output", nil,
		"publish each match of `signal:pattern` as a whole, on rename, marker or next (repeatable)")
	flags.BoolVar(&f.options.Atomic, "atomic", false, "publish LOCAL as one output, which replaces REMOTE only once all of it is saved")
	flags.StringVar(&f.part, "part", "", "LOCAL is part `i/n`, from 0, of a tree that several hosts write; needs --attempt")
	flags.StringVar(&f.options.Attempt, "attempt", "", "an `id` that all parts of this job share, and no other job has")
}

func (f *uploadFlags) getOptions() (client.PutOptions, error) {
	options, flags := f.options, f.command.Flags()
	if flags.Changed("extent-size") && options.ExtentSize == 0 {
		return options, newUsageError("--extent-size is 0, expected at least %d", exnode.MinExtentSize)
	}
	if flags.Changed("if-version") {
		options.IfVersion = new(exnode.Version(f.ifVersion))
	}
	if flags.Changed("part") {
		indexText, countText, _ := strings.Cut(f.part, "/")
		var indexErr, countErr error
		options.Part, indexErr = strconv.Atoi(indexText)
		if options.PartCount, countErr = strconv.Atoi(countText); indexErr != nil || countErr != nil || options.PartCount < 1 {
			return options, newUsageError("--part is %q, expected I/N with I from 0 to N-1, such as 0/4", f.part)
		}
	}
	switch {
	case flags.Changed("attempt") && options.Attempt == "":
		return options, newUsageError("--attempt is empty, expected an ID")
	case !f.isWatch && (flags.Changed("min-age") || flags.Changed("until-file") || f.isByAge):
		return options, newUsageError("--min-age, --until-file and --by-age need --watch")
	case flags.Changed("keep-last") && (!f.isWatch || !options.RemoveSource):
		return options, newUsageError("--keep-last needs --watch and --remove-source")
	case f.keepLast < 0:
		return options, newUsageError("--keep-last is %d, expected at least 0", f.keepLast)
	case flags.Changed("until-file") && f.untilFile == "":
		return options, newUsageError("--until-file is empty, expected a path")
	case f.isWatch:
		// A script starts its job just after the fork, long before this line runs.
		options.Watch = &client.WatchOptions{
			MinAge: time.Duration(f.minAge), UntilFile: f.untilFile, ByAge: f.isByAge, KeepLast: &f.keepLast,
			StartTime: platform.ReadProcessStartTime(),
		}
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
	if options.DryRun {
		return a.reportDryRun(options, upload)
	}
	startedAt, bar := time.Now(), a.startProgressBar(flags.command.Name())
	var bottleneck bottleneckField
	options.OnNotice, options.OnSpeedReport = bar.PrintMessage, a.newSpeedHandler(bar, &bottleneck)
	options.OnProgress = bar.Update
	if options.Watch != nil {
		// A watch has no total, and is idle for most of the days that it runs, so it logs its files instead.
		bar.Hide()
		options.OnProgress = nil
		options.OnAction = func(action client.PutAction) { a.printProgress("%s", formatAction(action, "saved", "removed")) }
	}
	result, err := upload(options)
	bar.Stop()
	fileCount, size := formatShare(options.Shard, result.Files), terminal.FormatSize(result.Bytes)
	if err != nil {
		if result.Files > 0 {
			a.printProgress("Saved only %s (%s)", fileCount, size)
		}
		return err
	}
	return a.printResult(struct {
		client.PutResult
		bottleneckField
	}{result, bottleneck}, "Saved %s (%s, %s transferred) in %s%s",
		fileCount, size, terminal.FormatSize(result.TransferredBytes), terminal.FormatDuration(time.Since(startedAt)), bottleneck.formatSuffix()+
			formatExpiry(result, options.Retention)+formatUnchecked(result)+formatIncomplete(result))
}

func formatIncomplete(result client.PutResult) string {
	if result.IncompleteOutputs == 0 {
		return ""
	}
	return fmt.Sprintf("; %s never completed: %q", terminal.FormatCount(result.IncompleteOutputs, "output"), result.IncompletePaths)
}

func formatUnchecked(result client.PutResult) string {
	if result.UncheckedFiles == 0 {
		return ""
	}
	return "; " + terminal.FormatCount(result.UncheckedFiles, "file") + " skipped and not checked"
}

// formatExpiry returns the end of the line that reports result.
func formatExpiry(result client.PutResult, retention time.Duration) string {
	var text string
	if result.ExpiringFiles > 0 {
		text = fmt.Sprintf("; %s will expire, from %s", terminal.FormatCount(result.ExpiringFiles, "file"), time.Now().Add(retention).Format(time.DateTime))
	}
	if permanentCount := result.Files - result.ExpiringFiles; retention > 0 && permanentCount > 0 {
		text += "; no expiry for " + terminal.FormatCount(permanentCount, "file") + " already saved without one"
	}
	if result.FilesMadePermanent > 0 {
		text += "; removed the expiry of " + terminal.FormatCount(result.FilesMadePermanent, "file") +
			`; "policy set --retention" sets a new one`
	}
	return text
}

// reportDryRun prints the actions of an upload that changes nothing.
func (a *app) reportDryRun(options client.PutOptions, upload func(client.PutOptions) (client.PutResult, error)) error {
	var printErr error
	options.OnAction = func(action client.PutAction) {
		printErr = cmp.Or(printErr, a.printResult(action, "%s", formatAction(action, "would save", "would remove")))
	}
	result, err := upload(options)
	if err := cmp.Or(err, printErr); err != nil {
		return err
	}
	return a.printResult(result, "Would save %s (%s)", terminal.FormatCount(result.Files, "file"), terminal.FormatSize(result.Bytes))
}

func formatAction(action client.PutAction, saveVerb, removeVerb string) string {
	switch action.Kind {
	case "remove":
		return removeVerb + " " + action.LocalPath
	case "publish":
		return "published " + action.RemotePath
	}
	return fmt.Sprintf("%s %s as %s", saveVerb, action.LocalPath, action.RemotePath)
}
