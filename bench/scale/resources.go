package main

import (
	"context"
	"errors"
	"log"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// usage is the cumulative work of a cluster.
type usage struct {
	managerTime, depotTime time.Duration
	renewalCount           float64
}

func readUsage(ctx context.Context, cluster *localcluster.Cluster) (usage, error) {
	renewalCount, metricErr := measure.SumManagerMetric(ctx, cluster, "depotfs_renewal_renewed_leases_total")
	managerTime, managerErr := sumCPUTime(cluster.Managers())
	depotTime, depotErr := sumCPUTime(cluster.Depots())
	return usage{managerTime, depotTime, renewalCount}, errors.Join(metricErr, managerErr, depotErr)
}

// reportCPU charges all the CPU time of all nodes during duration to renewal, heartbeats and audits included.
func reportCPU(ctx context.Context, cluster *localcluster.Cluster, duration time.Duration) error {
	before, err := readUsage(ctx, cluster)
	if err != nil {
		return err
	}
	_ = wait.Sleep(ctx, duration)
	after, err := readUsage(ctx, cluster)
	if err != nil {
		return err
	}
	managerSeconds, depotSeconds := (after.managerTime - before.managerTime).Seconds(), (after.depotTime - before.depotTime).Seconds()
	log.Printf("  busy cores: managers %.2f, depots %.2f", managerSeconds/duration.Seconds(), depotSeconds/duration.Seconds())
	if renewalCount := after.renewalCount - before.renewalCount; renewalCount > 0 {
		log.Printf("  %.0f renewals/s, %.2f CPU s per million", renewalCount/duration.Seconds(), (managerSeconds+depotSeconds)/renewalCount*1e6)
	}
	return nil
}

func reportTotalUsage(ctx context.Context, cluster *localcluster.Cluster) error {
	if cluster == nil {
		return nil
	}
	total, err := readUsage(ctx, cluster)
	log.Printf("  so far: %.0f renewals; CPU seconds: managers %.0f, depots %.0f", total.renewalCount, total.managerTime.Seconds(), total.depotTime.Seconds())
	return err
}

func reportMemory(cluster *localcluster.Cluster) error {
	if cluster == nil {
		return nil
	}
	depotBytes, depotErr := measure.ReadProcesses(cluster.Depots(), func(process procfs.Proc) (uint64, error) {
		memory, err := process.ProcSMapsRollup()
		return memory.PrivateClean + memory.PrivateDirty, err
	})
	managerBytes, managerErr := measure.ReadProcesses(cluster.Managers(), measure.ReadPeakMemory)
	if err := errors.Join(depotErr, managerErr); err != nil {
		return err
	}
	log.Printf("  private memory per depot: median %.1f MiB, maximum %.1f MiB; peak resident memory of a manager: %d MiB",
		float64(statistics.Percentile(depotBytes, 50))/(1<<20), float64(slices.Max(depotBytes))/(1<<20), slices.Max(managerBytes)>>20)
	return nil
}

func sumCPUTime(nodes []localcluster.Node) (time.Duration, error) {
	pids, err := measure.ListPIDs(nodes...)
	if err != nil {
		return 0, err
	}
	return measure.SumCPUTime(pids)
}
