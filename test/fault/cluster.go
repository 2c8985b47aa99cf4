package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/fault/history"
	"github.com/suvela/depotfs/test/fault/layout"
	"github.com/suvela/depotfs/test/fault/nemesis"
)

// diskOverhead is the room on a depot's disk for its journal and its reserve, beyond twice its capacity.
const diskOverhead = 16 << 20

func startCluster(ctx context.Context, o options, l layout.Layout) (*localcluster.Cluster, error) {
	environment, err := nemesis.PrepareEnvironment(o.directory, l.MaxSyncTime)
	if err := errors.Join(err, nemesis.EnableLoopback()); err != nil {
		return nil, err
	}
	topology := new(localcluster.Topology)
	for index, site := range l.Sites {
		depots := make([]localcluster.Depot, site.DepotCount)
		for depotIndex := range depots {
			depots[depotIndex] = localcluster.Depot{
				Address:  nemesis.GetDepotAddress(index, depotIndex%site.HostCount),
				Capacity: units.Size(site.DepotCapacity), MaxLease: units.Duration(site.MaxLease),
			}
		}
		topology.Sites = append(topology.Sites, localcluster.Site{
			Name: localcluster.FormatSiteName(index), Address: nemesis.GetSiteAddress(index),
			Manager: index < l.ManagerCount, Depots: depots,
		})
	}
	cluster, err := localcluster.Up(ctx, localcluster.Options{
		Directory: filepath.Join(o.directory, "cluster"), Binary: o.binary, Environment: environment,
		Topology: topology, Replicas: layout.MinReplicas, MinLease: layout.MinLease, RepairWindow: l.RepairWindow,
	})
	if err != nil {
		return nil, err
	}
	depots := cluster.Depots()
	err = cluster.Stop(depots...)
	for _, depot := range depots {
		capacity := l.Sites[slices.Index(cluster.Sites(), depot.Site)].DepotCapacity
		err = errors.Join(err, nemesis.MountDisk(depot, 2*capacity+diskOverhead))
	}
	return cluster, errors.Join(err, cluster.Start(ctx, depots...), cluster.WaitUntilReady(ctx))
}

// checkRunning fails if one of nodes has exited by itself.
func checkRunning(nodes []localcluster.Node) error {
	for _, node := range nodes {
		if process, err := node.Directory.InspectProcess(); err != nil || !process.Running {
			return errors.Join(err, fmt.Errorf("%s has exited (log: %s)", node.Name, node.LogPath()))
		}
	}
	return nil
}

// waitForManagers returns the name of the leader, once each of managers follows it and has applied what it had at the start.
// Until then a restarted manager counts as failed, and further faults could exceed the promises.
func waitForManagers(ctx context.Context, admin *access.Connection, managers []localcluster.Node, timeout time.Duration) (leaderName string, err error) {
	group := groupclient.Client{HTTP: admin.Dialer.NewClient(identity.RoleManager), Timeout: timeout}
	for _, manager := range managers {
		group.Addresses = append(group.Addresses, manager.Address)
	}
	var requiredIndex uint64
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		replies := group.SurveyManagers(ctx)
		leader, hasLeader := groupclient.FindLeader(replies)
		requiredIndex = cmp.Or(requiredIndex, leader.Status.GetAppliedIndex())
		var states []string
		readyCount := 0
		for _, reply := range replies {
			status := reply.Status
			if hasLeader && !status.GetRecovering() && status.GetLeader() == leader.Status.GetName() && status.GetAppliedIndex() >= requiredIndex {
				readyCount++
			}
			states = append(states, fmt.Sprintf("%s: leader %q, recovering %t, applied %d of %d, error %v",
				reply.Address, status.GetLeader(), status.GetRecovering(), status.GetAppliedIndex(), status.GetLast().GetIndex(), reply.Err))
		}
		if readyCount == len(managers) {
			return leader.Status.GetName(), nil
		}
		if time.Now().After(deadline) {
			return "", fmt.Errorf("%d of %d managers are ready %v after their faults: %s", readyCount, len(managers), timeout, strings.Join(states, "; "))
		}
	}
}

// saveProfiles writes the goroutines and a CPU profile of each manager beside its log.
func saveProfiles(admin *access.Connection, managers []localcluster.Node) error {
	httpClient := admin.Dialer.NewClient(identity.RoleManager)
	httpClient.Timeout = observerTimeout
	var group errgroup.Group
	for _, manager := range managers {
		for name, query := range map[string]string{"goroutines.txt": "goroutine?debug=1", "cpu.pprof": "profile?seconds=2"} {
			group.Go(func() error {
				response, err := httpClient.Get("https://" + manager.Address + "/debug/pprof/" + query)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				profile, err := io.ReadAll(response.Body)
				return errors.Join(err, os.WriteFile(filepath.Join(string(manager.Directory), name), profile, 0o600))
			})
		}
	}
	return group.Wait()
}

// describeFreeSpace returns a manager's view of each depot, which helps to explain a missed repair, and the use of the caches.
func describeFreeSpace(ctx context.Context, admin *client.Client) string {
	depots, err := admin.ListDepots(ctx)
	if err != nil {
		return err.Error()
	}
	freeBytes := make(map[exnode.Site]int64)
	var hitBytes, missBytes int64
	for _, depot := range depots {
		hitBytes, missBytes = hitBytes+depot.CacheHitBytes, missBytes+depot.CacheMissBytes
		if depot.Online {
			freeBytes[depot.Site] += depot.FreeBytes
		}
	}
	words := []string{"MiB free at the online sites:"}
	for _, site := range slices.Sorted(maps.Keys(freeBytes)) {
		words = append(words, fmt.Sprintf("%s=%d", site, freeBytes[site]>>20))
	}
	return fmt.Sprintf("%s; the site caches have served %d MiB of hits and %d MiB of misses", strings.Join(words, " "), hitBytes>>20, missBytes>>20)
}

// logEntry is one line of a node's log.
type logEntry struct {
	Time        time.Time
	Msg         string
	Allocations []exnode.AllocationID
}

func readLog(node localcluster.Node) (entries []logEntry, err error) {
	log, err := os.ReadFile(node.LogPath())
	for line := range bytes.Lines(log) {
		if entry := (logEntry{}); json.Unmarshal(line, &entry) == nil { // a kill can leave a partial line
			entries = append(entries, entry)
		}
	}
	return entries, err
}

// readExpiries adds the expiry records in the depots' logs to the history.
func readExpiries(cluster *localcluster.Cluster, record *history.History) error {
	for _, depot := range cluster.Depots() {
		entries, err := readLog(depot)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.Msg != "allocations expired" {
				continue
			}
			for _, allocation := range entry.Allocations {
				record.Expiries = append(record.Expiries, history.Expiry{At: entry.Time.Sub(record.Start), Allocation: allocation})
			}
		}
	}
	return nil
}
