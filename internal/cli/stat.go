package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// pathReport is the JSON form of a remote path.
type pathReport struct {
	Path string `json:"path"`
	// PathBase64 is set if the path is not UTF-8, which a JSON string cannot hold.
	PathBase64 []byte `json:"path_base64,omitempty"`
}

func newPathReport(remotePath string) pathReport {
	if utf8.ValidString(remotePath) {
		return pathReport{Path: remotePath}
	}
	return pathReport{Path: remotePath, PathBase64: []byte(remotePath)}
}

// entryReport is the JSON form of an entry, without its extents.
type entryReport struct {
	pathReport
	Type             exnode.FileType         `json:"type"`
	Size             int64                   `json:"size"`
	Version          exnode.Version          `json:"version"`
	Owner            string                  `json:"owner"`
	Group            string                  `json:"group,omitempty"`
	Mode             string                  `json:"mode"`
	ModTime          string                  `json:"mod_time"`
	LinkTarget       string                  `json:"link_target,omitempty"`
	MinReplicas      int                     `json:"min_replicas"`
	TargetReplicas   int                     `json:"target_replicas"`
	PinnedSites      []exnode.Site           `json:"pinned_sites,omitempty"`
	RuleSites        []exnode.Site           `json:"rule_sites,omitempty"`
	ExcludedSites    []exnode.Site           `json:"excluded_sites,omitempty"`
	RetentionSeconds float64                 `json:"retention_remaining_seconds,omitempty"`
	LastReadDay      string                  `json:"last_read_day,omitempty"`
	Unreadable       bool                    `json:"unreadable,omitempty"`
	Unfinished       []exnode.UnfinishedMark `json:"unfinished,omitempty"`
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
	return entryReport{
		pathReport: newPathReport(file.Path), Type: file.Type, Size: file.Size, Version: file.Version, Owner: file.Owner,
		Mode: fmt.Sprintf("%04o", pbconv.EncodeMode(file.Mode)), ModTime: file.ModTime.UTC().Format(time.RFC3339Nano), LinkTarget: file.LinkTarget,
		MinReplicas: file.Policy.MinReplicas, TargetReplicas: file.Policy.TargetReplicas, RuleSites: file.Policy.RuleSites,
		PinnedSites: file.Policy.PinnedSites, ExcludedSites: file.Policy.ExcludedSites, RetentionSeconds: file.Policy.Retention.Seconds(),
		Group: file.Group, Unreadable: file.Unreadable, Unfinished: file.Tree.Unfinished, LastReadDay: file.LastReadDay.String(),
	}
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
		RunE: a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
			return a.printExNodes(transport.WithPurpose(ctx, transport.PurposeInspect), c, arguments[0], recursive)
		}),
	}
	command.Flags().BoolVarP(&recursive, "recursive", "r", false, "show every entry below a directory")
	return command
}

func (a *app) printExNodes(ctx context.Context, c *client.Client, remotePath string, recursive bool) (err error) {
	entries := func(yield func(client.Entry, error) bool) { yield(statWithExtents(ctx, c, remotePath)) }
	if recursive {
		entries = c.List(ctx, remotePath, client.ListOptions{Recursive: true, IncludeExtents: true, FailOnMove: true, ResolveSymlinks: true})
	}
	writeExNode := exNodeTextWriter{sync.OnceValue(func() depotNames { return loadDepotNames(ctx, c) })}.writeExNode
	if a.json {
		writeExNode = writeExNodeJSON
	}
	output := bufio.NewWriter(a.stdout)
	defer func() { err = cmp.Or(err, output.Flush()) }()
	var refusal error // of the first file whose extents are hidden, which does not stop the others
	for entry, err := range entries {
		extents := c.Extents(ctx, entry)
		if entry.Unreadable && entry.Type == exnode.TypeFile {
			refusal, extents = cmp.Or(refusal, listing.NewUnreadableError(entry.File)), exnode.IterateExtents(nil)
		}
		if err == nil {
			if err = writeExNode(output, entry.File, extents); errors.Is(err, client.ErrNotFound) {
				err = fmt.Errorf("%w: %q was replaced or removed while its extents were listed", client.ErrConflict, entry.Path)
			}
		}
		if err != nil {
			return errors.Join(refusal, err)
		}
	}
	return refusal
}

// statWithExtents is statArgument, but reads a file and its first extents from one snapshot, since it may be replaced at any time.
func statWithExtents(ctx context.Context, c *client.Client, argument string) (client.Entry, error) {
	entry, err := statArgument(ctx, c, argument)
	if err == nil && entry.ExtentCount > 0 && !entry.Unreadable {
		for entry, err := range c.List(ctx, entry.Path, client.ListOptions{IncludeRoot: true, IncludeExtents: true, PageSize: 1}) {
			return entry, err
		}
	}
	return entry, err
}

// statArgument follows the symlinks in an argument as lstat(2) does: the last component only before a "/".
func statArgument(ctx context.Context, c *client.Client, argument string) (client.Entry, error) {
	return c.Lookup(ctx, argument, client.LookupOptions{FollowLast: isDirectoryArgument(argument)})
}

func isDirectoryArgument(argument string) bool {
	return strings.HasSuffix(argument, "/") || strings.HasSuffix(argument, "/.")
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

type exNodeTextWriter struct{ getDepotNames func() depotNames }

func (w exNodeTextWriter) writeExNode(output *bufio.Writer, file exnode.File, extents iter.Seq2[exnode.Extent, error]) error {
	fmt.Fprintln(output, formatEntry(file, "", true))
	if file.LastReadDay != 0 {
		fmt.Fprintf(output, "  not read after %v\n", file.LastReadDay)
	}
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
			fmt.Fprintf(output, "    %-12s %-16s %-22s %-11s lease %s\n", replica.Depot.Site, w.getDepotNames().getName(replica.Depot.ID),
				terminal.EscapeText(replica.Depot.Address), replica.State, terminal.FormatDuration(replica.LeaseRemaining))
		}
	}
	return nil
}

func formatPolicy(policy exnode.Policy) string {
	text := fmt.Sprintf("%d replicas (minimum %d)", policy.TargetReplicas, policy.MinReplicas)
	if len(policy.PinnedSites) > 0 {
		text += fmt.Sprintf(", pinned to %v", policy.PinnedSites)
	}
	if len(policy.RuleSites) > 0 {
		text += fmt.Sprintf(" (%v by rules)", policy.RuleSites)
	}
	if len(policy.ExcludedSites) > 0 {
		text += fmt.Sprintf(", excluded from %v", policy.ExcludedSites)
	}
	return text
}
