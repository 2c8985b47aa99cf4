// Command clients measures many clients that transfer at once on an existing
// cluster. In the put phase each saves one new file below /clients/SEED. In the
// get phase each downloads and compares one file of the put with that seed.
//
//	go run ./bench/clients -config FILE -phase put|get [-seed 1] [-count 100] [-size 64MiB]
//
// To spread the clients over several machines, give each its own -seed and the same -start-at.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/units"
)

type options struct {
	configPath, scratch string
	count               int
	size                units.Size
	maxStreams          int
	phase               string
	seed                uint64
	startAt             int64
}

// report is the result of one phase.
type report struct {
	Phase              string    `json:"phase"`
	MegabytesPerSecond float64   `json:"megabytes_per_second"`
	SlowestToMedian    float64   `json:"slowest_to_median_rate"`
	ClientSeconds      []float64 `json:"client_seconds"`
}

func main() {
	o := options{size: 64 << 20}
	flag.StringVar(&o.configPath, "config", "", "client configuration of the cluster")
	flag.StringVar(&o.scratch, "scratch", os.TempDir(), "directory for local files")
	flag.IntVar(&o.count, "count", 100, "number of clients")
	flag.Var(&o.size, "size", "bytes that each client transfers")
	flag.StringVar(&o.phase, "phase", "put", "put or get")
	flag.Uint64Var(&o.seed, "seed", 1, "selects the files' content and remote directory; use a new one for each put")
	flag.Int64Var(&o.startAt, "start-at", 0, "Unix time at which the transfers start (default: at once)")
	flag.IntVar(&o.maxStreams, "max-streams", 0, "limit on the streams of each client (default: none)")
	flag.Parse()
	testbed.Main("clients", o.runTransfers)
}

func (o options) runTransfers(ctx context.Context) error {
	directory, err := os.MkdirTemp(o.scratch, "depotfs-clients-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	source, remoteRoot := filepath.Join(directory, "source"), fmt.Sprint("/clients/", o.seed)
	if err := sampledata.Generate(directory, []sampledata.File{{Path: "source", Size: int64(o.size)}}, o.seed); err != nil {
		return err
	}
	clients, err := o.newClients(ctx)
	if err != nil {
		return err
	}
	formatPath := func(root string, index int) string { return fmt.Sprint(root, "/", index) }

	switch o.phase {
	case "put":
		return o.timePhase(func(index int) error {
			_, err := clients[index].Put(ctx, source, formatPath(remoteRoot, index), client.PutOptions{})
			return err
		})
	case "get":
		err = o.timePhase(func(index int) error {
			_, err := clients[index].Get(ctx, formatPath(remoteRoot, index), formatPath(directory, index), client.GetOptions{})
			return err
		})
		for index := 0; index < o.count && err == nil; index++ {
			err = sampledata.CompareContents(source, formatPath(directory, index))
		}
		return err
	default:
		return fmt.Errorf("-phase is %q, expected put or get", o.phase)
	}
}

// newClients returns clients that share no connection, each at the site of a random depot.
func (o options) newClients(ctx context.Context) ([]*client.Client, error) {
	cluster, err := testbed.ConnectTarget(ctx, o.configPath, nil)
	if err != nil {
		return nil, err
	}
	defer cluster.Admin.Close()
	clients := make([]*client.Client, o.count)
	for index := 0; index < o.count && err == nil; index++ {
		config := cluster.Config
		config.MaxStreams = o.maxStreams
		config.Site = cluster.Depots[rand.IntN(len(cluster.Depots))].Site
		clients[index], err = client.New(config)
	}
	return clients, err
}

func (o options) timePhase(transfer func(index int) error) error {
	delay := time.Until(time.Unix(o.startAt, 0))
	if o.startAt != 0 && delay < 0 {
		return fmt.Errorf("the %s phase is ready %v after its start time", o.phase, -delay)
	}
	time.Sleep(delay)
	start, seconds := time.Now(), make([]float64, o.count)
	var transfers errgroup.Group
	for index := range o.count {
		transfers.Go(func() error {
			defer func() { seconds[index] = float64(time.Since(start).Milliseconds()) / 1000 }()
			return transfer(index)
		})
	}
	if err := transfers.Wait(); err != nil {
		return fmt.Errorf("%s: %w", o.phase, err)
	}
	slowest := statistics.Percentile(seconds, 100)
	return json.NewEncoder(os.Stdout).Encode(report{
		Phase: o.phase, MegabytesPerSecond: float64(o.count) * float64(o.size) / 1e6 / slowest,
		SlowestToMedian: statistics.Percentile(seconds, 50) / slowest, ClientSeconds: seconds,
	})
}
