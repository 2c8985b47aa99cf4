package cli

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// incompleteListName is in the last line of a list that does not cover its whole tree.
const incompleteListName = "!INCOMPLETE"

// checksumReport is the JSON form of one line.
type checksumReport struct {
	pathReport
	Size      int64  `json:"size"`
	Algorithm string `json:"algorithm"`
	Checksum  string `json:"checksum"`
}

func (a *app) newChecksumCommand() *cobra.Command {
	var algorithm string
	var options client.ChecksumOptions
	command := &cobra.Command{
		Use:   "checksum REMOTE",
		Short: "Print the SHA-256 or MD5 of a file, or of each file in a tree",
		Long: `Print the SHA-256 or MD5 of a file, or of each regular file in a tree, in the format
of sha256sum and with paths relative to REMOTE.

A file is read only once: both digests are then stored, if you may write the file.
If the command fails, the list ends in a line for "!INCOMPLETE", which fails its check.`,
		Example: `  depotfs checksum /runs/42 > SHA256SUMS
  depotfs checksum /runs/42 --algorithm md5 | (cd run-42 && md5sum --check)`,
		Args: cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if algorithm = strings.ReplaceAll(strings.ToLower(algorithm), "-", ""); algorithm != "sha256" && algorithm != "md5" {
				return newUsageError("--algorithm is %q, expected sha256 or md5", algorithm)
			}
			options.OnlyMD5 = algorithm == "md5"
			return nil
		},
		RunE: a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
			digitCount := 0 // of the digests that have been printed
			result, err := c.Checksum(a.withWaitNotices(ctx), arguments[0], options, func(file exnode.File) error {
				report := checksumReport{pathReport: newPathReport(file.Path), Size: file.Size, Algorithm: algorithm, Checksum: file.Checksums.SHA256}
				if options.OnlyMD5 {
					report.Checksum = file.Checksums.MD5
				}
				digitCount = len(report.Checksum)
				return a.printChecksum(path.Clean(arguments[0]), report)
			})
			if err != nil && digitCount > 0 && !a.json {
				// A pipeline has the status of "sha256sum --check", which would accept the lines so far.
				_ = a.printChecksum("/", checksumReport{pathReport: newPathReport("/" + incompleteListName), Checksum: strings.Repeat("0", digitCount)})
			}
			if result.UnstoredFiles > 0 {
				a.printProgress("The checksums of %s were not stored, because that needs permission to write them", terminal.FormatCount(result.UnstoredFiles, "file"))
			}
			return err
		}),
	}
	command.Flags().StringVar(&algorithm, "algorithm", "sha256", "sha256 or md5")
	command.Flags().BoolVar(&options.Partial, "partial", false, "succeed even if an upload has not finished the tree")
	return command
}

// checksumNameEscaper writes a name as sha256sum does, which then starts the line with a backslash.
var checksumNameEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)

func (a *app) printChecksum(root string, report checksumReport) error {
	if a.json {
		return a.printJSON(report)
	}
	name := path.Base(root)
	if report.Path != root {
		name = strings.TrimPrefix(report.Path, exnode.DirectoryPrefix(root))
	}
	if name == "-" { // which "sha256sum --check" takes for standard input
		name = "./-"
	}
	escapedName := checksumNameEscaper.Replace(name)
	line := report.Checksum + "  " + escapedName
	if escapedName != name {
		line = `\` + line
	}
	if terminal.IsTerminal(a.stdout) {
		line = terminal.EscapeText(line)
	}
	_, err := fmt.Fprintln(a.stdout, line)
	return err
}
