package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"time"

	"github.com/prometheus/procfs"

	"github.com/suvela/depotfs/internal/base/wait"
)

// host reads the kernel's counters for this machine.
type host struct {
	procfs.FS
	interfaceName string
}

// hostSample holds counters that only rise.
type hostSample struct{ ReceivedBytes, SentBytes, BusySeconds, IdleSeconds, Connections float64 }

func openHost(name string) (*host, error) {
	own, err := net.ResolveIPAddr("ip4", name)
	interfaces, listErr := net.Interfaces()
	fileSystem, openErr := procfs.NewDefaultFS()
	if err := errors.Join(err, listErr, openErr); err != nil {
		return nil, err
	}
	for _, candidate := range interfaces {
		addresses, err := candidate.Addrs()
		if err != nil {
			return nil, err
		}
		for _, address := range addresses {
			if address.(*net.IPNet).Contains(own.IP) {
				return &host{fileSystem, candidate.Name}, nil
			}
		}
	}
	return nil, fmt.Errorf("no network interface has the address of %s", name)
}

// collectSamples reads the counters now, each second, and when ctx ends.
func (h *host) collectSamples(ctx context.Context) []hostSample {
	samples := []hostSample{h.readSample()}
	for wait.Sleep(ctx, time.Second) == nil {
		samples = append(samples, h.readSample())
	}
	return append(samples, h.readSample())
}

func (h *host) readSample() hostSample {
	devices, deviceErr := h.NetDev()
	stat, statErr := h.Stat()
	self, selfErr := h.Self()
	snmp, snmpErr := self.Snmp()
	if err := errors.Join(deviceErr, statErr, selfErr, snmpErr); err != nil {
		log.Fatal(err)
	}
	device, cpu := devices[h.interfaceName], stat.CPUTotal
	return hostSample{
		ReceivedBytes: float64(device.RxBytes), SentBytes: float64(device.TxBytes),
		BusySeconds: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, IdleSeconds: cpu.Idle + cpu.Iowait,
		Connections: *snmp.ActiveOpens,
	}
}
