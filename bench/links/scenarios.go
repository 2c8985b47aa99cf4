//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

type scenario struct {
	name, description string
	network           string // the flags of bench/wan
	depotsPerSite     int
	siteCount         int // if set, this many sites all have depots
	hasManyClients    bool
	run               func(*trial) error
}

const (
	roundTrip      = 80 * time.Millisecond
	lossyNetwork   = "-mbit 400 -loss 0.001"
	unequalNetwork = "-mbit 1000 -site 5:100:220ms -site 6:50"
	// maxRunSize keeps a run, its three replicas and a download within 40 GiB.
	maxRunSize = 8 << 30
)

var scenarios = []scenario{
	{name: "lossy", description: "400 Mbit/s, 0.1% loss", network: lossyNetwork, run: measurePutAndGet},
	{name: "followers", description: "the same, with three readers that follow the put", network: lossyNetwork, run: measureFollowers},
	{name: "unequal", description: "1 Gbit/s; two of six sites have a tenth and a twentieth of that", network: unequalNetwork, run: measurePutAndGet},
	{name: "fast", description: "4 Gbit/s, large packets", network: "-mbit 4000 -mtu 60000", run: measurePutAndGet},
	{name: "slow-disks", description: "2 Gbit/s; depots on disks of 150 MiB/s and 200 IOPS", network: "-mbit 2000", run: measureSlowDisks},
	{name: "new-process", description: "1 Gbit/s; one file of 1 kB, and one of 100 MiB", network: "-mbit 1000", run: measureNewProcess},
	{name: "outputs", description: "500 Mbit/s; 16 outputs of 48 MiB, one command each, two at a time, fetched at two sites", network: "-mbit 500", run: measureOutputs},
	{name: "outputs-depots", description: "the same, with depots at the clients' sites", network: "-mbit 500", siteCount: firstReaderIndex + readerCount, run: measureOutputs},
	{name: "lossy-depots", description: "lossy, with depots at the clients' sites", network: lossyNetwork, siteCount: firstReaderIndex + readerCount, run: measurePutAndGet},
	{name: "real-data", description: "100 Mbit/s; copies of the directory -data, which may compress", network: "-mbit 100", run: measureRealData},
	{name: "site-cache", description: "100 Mbit/s; eight readers of one run at a site with depots, and a later one", network: "-mbit 100", run: measureSiteCache},
	{name: "lossy-cache", description: "the same with 0.1% loss", network: "-mbit 100 -loss 0.001", run: measureSiteCache},
	{name: "slow-cache", description: "400 Mbit/s; the depots at the reader's site have a fifth of that", network: "-mbit 400 -rtt 159ms -site 6:80:1ms -site 8:400:1ms", run: measureSlowCache},
	{name: "many-writers", description: "100 Mbit/s; 100 writers of 4 MiB at four sites", network: "-mbit 100", hasManyClients: true, run: measureManyWriters},
	{name: "many-sites", description: "40 sites of 1 to 100 Mbit/s and 10 to 200 ms; 20 writers, and 80 readers of a few busy runs", network: formatManySiteNetwork(), depotsPerSite: 1, siteCount: manySiteCount, hasManyClients: true, run: measureManySites},
	{name: "lossy-faults", description: "lossy, with a tenth of the depots silent and a site lost on the way", network: lossyNetwork, depotsPerSite: 5, run: measureFaults},
	{name: "unequal-faults", description: "unequal, with the same faults", network: unequalNetwork, depotsPerSite: 5, run: measureFaults},
}

// measurePut saves source, and records the figures under name.
func (t *trial) measurePut(name string, source tree) error {
	elapsed, repeatedPercent, err := t.putTree(source)
	t.addTransfer(name, source.size, elapsed, t.roofline.put)
	t.addFigure(name+", % sent again", repeatedPercent)
	return err
}

func (t *trial) measureGet(name string, source tree) error {
	elapsed, err := t.getTree(source, 0)
	t.addTransfer(name, source.size, elapsed, t.roofline.get)
	return errors.Join(err, t.checkDownloads(source, 1))
}

func measurePutAndGet(t *trial) error {
	source, err := t.generateRun("run", maxRunSize)
	if err == nil {
		err = t.measurePut("put", source)
	}
	if err != nil {
		return err
	}
	return t.measureGet("get", source)
}

func measureFollowers(t *trial) error {
	source, err := t.generateRun("run", maxRunSize)
	if err != nil {
		return err
	}
	var readers errgroup.Group
	durations := make([]time.Duration, readerCount)
	for index := range readerCount {
		readers.Go(func() (err error) {
			durations[index], err = t.getTree(source, index, "--follow")
			return err
		})
	}
	err = errors.Join(t.measurePut("put", source), readers.Wait())
	t.addTransfer("delivery", source.size, slices.Max(durations), t.roofline.put)
	return errors.Join(err, t.checkDownloads(source, readerCount))
}

