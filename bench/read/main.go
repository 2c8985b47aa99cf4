// Command read measures the ways of reading a saved tree other than get: the
// latency of concurrent range reads, healthy and with a site paused, the
// rate of a sequential read through the mount, or the time that
// analysis libraries take from Python. It checks every byte.
package main

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	remoteRoot = "/run"
	siteCount  = 8
)

type benchmark struct {
	measuresMount, usesSiteAddresses    bool
	size                                units.Size
	runCount                            int
	directory, configPath, readerBinary string
	pythonBinary, minioBinary           string

	cluster *localcluster.Cluster
}

func main() {
	b := benchmark{size: 1 << 30}
	flag.BoolVar(&b.measuresMount, "mount", false, "compare a sequential read through the mount with get")
	flag.StringVar(&b.pythonBinary, "python", "", "time analysis libraries with this `interpreter`, which has the package; run it in the checkout's root")
	flag.StringVar(&b.minioBinary, "minio", "", "with -python, compare with this MinIO `server` too")
	flag.StringVar(&b.readerBinary, "binary", "", "depotfs binary for mount and get, instead of this checkout's")
	flag.BoolVar(&b.usesSiteAddresses, "wan", false, "use the site addresses of bench/wan, which must run this command")
	flag.Var(&b.size, "size", "total size of the tree")
	flag.IntVar(&b.runCount, "runs", 3, "repetitions, each on new data")
	flag.StringVar(&b.directory, "scratch", os.TempDir(), "directory for the cluster and the data")
	flag.StringVar(&b.configPath, "config", "", "client configuration of an existing cluster, on which to repeat the range reads -runs times")
	flag.Parse()
	testbed.Main("read", b.runMeasurements)
}

func (b *benchmark) runMeasurements(ctx context.Context) (err error) {
	if b.directory, err = os.MkdirTemp(b.directory, "depotfs-read-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	if b.configPath != "" {
		return b.measureExistingCluster(ctx)
	}
	b.cluster, err = testbed.StartCluster(ctx, b.directory, "", testbed.NewTopology(siteCount, localcluster.DefaultDepotsPerSite, b.usesSiteAddresses))
	if err != nil {
		return err
	}
	for runIndex := 0; runIndex < b.runCount && err == nil; runIndex++ {
		switch {
		case b.measuresMount:
			err = b.measureMount(ctx)
		case b.pythonBinary != "":
			err = b.measurePython(ctx)
		default:
			err = b.measureRangeReads(ctx)
		}
	}
	return errors.Join(err, b.cluster.Down())
}

func (b *benchmark) getPath(names ...string) string {
	return filepath.Join(b.directory, filepath.Join(names...))
}

func (b *benchmark) getWriterSite() exnode.Site { return b.cluster.Sites()[0] }
func (b *benchmark) getReaderSite() exnode.Site { return b.cluster.Sites()[siteCount-1] }

// saveNewData generates files in the directory "source", and saves them at remoteRoot.
func (b *benchmark) saveNewData(ctx context.Context, files []sampledata.File) error {
	source := b.getPath("source")
	if err := errors.Join(os.RemoveAll(source), sampledata.Generate(source, files, rand.Uint64())); err != nil {
		return err
	}
	writer, err := b.cluster.NewClient(b.getWriterSite())
	if err != nil {
		return err
	}
	defer writer.Close()
	_, err = writer.Put(ctx, source, remoteRoot, client.PutOptions{})
	return err
}
