// Command clients measures many clients that transfer at once on an existing
// cluster. Each saves one new file, and later downloads and compares it.
//
//	go run ./bench/clients -config FILE [-count 100] [-size 64MiB]
//
// To spread the clients over several machines, give each the same -put-at and -get-at.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/sampledata"
	"github.com/suvela/depotfs/internal/units"
)

type options struct {
	configPath, scratch string
	count               int
	size                units.Size
	putAt, getAt        int64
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
	flag.Int64Var(&o.putAt, "put-at", 0, "Unix time at which the uploads start (default: at once)")
	flag.Int64Var(&o.getAt, "get-at", 0, "Unix time at which the downloads start (default: after the uploads)")
	flag.Parse()
	testbed.Main("clients", o.runTransfers)
}

func (o options) runTransfers(ctx context.Context) error {
	directory, err := os.MkdirTemp(o.scratch, "depotfs-clients-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	source, remoteRoot := filepath.Join(directory, "source"), "/clients/"+rand.Text()
	if err := sampledata.Generate(directory, []sampledata.File{{Path: "source", Size: int64(o.size)}}, mathrand.Uint64()); err != nil {
		return err
	}
	clients, err := o.newClients(ctx)
	if err != nil {
		return err
	}
	formatPath := func(root string, index int) string { return fmt.Sprint(root, "/", index) }

	err = o.timePhase("put", o.putAt, func(index int) error {
		_, err := clients[index].Put(ctx, source, formatPath(remoteRoot, index), client.PutOptions{})
		return err
	})
	if err != nil {
		return err
	}
	err = o.timePhase("get", o.getAt, func(index int) error {
		// Each client reads another's file, so the first replica is not at its own site.
		_, err := clients[(index+1)%o.count].Get(ctx, formatPath(remoteRoot, index), formatPath(directory, index), client.GetOptions{})
		return err
	})
	for index := 0; index < o.count && err == nil; index++ {
		err = sampledata.Compare(source, formatPath(directory, index))
	}
	_, removeErr := clients[0].Remove(ctx, remoteRoot, client.RemoveOptions{Recursive: true})
	return errors.Join(err, removeErr)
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
		config.Site = cluster.Depots[mathrand.IntN(len(cluster.Depots))].Site
		clients[index], err = client.New(config)
	}
	return clients, err
}

func (o options) timePhase(name string, startAt int64, transfer func(index int) error) error {
	delay := time.Until(time.Unix(startAt, 0))
	if startAt != 0 && delay < 0 {
		return fmt.Errorf("the %s phase is ready %v after its start time", name, -delay)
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
		return fmt.Errorf("%s: %w", name, err)
	}
	slowest := measure.Percentile(seconds, 100)
	return json.NewEncoder(os.Stdout).Encode(report{
		Phase: name, MegabytesPerSecond: float64(o.count) * float64(o.size) / 1e6 / slowest,
		SlowestToMedian: measure.Percentile(seconds, 50) / slowest, ClientSeconds: seconds,
	})
}
