//go:build linux

// Command wan runs a command in a private network namespace that emulates a
// wide-area network. The addresses 192.0.2.1 to 192.0.2.64 are sites. Packets
// between two of them cross a TUN device, where they are rate limited, delayed
// and dropped, so the kernel's real TCP is measured. It needs iproute2.
//
//	go run ./bench/wan -rtt 80ms -loss 0.001 -mbit 500 COMMAND [ARGUMENT...]
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "wan0"
	siteCount  = 64
)

func main() {
	var config linkConfig
	flag.DurationVar(&config.roundTrip, "rtt", 80*time.Millisecond, "round-trip time between sites")
	flag.Float64Var(&config.lossRate, "loss", 0, "fraction of packets lost in each direction")
	flag.Float64Var(&config.megabits, "mbit", 500, "capacity of each site's uplink and downlink, in Mbit/s")
	mtu := flag.Int("mtu", 9000, "largest packet, in bytes")
	flag.Parse()
	if err := runInNetwork(config, *mtu, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "wan:", err)
		os.Exit(1)
	}
}

func runInNetwork(config linkConfig, mtu int, arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("expected a command to run")
	}
	// Only this thread, and the processes that it starts, enter the namespace.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf(`create a network namespace (run as root or under "unshare -r"): %w`, err)
	}
	device, err := openDevice()
	if err != nil {
		return fmt.Errorf("create a TUN device: %w", err)
	}
	if err := configureRoutes(mtu); err != nil {
		return err
	}
	network := startNetwork(config, device)
	defer network.printTraffic(os.Stderr)

	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // the command needs the network while it cleans up
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	return command.Run()
}

func openDevice() (*os.File, error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), deviceName), unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

// configureRoutes sends traffic between sites to the device, although both addresses are local.
func configureRoutes(mtu int) error {
	var script strings.Builder
	fmt.Fprintf(&script, `link set lo up
link set %[1]s mtu %[2]d txqueuelen 10000 up
route add 192.0.2.0/24 dev %[1]s table 100
rule add pref 10 iif %[1]s lookup local
rule add pref 30 to 192.0.2.0/24 lookup 100
rule add pref 40 lookup local
rule delete pref 0
`, deviceName, mtu)
	for site := 1; site <= siteCount; site++ {
		fmt.Fprintf(&script, "address add 192.0.2.%[1]d/32 dev %[2]s\nrule add pref 20 from 192.0.2.%[1]d to 192.0.2.%[1]d lookup local\n", site, deviceName)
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
