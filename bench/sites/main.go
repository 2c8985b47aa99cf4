// Command sites measures a whole collaboration, with one site on each machine. Start it on every
// machine, with the same arguments apart from -index. It does not shape the network: the file gives
// the rates that the machines' links have. Each run starts a new cluster with each binary in turn,
// and every downloaded byte is compared. The first machine prints each workload beside its bound.
//
//	go run ./bench/sites -network FILE -index N -binary OLD,NEW [-runs 3] [-scale 1] WORKLOAD...
//
// FILE lists the sites: [{"host": "a.example", "mbit": 800, "depots": 30, "manager": true, "writer": true}, ...].
//
//	tcp        the volume of writers over plain TCP, with one connection for each pair of sites
//	writers    each writer saves what its link carries in 10 s
//	peak       the same, beside two readers for each site, of earlier runs chosen by Zipf's law
//	broadcast  the slowest site of the faster half saves 1 GiB, which the rest of that half follow
//	lone       the fastest site saves 1 GiB, and then the next one downloads it
//	fill       each site fills 70% of its own depots, so that writers then ends near 80%
//	loss       peak with a tenth of the depots dead, and the leader's site stopped after 10 s; it must come last
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
)

var (
	networkPath   = flag.String("network", "", "JSON `file` that lists the sites")
	siteIndex     = flag.Int("index", 0, "this machine's index in that list")
	binaries      = flag.String("binary", "depotfs", "comma-separated depotfs binaries, which take turns")
	runCount      = flag.Int("runs", 3, "runs of each binary")
	scale         = flag.Float64("scale", 1, "factor for every size")
	dataDirectory = flag.String("dir", os.TempDir(), "`directory` for the nodes' data")
	userDirectory = flag.String("user-dir", os.TempDir(), "`directory` for the clients' files")
	logDirectory  = flag.String("logs", ".", "`directory` for the logs of this machine's nodes")
	isVerbose     = flag.Bool("v", false, "print each site's commands and its link's use in each second")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, flag.Args())
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context, workloadNames []string) error {
	for _, name := range workloadNames {
		if workloads[name] == nil {
			return fmt.Errorf("unknown workload %q", name)
		}
	}
	sites, err := loadNetwork(*networkPath)
	if err != nil {
		return err
	}
	if *siteIndex < 0 || *siteIndex >= len(sites) {
		return fmt.Errorf("-index is %d, but there are %d sites", *siteIndex, len(sites))
	}
	machines, err := joinGroup(sites, *siteIndex)
	if err != nil {
		return err
	}
	defer machines.close()
	for run := range *runCount {
		for binary := range strings.SplitSeq(*binaries, ",") {
			current := &trial{group: machines, binary: binary, seed: uint64(run), label: fmt.Sprintf("%s-%d", filepath.Base(binary), run+1)}
			if err := current.run(ctx, workloadNames); err != nil {
				machines.abort(err)
				return err
			}
		}
	}
	return nil
}
