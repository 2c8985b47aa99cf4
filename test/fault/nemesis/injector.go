package nemesis

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	clockStep = 100 * time.Hour
	// A slow node runs for slowRunTime out of every slowRunTime+slowPauseTime.
	slowRunTime   = 5 * time.Millisecond
	slowPauseTime = 200 * time.Millisecond
)

// Injector applies faults to a cluster, and records them.
type Injector struct {
	Cluster *localcluster.Cluster
	History *history.History
	// ClockDirectory is the nodes' DEPOTFS_CLOCK_OFFSETS.
	ClockDirectory string
}

// RunTracks returns when every fault has been injected and healed.
func (i Injector) RunTracks(ctx context.Context, tracks []Track) error {
	var group errgroup.Group
	for _, track := range tracks {
		group.Go(func() error {
			for _, step := range track {
				if err := i.RecordFault(step, func() error { return i.runStep(ctx, step) }); err != nil {
					return err
				}
				time.Sleep(step.Recovery)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// RecordFault enters step into the history, as lasting for as long as run does.
func (i Injector) RecordFault(step Step, run func() error) error {
	fault := history.Fault{Interval: history.Interval{From: i.History.Now()}, Description: step.String()}
	fmt.Printf("%6.1fs %v\n", fault.From.Seconds(), step)
	for _, depot := range filterRole(step.Nodes, identity.RoleDepot) {
		if step.IsDamaging {
			fault.DamagedAddresses = append(fault.DamagedAddresses, depot.Address)
		}
		if slices.Contains(stoppingKinds, step.Kind) {
			fault.StoppedAddresses = append(fault.StoppedAddresses, depot.Address)
		}
	}
	err := run()
	fault.To = i.History.Now()
	history.Append(i.History, &i.History.Faults, fault)
	if err != nil {
		return fmt.Errorf("%v: %w", step, err)
	}
	return nil
}

// runStep evaluates the arguments of each errors.Join in order: inject, wait, heal.
func (i Injector) runStep(ctx context.Context, step Step) error {
	cluster, nodes := i.Cluster, step.Nodes
	switch step.Kind {
	case Kill:
		return errors.Join(cluster.Kill(nodes...), wait.Sleep(ctx, step.Duration), cluster.Start(ctx, nodes...))
	case Pause:
		return i.pauseNodes(ctx, nodes, step.Duration)
	case Slow:
		var err error
		for end := time.Now().Add(step.Duration); err == nil && time.Now().Before(end); {
			err = errors.Join(i.pauseNodes(ctx, nodes, slowPauseTime), wait.Sleep(ctx, slowRunTime))
		}
		return err
	case Wipe:
		return errors.Join(cluster.Kill(nodes...), applyToDisks(nodes, emptyDirectory), wait.Sleep(ctx, step.Duration), cluster.Start(ctx, nodes...))
	case RollBack:
		return errors.Join(
			cluster.Kill(nodes...), applyToDisks(nodes, saveCopy), cluster.Start(ctx, nodes...), wait.Sleep(ctx, step.Duration),
			cluster.Kill(nodes...), applyToDisks(nodes, restoreCopy), cluster.Start(ctx, nodes...))
	case Corrupt:
		return errors.Join(applyToDisks(nodes, corruptReplicas), wait.Sleep(ctx, step.Duration))
	case Fill:
		return errors.Join(applyToDisks(nodes, fillDisk), wait.Sleep(ctx, step.Duration), applyToDisks(nodes, removeFiller))
	case StepClockBack:
		return errors.Join(i.setClocks(nodes, -clockStep), wait.Sleep(ctx, step.Duration), i.setClocks(nodes, 0))
	case StepClockForward:
		return errors.Join(i.setClocks(nodes, clockStep), wait.Sleep(ctx, step.Duration), i.setClocks(nodes, 0))
	default:
		return errors.Join(addFirewallRules(step), wait.Sleep(ctx, step.Duration), removeFirewallRules(step))
	}
}

func (i Injector) pauseNodes(ctx context.Context, nodes []localcluster.Node, duration time.Duration) error {
	return errors.Join(i.Cluster.Pause(nodes...), wait.Sleep(ctx, duration), i.Cluster.Resume(nodes...))
}

func (i Injector) setClocks(nodes []localcluster.Node, offset time.Duration) error {
	for _, node := range nodes {
		process, err := node.Directory.InspectProcess()
		if err == nil {
			err = os.WriteFile(filepath.Join(i.ClockDirectory, strconv.Itoa(process.PID)), []byte(offset.String()), 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
