package nemesis

import (
	"cmp"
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
	maxSyncStall  = shortestLease / 4
)

// Injector applies faults to a cluster, and records them.
type Injector struct {
	Cluster *localcluster.Cluster
	History *history.History
	// Directory is the argument of the call of PrepareEnvironment for the nodes.
	Directory string
	// Substitutes maps a planned kind to the kind that is injected instead, so that a seed's plan does not change.
	Substitutes map[Kind]Kind
}

// In a build with the tag "faults", each of these variables names a directory with a duration for some process IDs.
const clockOffsetsVariable, syncDelaysVariable = "DEPOTFS_CLOCK_OFFSETS", "DEPOTFS_SYNC_DELAYS"

// PrepareEnvironment returns the environment that makes nodes obey an Injector with directory.
// Apart from the faults, each sync of every node takes a random time up to syncTime.
func PrepareEnvironment(directory string, syncTime time.Duration) (environment []string, err error) {
	for _, variable := range []string{clockOffsetsVariable, syncDelaysVariable} {
		path := filepath.Join(directory, variable)
		environment, err = append(environment, variable+"="+path), errors.Join(err, os.Mkdir(path, 0o700))
	}
	return environment, errors.Join(err, os.WriteFile(filepath.Join(directory, syncDelaysVariable, "all"), []byte(syncTime.String()), 0o600))
}

// RunRound injects the faults of round, and calls check once its tracks have ended. It then heals the lasting faults.
func (i Injector) RunRound(ctx context.Context, round Round, check func() error) error {
	if depots := round.ReplacedDepots; len(depots) > 0 {
		if err := i.RunTracks(ctx, []Track{{{Kind: Wipe, Nodes: depots, DamagedDepots: depots}}}); err != nil {
			return err
		}
	}
	checked := make(chan struct{})
	var group errgroup.Group
	for _, step := range round.Lasting {
		step.Kind = cmp.Or(i.Substitutes[step.Kind], step.Kind)
		group.Go(func() error {
			return i.RecordFault(step, func() error {
				return i.runStep(ctx, step, func() error {
					<-checked
					return nil
				})
			})
		})
	}
	err := i.RunTracks(ctx, round.Tracks)
	if err == nil {
		err = check()
	}
	close(checked)
	return errors.Join(err, group.Wait())
}

// RunTracks returns when every fault has been injected and healed.
func (i Injector) RunTracks(ctx context.Context, tracks []Track) error {
	var group errgroup.Group
	for _, track := range tracks {
		group.Go(func() error {
			for _, step := range track {
				step.Kind = cmp.Or(i.Substitutes[step.Kind], step.Kind)
				waitForEnd := func() error { return wait.Sleep(ctx, step.Duration) }
				if err := i.RecordFault(step, func() error { return i.runStep(ctx, step, waitForEnd) }); err != nil {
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
	fault := history.Fault{Interval: history.Interval{From: i.History.Now()}, Description: step.String(), DamagedAddresses: listAddresses(step.DamagedDepots)}
	fmt.Printf("%6.1fs %v\n", fault.From.Seconds(), step)
	switch addresses := listAddresses(filterRole(step.Nodes, identity.RoleDepot)); {
	case slices.Contains(stoppingKinds, step.Kind):
		fault.StoppedAddresses = addresses
	case step.Kind == Partition:
		fault.IsolatedAddresses = addresses
	}
	if step.Kind == Wipe {
		fault.WipedAddresses = fault.StoppedAddresses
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
func (i Injector) runStep(ctx context.Context, step Step, waitForEnd func() error) error {
	cluster, nodes := i.Cluster, step.Nodes
	setUntilEnd := func(variable string, value time.Duration) error {
		return errors.Join(i.setDurations(nodes, variable, value), waitForEnd(), i.setDurations(nodes, variable, 0))
	}
	switch step.Kind {
	case Kill:
		return errors.Join(cluster.Kill(nodes...), waitForEnd(), cluster.Start(ctx, nodes...))
	case Lose:
		// The record ends like that of a long outage. After it, the lost depots excuse nothing.
		return errors.Join(cluster.Kill(nodes...), wait.Sleep(ctx, shortestLease*5/4))
	case Pause:
		return errors.Join(cluster.Pause(nodes...), waitForEnd(), cluster.Resume(nodes...))
	case Slow:
		var err error
		for end := time.Now().Add(step.Duration); err == nil && time.Now().Before(end); {
			err = errors.Join(cluster.Pause(nodes...), wait.Sleep(ctx, slowPauseTime), cluster.Resume(nodes...), wait.Sleep(ctx, slowRunTime))
		}
		return err
	case StarveCores:
		return i.starveCores(ctx, step)
	case StarveDisk:
		return setUntilEnd(syncDelaysVariable, maxSyncDelay)
	case StallSyncs:
		return setUntilEnd(syncDelaysVariable, maxSyncStall)
	case ExhaustInodes:
		depots := filterRole(nodes, identity.RoleDepot)
		return errors.Join(applyToDisks(depots, exhaustInodes), waitForEnd(), applyToDisks(depots, releaseInodes))
	case Wipe:
		return errors.Join(cluster.Kill(nodes...), applyToDisks(nodes, emptyDirectory), waitForEnd(), cluster.Start(ctx, nodes...))
	case RollBack:
		return errors.Join(
			cluster.Kill(nodes...), applyToDisks(nodes, saveCopy), cluster.Start(ctx, nodes...), waitForEnd(),
			cluster.Kill(nodes...), applyToDisks(nodes, restoreCopy), cluster.Start(ctx, nodes...))
	case Corrupt:
		return errors.Join(applyToDataFiles(nodes, corruptFile), waitForEnd())
	case Purge:
		return errors.Join(applyToDataFiles(nodes, os.Remove), waitForEnd())
	case Truncate:
		return errors.Join(applyToDataFiles(nodes, halveFile), waitForEnd())
	case Fill:
		return errors.Join(applyToDisks(nodes, fillDisk), waitForEnd(), applyToDisks(nodes, removeFiller))
	case StepClockBack:
		return setUntilEnd(clockOffsetsVariable, -clockStep)
	case StepClockForward:
		return setUntilEnd(clockOffsetsVariable, clockStep)
	default:
		return errors.Join(addFirewallRules(step, cluster.Depots()), waitForEnd(), removeFirewallRules(step))
	}
}

func (i Injector) setDurations(nodes []localcluster.Node, variable string, value time.Duration) error {
	for _, node := range nodes {
		process, err := node.Directory.InspectProcess()
		if err == nil {
			err = os.WriteFile(filepath.Join(i.Directory, variable, strconv.Itoa(process.PID)), []byte(value.String()), 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
