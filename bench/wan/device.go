//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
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

// configureRoutes sends traffic between sites to the device, although both addresses are local.
func configureRoutes(mtu int, congestion string) error {
	var script strings.Builder
	fmt.Fprintf(&script, `link set lo up
link set %[1]s mtu %[2]d txqueuelen 20000 up
route add 192.0.2.0/24 dev %[1]s table 100 congctl lock %[3]s
rule add pref 10 iif %[1]s lookup local
rule add pref 20 to 192.0.2.0/24 lookup 100
rule add pref 40 lookup local
rule delete pref 0
`, deviceName, mtu, congestion)
	for site := 1; site <= siteCount; site++ {
		fmt.Fprintf(&script, "address add 192.0.2.%[1]d/32 dev %[2]s\nrule add pref 15 from 192.0.2.%[1]d to 192.0.2.%[1]d lookup local\n", site, deviceName)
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
