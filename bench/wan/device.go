//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/bench/internal/wan"
)

const (
	deviceName = "wan0"
	queueCount = 4
)

// openDevice returns the descriptors of a TUN device's queues. The device offloads segmentation, as
// a network card does, so one read or write moves a whole burst of packets.
func openDevice() (queues []int, err error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	for range queueCount {
		queue, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE | unix.IFF_VNET_HDR)
		if err := unix.IoctlIfreq(queue, unix.TUNSETIFF, request); err != nil {
			return nil, err
		}
		queues = append(queues, queue)
	}
	return queues, unix.IoctlSetInt(queues[0], unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
}

// configureRoutes sends traffic between hosts to the device, although both addresses are local.
func configureRoutes(layout wan.Layout, mtu int, congestion string) error {
	var script strings.Builder
	fmt.Fprintf(&script, `link set lo up
link set %[1]s mtu %[2]d txqueuelen 20000 up
rule add pref 10 iif %[1]s lookup local
rule add pref 40 lookup local
rule delete pref 0
`, deviceName, mtu)
	for _, prefix := range wan.Networks {
		fmt.Fprintf(&script, "route add %[1]s dev %[2]s table 100 congctl lock %[3]s\n", prefix, deviceName, congestion)
		fmt.Fprintf(&script, "rule add pref 20 to %s lookup 100\n", prefix)
	}
	for _, site := range layout.Sites {
		for _, host := range site.Hosts {
			fmt.Fprintf(&script, "address add %[1]s/32 dev %[2]s\nrule add pref 15 from %[1]s to %[1]s lookup local\n", host.Address, deviceName)
		}
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(script.String())
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	const settings = "/proc/sys/net/ipv4/conf/"
	return errors.Join(
		os.WriteFile(settings+"all/accept_local", []byte("1"), 0),
		os.WriteFile(settings+"all/rp_filter", []byte("0"), 0),
		os.WriteFile(settings+deviceName+"/rp_filter", []byte("0"), 0),
	)
}
