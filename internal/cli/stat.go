package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

// entryReport is the JSON form of an entry, without its extents.
type entryReport struct {
	Path string `json:"path"`
	// PathBase64 is set if the path is not UTF-8, which a JSON string cannot hold.
	PathBase64       []byte          `json:"path_base64,omitempty"`
	Type             exnode.FileType `json:"type"`
	Size             int64           `json:"size"`
	Version          exnode.Version  `json:"version"`
	Owner            string          `json:"owner"`
	Mode             string          `json:"mode"`
	ModTime          string          `json:"mod_time"`
	LinkTarget       string          `json:"link_target,omitempty"`
	MinReplicas      int             `json:"min_replicas"`
	TargetReplicas   int             `json:"target_replicas"`
	PinnedSites      []exnode.Site   `json:"pinned_sites,omitempty"`
	ExcludedSites    []exnode.Site   `json:"excluded_sites,omitempty"`
	RetentionSeconds float64         `json:"retention_remaining_seconds,omitempty"`
}

type extentReport struct {
	Offset   int64           `json:"offset"`
	Length   int64           `json:"length"`
	Digest   exnode.Digest   `json:"digest"`
	Replicas []replicaReport `json:"replicas"`
}

type replicaReport struct {
	Depot                 exnode.DepotID      `json:"depot"`
	Allocation            exnode.AllocationID `json:"allocation"`
	Site                  exnode.Site         `json:"site"`
	Address               string              `json:"address"`
	State                 exnode.ReplicaState `json:"state"`
	LeaseRemainingSeconds float64             `json:"lease_remaining_seconds"`
}

func newEntryReport(file exnode.File) entryReport {
	report := entryReport{
		Path: file.Path, Type: file.Type, Size: file.Size, Version: file.Version, Owner: file.Owner,
		Mode: fmt.Sprintf("%04o", file.Mode.Perm()), ModTime: file.ModTime.UTC().Format(time.RFC3339Nano), LinkTarget: file.LinkTarget,
		MinReplicas: file.Policy.MinReplicas, TargetReplicas: file.Policy.TargetReplicas,
		PinnedSites: file.Policy.PinnedSites, ExcludedSites: file.Policy.ExcludedSites, RetentionSeconds: file.Policy.Retention.Seconds(),
	}
	if !utf8.ValidString(file.Path) {
		report.PathBase64 = []byte(file.Path)
	}
	return report
}

func newExtentReport(extent exnode.Extent) extentReport {
	report := extentReport{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest, Replicas: []replicaReport{}}
	for _, replica := range extent.Replicas {
		report.Replicas = append(report.Replicas, replicaReport{
			Depot: replica.Depot.ID, Allocation: replica.ReadKey.AllocationID(), Site: replica.Depot.Site, Address: replica.Depot.Address,
			State: replica.State, LeaseRemainingSeconds: float64(replica.LeaseRemaining.Milliseconds()) / 1000,
		})
	}
	return report
}

func (a *app) newStatCommand() *cobra.Command {
	var recursive bool
	command := &cobra.Command{
		Use:     "stat [-r] REMOTE",
		Short:   "Show a file's exNode: its extents, replicas and leases",
		Example: "  depotfs stat /runs/42/chk_0001\n  depotfs stat -r --json /runs/42",
		Args:    cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
			return a.printExNodes(ctx, c, arguments[0], recursive)
		}),
	}
	command.Flags().BoolVarP(&recursive, "recursive", "r", false, "show every entry below a directory")
	return command
}

func (a *app) printExNodes(ctx context.Context, c *client.Client, remotePath string, recursive bool) (err error) {
	entries := func(yield func(client.Entry, error) bool) { yield(c.Stat(ctx, remotePath)) }
	if recursive {
		entries = c.List(ctx, remotePath, client.ListOptions{Recursive: true, IncludeExtents: true, FailOnMove: true})
	}
	writeExNode := writeExNodeText
	if a.json {
		writeExNode = writeExNodeJSON
	}
	output := bufio.NewWriter(a.stdout)
	defer func() { err = cmp.Or(err, output.Flush()) }()
	for entry, err := range entries {
		if err == nil {
			err = writeExNode(output, entry.File, c.Extents(ctx, entry))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeExNodeJSON streams the extents, so memory does not grow with their count. If they end in
// an error, the line is left as invalid JSON so that it cannot pass for a complete exNode.
func writeExNodeJSON(output *bufio.Writer, file exnode.File, extents iter.Seq2[exnode.Extent, error]) error {
	header, err := json.Marshal(newEntryReport(file))
	if err != nil {
		return err
	}
	defer fmt.Fprintln(output)
	fmt.Fprintf(output, `%s,"extents":[`, header[:len(header)-len("}")])
	separator := ""
	for extent, err := range extents {
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(newExtentReport(extent))
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%s%s", separator, encoded)
		separator = ","
	}
	_, err = output.WriteString("]}")
	return err
}

func writeExNodeText(output *bufio.Writer, file exnode.File, extents iter.Seq2[exnode.Extent, error]) error {
	fmt.Fprintln(output, formatEntry(file, "", true))
	if file.Type != exnode.TypeFile {
		return nil
	}
	fmt.Fprintf(output, "  %d bytes, version %d, %s\n", file.Size, file.Version, formatPolicy(file.Policy))
	for extent, err := range extents {
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "  extent at %d, %s, digest %.16s\n", extent.Offset, terminal.FormatSize(extent.Length), extent.Digest)
		for _, replica := range extent.Replicas {
			fmt.Fprintf(output, "    %-12s %-22s %-11s lease %s\n",
				replica.Depot.Site, terminal.EscapeText(replica.Depot.Address), replica.State, terminal.FormatDuration(replica.LeaseRemaining))
		}
	}
	return nil
}

func formatPolicy(policy exnode.Policy) string {
	text := fmt.Sprintf("%d replicas (minimum %d)", policy.TargetReplicas, policy.MinReplicas)
	if len(policy.PinnedSites) > 0 {
		text += fmt.Sprintf(", pinned to %v", policy.PinnedSites)
	}
	if len(policy.ExcludedSites) > 0 {
		text += fmt.Sprintf(", excluded from %v", policy.ExcludedSites)
	}
	if policy.Retention > 0 {
		text += ", removed in " + terminal.FormatDuration(policy.Retention)
	}
	return text
}
