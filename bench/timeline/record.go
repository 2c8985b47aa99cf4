package main

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/wait"
)

const sampleInterval = 500 * time.Millisecond

// record is one machine's part of a job.
type record struct {
	Name, Role         string
	LinkRate, DiskRate float64 // bytes per second; zero if there is no limit
	HasCommand         bool
	Failure            string
	Samples            []sample
}

// sample holds counters that only rise.
type sample struct {
	Time                     time.Time
	BusySeconds, CoreSeconds float64
	SentBytes, ReceivedBytes float64
	ReadBytes, WrittenBytes  float64
	DiskStallSeconds         float64 // in which some task waited for a disk
}

func recordMachine(arguments []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	role, output := flags.String("role", "", "group of machines in the report"), flags.String("output", "timeline.json", "output `file`")
	mbit, diskMiB := flags.Float64("mbit", 0, "rate of the link"), flags.Float64("disk-mib", 0, "rate of the disk, in MiB/s")
	interfaceName, diskName := flags.String("interface", "eth0", "network interface"), flags.String("disk", "sda", "block device")
	_ = flags.Parse(arguments) // it exits on an error
	name, err := os.Hostname()
	if err != nil {
		return err
	}
	result := record{Name: name, Role: *role, LinkRate: *mbit * 1e6 / 8, DiskRate: *diskMiB * (1 << 20), HasCommand: flags.NArg() > 0}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	commandErr := make(chan error, 1)
	if result.HasCommand {
		command := exec.CommandContext(ctx, flags.Arg(0), flags.Args()[1:]...)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		go func() {
			commandErr <- command.Run()
			stop()
		}()
	} else {
		commandErr <- nil
	}
	for isLast := false; ; isLast = wait.Sleep(ctx, sampleInterval) != nil {
		next, err := readSample(*interfaceName, *diskName)
		if err != nil {
			return err
		}
		if result.Samples = append(result.Samples, next); isLast {
			break
		}
	}
	if err = <-commandErr; err != nil {
		result.Failure = err.Error()
	}
	return errors.Join(err, jsonfile.Write(*output, result))
}

func readSample(interfaceName, diskName string) (sample, error) {
	proc, procErr := procfs.NewDefaultFS()
	block, blockErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, blockErr); err != nil {
		return sample{}, err
	}
	stat, statErr := proc.Stat()
	interfaces, netErr := proc.NetDev()
	disk, _, diskErr := block.SysBlockDeviceStat(diskName)
	pressure, pressureErr := proc.PSIStatsForResource("io")
	link, found := interfaces[interfaceName]
	if !found {
		netErr = errors.Join(netErr, errors.New("there is no network interface "+interfaceName))
	}
	if err := errors.Join(statErr, netErr, diskErr, pressureErr); err != nil {
		return sample{}, err
	}
	const sectorSize = 512
	cpu := stat.CPUTotal
	busySeconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	return sample{
		Time: time.Now(), BusySeconds: busySeconds, CoreSeconds: busySeconds + cpu.Idle + cpu.Iowait + cpu.Steal,
		SentBytes: float64(link.TxBytes), ReceivedBytes: float64(link.RxBytes),
		ReadBytes: float64(disk.ReadSectors * sectorSize), WrittenBytes: float64(disk.WriteSectors * sectorSize),
		DiskStallSeconds: float64(pressure.Some.Total) / 1e6,
	}, nil
}
