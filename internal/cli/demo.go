package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	demoLease      = 8 * time.Second
	demoRunSize    = 96 << 20
	demoRemotePath = "/runs/supernova"
)

type demoReport struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

// demo runs ordinary commands against a temporary cluster.
type demo struct {
	*app
	narration io.Writer
	directory string
	cluster   *localcluster.Cluster
}

func (a *app) newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Save a run, outlive its leases, lose two sites and download it",
		Long: `Start a temporary cluster whose leases last seconds, save a generated run, show an
exNode, outlive its leases, kill two sites, download the run and compare it. The
cluster and its files are removed afterwards.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			d := &demo{app: a, narration: a.stdout}
			if a.json {
				d.narration = a.getProgressOutput()
			}
			return d.runOnTemporaryCluster(command.Context())
		},
	}
}

func (d *demo) runOnTemporaryCluster(ctx context.Context) (err error) {
	if d.directory, err = os.MkdirTemp("", "depotfs-demo-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(d.directory)) }()

	d.printStep("Starting %d sites of %d depots. A depot forgets whatever is not renewed within %v.", localcluster.DefaultSites, localcluster.DefaultDepotsPerSite, demoLease)
	d.cluster, err = localcluster.Up(ctx, localcluster.Options{
		Directory: filepath.Join(d.directory, "cluster"), MaxLease: demoLease, Timeout: time.Duration(d.timeout), StopWithCaller: true,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Kill(d.cluster.Nodes()...)) }()
	return d.deliverRun(ctx)
}

func (d *demo) deliverRun(ctx context.Context) error {
	source, destination := filepath.Join(d.directory, "run"), filepath.Join(d.directory, "copy")
	seed := rand.Uint64()
	files := sampledata.PlanRun(demoRunSize, seed)
	sample := path.Join(demoRemotePath, files[0].Path)
	sites := d.cluster.Sites()
	writer, reader := sites[0], sites[len(sites)-1]

	d.printStep("Saving a generated run from %s, with each extent at three sites.", writer)
	if err := sampledata.Generate(source, files, seed); err != nil {
		return err
	}
	if err := d.runCommands(ctx, writer, []string{"put", source, demoRemotePath, "--extent-size", "16MiB"}, []string{"stat", sample}); err != nil {
		return err
	}

	d.printStep("Waiting for two lease periods, while the managers renew every lease.")
	if wait.Sleep(ctx, 2*demoLease) != nil {
		return ctx.Err()
	}
	if err := d.runCommands(ctx, reader, []string{"status"}); err != nil {
		return err
	}

	d.printStep("Killing every depot and manager at %s and %s, then downloading at %s.", sites[0], sites[1], reader)
	if err := d.cluster.Kill(d.cluster.NodesAt(sites[:2]...)...); err != nil {
		return err
	}
	if err := d.runCommands(ctx, reader, []string{"stat", sample}, []string{"get", demoRemotePath, destination}); err != nil {
		return err
	}

	d.printStep("Comparing the download with the original.")
	if err := sampledata.Compare(source, destination); err != nil {
		return err
	}
	report := demoReport{Files: len(files), Bytes: sampledata.SumSizes(files)}
	return d.printResult(report, `All %d files (%s) are identical. For a cluster to keep, run "depotfs cluster up".`, report.Files, terminal.FormatSize(report.Bytes))
}

func (d *demo) printStep(format string, values ...any) {
	fmt.Fprintf(d.narration, "\n== %s\n", fmt.Sprintf(format, values...))
}

// runCommands shows and executes command lines as a client at site.
func (d *demo) runCommands(ctx context.Context, site exnode.Site, commandLines ...[]string) error {
	for _, arguments := range commandLines {
		fmt.Fprintln(d.narration, "$ depotfs", strings.ReplaceAll(strings.Join(arguments, " "), d.directory, "."))
		root := (&app{stdout: d.narration, stderr: d.getProgressOutput(), timeout: d.timeout}).newRootCommand()
		root.SetArgs(append(arguments, "--config", d.cluster.ClientConfigPath(site)))
		if err := root.ExecuteContext(ctx); err != nil {
			return err
		}
	}
	return nil
}