func measureSlowDisks(t *trial) (err error) {
	restoreDisks, err := t.slowDownDisks(150<<20, 200)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, restoreDisks()) }()
	first, firstErr := t.generateRun("first", maxRunSize/2)
	second, secondErr := t.generateRun("second", maxRunSize/2)
	if err := errors.Join(firstErr, secondErr, t.measurePut("put", first)); err != nil {
		return err
	}
	var reader errgroup.Group
	reader.Go(func() error {
		_, err := t.getTree(first, 0)
		return err
	})
	return errors.Join(t.measurePut("put beside a reader", second), reader.Wait(), t.checkDownloads(first, 1))
}

// measureNewProcess times the second command of each kind on a host, since the first may leave a cache.
func measureNewProcess(t *trial) error {
	for index, size := range []int64{1000, 1000, 100 << 20} {
		source, err := t.generateTree(fmt.Sprint("file-", index), []sampledata.File{{Path: "data", Size: size}})
		if err != nil {
			return err
		}
		remotePath, download := "/"+source.name, t.getDownloadPath(source, 0)
		_, putTime, putErr := t.runClient(writerIndex, "put", t.joinPath(source.name+"/data"), remotePath)
		_, getTime, getErr := t.runClient(firstReaderIndex, "get", remotePath, download+"/data")
		if err := errors.Join(putErr, getErr, t.checkDownloads(source, 1)); err != nil {
			return err
		}
		switch index {
		case 1:
			t.addFigure("put of 1 kB, round trips", putTime.Seconds()/roundTrip.Seconds())
			t.addFigure("get of 1 kB, round trips", getTime.Seconds()/roundTrip.Seconds())
		case 2:
			t.addTransfer("put of 100 MiB", size, putTime, t.roofline.put)
			t.addTransfer("get of 100 MiB", size, getTime, t.roofline.get)
		}
	}
	return nil
}

func measureOutputs(t *trial) (err error) {
	const outputCount, outputSize, commandsAtOnce, readerCount = 16, 48 << 20, 2, 2
	outputs := make([]tree, outputCount)
	for index := range outputs {
		if outputs[index], err = t.generateTree(fmt.Sprint("output-", index), sampledata.PlanUniform(8, outputSize/8)); err != nil {
			return err
		}
	}
	var writer, handoffs errgroup.Group
	var readers [readerCount]errgroup.Group
	writer.SetLimit(commandsAtOnce)
	for index := range readers {
		readers[index].SetLimit(commandsAtOnce)
	}
	startedAt := time.Now()
	for _, output := range outputs {
		writer.Go(func() error {
			_, _, err := t.putTree(output)
			for index := range readers {
				handoffs.Go(func() error {
					readers[index].Go(func() error {
						_, err := t.getTree(output, index)
						return err
					})
					return nil
				})
			}
			return err
		})
	}
	err = writer.Wait()
	t.addTransfer("put", outputCount*outputSize, time.Since(startedAt), t.roofline.put)
	err = errors.Join(err, handoffs.Wait(), readers[0].Wait(), readers[1].Wait())
	t.addTransfer("delivery", outputCount*outputSize, time.Since(startedAt), t.roofline.put)
	for _, output := range outputs {
		err = errors.Join(err, t.checkDownloads(output, readerCount))
	}
	return err
}

// measureFaults pauses nodes instead of killing them, so that they time out as a lost machine does.
// The lost site is a fast one, and has a manager.
func measureFaults(t *trial) error {
	source, err := t.generateRun("run", maxRunSize)
	if err != nil {
		return err
	}
	lostSite := localcluster.FormatSiteName(rand.IntN(4))
	depots := slices.DeleteFunc(t.Depots(), func(depot localcluster.Node) bool { return depot.Site == lostSite })
	rand.Shuffle(len(depots), func(i, j int) { depots[i], depots[j] = depots[j], depots[i] })
	if err := t.Pause(depots[:len(t.Depots())/10]...); err != nil {
		return err
	}
	var fault errgroup.Group
	fault.Go(func() error {
		time.Sleep(time.Duration(float64(source.size) / t.roofline.put / 2 * float64(time.Second)))
		return t.Pause(t.NodesAt(lostSite)...)
	})
	if err := errors.Join(t.measurePut("put", source), fault.Wait()); err != nil {
		return err
	}
	return errors.Join(t.measureGet("get", source), t.Resume(t.Nodes()...))
}
