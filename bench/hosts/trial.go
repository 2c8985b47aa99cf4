//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/harddisk"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// setupFactor speeds up links and disks during work that is not measured.
const setupFactor = 100

// clusterFlags has, for some scenarios, further flags of "cluster up".
var clusterFlags = map[string]func() []string{}

// trial is one run of a scenario with one binary, on a cluster of its own.
type trial struct {
	*localcluster.Cluster
	wan.Control
	ctx       context.Context
	directory string
	network   network
	depots    [][]localcluster.Node // by the indexes of the site and the depot

	mutex   sync.Mutex
	figures []figure
}

type figure struct {
	Name  string
	Value float64
}

func runTrial(ctx context.Context, name, binary, directory string) (err error) {
	s := scenarios[name]
	t := &trial{ctx: ctx, directory: directory, network: s.buildNetwork()}
	defer func() { err = errors.Join(err, jsonfile.Write(t.joinPath(figuresFile), t.figures)) }()
	if t.Control, err = wan.Connect(); err != nil {
		return err
	}
	if p := peers[filepath.Base(binary)]; p != nil {
		sites, found := map[string][]int{"disks": nil, "deliver": followerSites}[name]
		if !found {
			return fmt.Errorf("the scenario for %s is %s, expected disks or deliver", binary, name)
		}
		return runPeerTrial(t, p, binary, sites)
	}
	defer func() {
		if t.Cluster != nil {
			err = errors.Join(err, t.ScaleResources("*/*", setupFactor), t.Kill(t.Nodes()...), t.saveLogs())
		}
	}()
	if err := t.runUnmeasured(func() error { return t.startCluster(binary, clusterFlags[name]) }); err != nil {
		return err
	}
	return s.run(t)
}

// runUnmeasured runs a step on fast links and disks, and then empties the depots' page caches.
func (t *trial) runUnmeasured(step func() error) error {
	return errors.Join(t.ScaleResources("*/*", setupFactor), step(), t.evictDepotFiles(), t.ScaleResources("*/*", 1))
}

// startCluster moves each depot to its host and its disk after the creation, which works with every release.
func (t *trial) startCluster(binary string, listFlags func() []string) (err error) {
	topology := &localcluster.Topology{}
	for index, s := range t.network {
		entry := localcluster.Site{Name: localcluster.FormatSiteName(index), Address: getAddress(index, 1), Manager: s.hasManager}
		for _, d := range s.depots {
			entry.Depots = append(entry.Depots, localcluster.Depot{Capacity: units.Size(d.capacity)})
		}
		topology.Sites = append(topology.Sites, entry)
	}
	var flags []string
	if listFlags != nil {
		flags = listFlags()
	}
	if t.Cluster, err = testbed.CreateClusterWithFlags(t.ctx, t.directory, binary, topology, flags...); err != nil {
		return err
	}
	if err := t.Stop(t.Depots()...); err != nil {
		return err
	}
	var moves errgroup.Group
	moves.SetLimit(8)
	remaining := t.Depots()
	for siteIndex, s := range t.network {
		t.depots, remaining = append(t.depots, remaining[:len(s.depots)]), remaining[len(s.depots):]
		for index, d := range s.depots {
			member := &t.depots[siteIndex][index]
			if err := t.MoveNode(member, getDepotAddress(siteIndex, index)); err != nil {
				return err
			}
			if d.diskRate > 0 {
				moves.Go(func() error {
					return harddisk.MoveToImage(member.DataDirectory(), wan.GetImagePath(getDepotAddress(siteIndex, index)))
				})
			}
		}
		for index := range s.clientCount {
			moves.Go(func() error { return t.writeClientConfig(host{siteIndex, index}) })
		}
	}
	if err := moves.Wait(); err != nil {
		return err
	}
	return errors.Join(t.Start(t.ctx, t.Depots()...), t.WaitUntilReady(t.ctx))
}

func (t *trial) getConfigPath(h host) string { return t.joinPath(h.getAddress().String() + ".json") }

func (t *trial) writeClientConfig(h host) error {
	config, err := client.LoadConfig(t.ClientConfigPath(localcluster.FormatSiteName(h.siteIndex)))
	if err != nil {
		return err
	}
	config.SourceAddress = h.getAddress()
	return config.Save(t.getConfigPath(h))
}

func (t *trial) evictDepotFiles() error {
	var evictions errgroup.Group
	for _, depots := range t.depots {
		for _, member := range depots {
			evictions.Go(func() error { return harddisk.EvictFiles(member.DataDirectory()) })
		}
	}
	return evictions.Wait()
}

func (t *trial) saveLogs() error {
	if *logDirectory == "" {
		return nil
	}
	err := os.MkdirAll(*logDirectory, 0o700)
	for _, member := range t.Nodes() {
		log, readErr := os.ReadFile(member.LogPath())
		err = errors.Join(err, readErr, os.WriteFile(filepath.Join(*logDirectory, member.Name+".log"), log, 0o600))
	}
	return err
}

func (t *trial) joinPath(name string) string { return filepath.Join(t.directory, name) }

func (t *trial) addFigure(name string, value float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.figures = append(t.figures, figure{name, value})
	if *isVerbose {
		fmt.Printf("    %s: %.2f\n", name, value)
	}
}

// addTime records a duration, and bound as a percentage of it.
func (t *trial) addTime(name string, elapsed, bound time.Duration) {
	t.addFigure(name+", s", elapsed.Seconds())
	t.addFigure(name+", % of the bound", 100*bound.Seconds()/elapsed.Seconds())
}
