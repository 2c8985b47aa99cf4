// Package measure has the instruments that the benchmarks share.
package measure

import (
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/node/localcluster"
)

// ListPIDs returns the process IDs of running nodes.
func ListPIDs(nodes ...localcluster.Node) ([]int, error) {
	pids := make([]int, len(nodes))
	for index, node := range nodes {
		process, err := node.Directory.InspectProcess()
		if err != nil {
			return nil, err
		}
		pids[index] = process.PID
	}
	return pids, nil
}

// SumCPUTime returns the user and system time that the processes have used so far.
func SumCPUTime(pids []int) (time.Duration, error) {
	var seconds float64
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		stat, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

// ReadProcesses returns one value for the process of each running node.
func ReadProcesses(nodes []localcluster.Node, readValue func(procfs.Proc) (uint64, error)) ([]uint64, error) {
	pids, err := ListPIDs(nodes...)
	if err != nil {
		return nil, err
	}
	values := make([]uint64, len(nodes))
	for index, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		if values[index], err = readValue(process); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// ReadPeakMemory returns the largest resident set that a process has had, in bytes.
func ReadPeakMemory(process procfs.Proc) (uint64, error) {
	status, err := process.NewStatus()
	return status.VmHWM, err
}

// WarmMemory touches and releases size bytes. A virtual machine that has
// returned free pages to its host is many times slower on their next use,
// which would otherwise dominate a transfer that starts right afterwards.
func WarmMemory(size int64) error {
	if size == 0 {
		return nil
	}
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	for chunk := range slices.Chunk(memory, 256<<20) {
		group.Go(func() {
			for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
				chunk[offset] = 1
			}
		})
	}
	group.Wait()
	return unix.Munmap(memory)
}
