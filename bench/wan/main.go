//go:build linux

// Command wan runs a command in a private network namespace that emulates a wide-area network of
// stock Linux hosts. The addresses 192.0.2.1 to 192.0.2.250 are sites. A packet between two of them
// crosses the sender's uplink and the receiver's downlink, each with a rate, a drop-tail queue and
// a delay, so the kernel's real TCP is measured. It needs iproute2.
//
//	go run ./bench/wan -rtt 80ms -loss 0.001 -mbit 400 -site 5:40 -site 6:20:150ms COMMAND [ARGUMENT...]
//
// With -layout, a site has many hosts, each with a link and a hard disk of its own. The command can then change
// their rates and read their usage through package bench/internal/wan. Disks need root.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/internal/base/jsonfile"
)

const (
	siteCount        = 250
	commandNiceValue = 19
)

type options struct {
	defaults   siteConfig
	overrides  map[int]siteConfig // by the last byte of the address; zero fields take the defaults
	lossRate   float64
	queueDepth time.Duration
	mtu        int
	congestion string
	layoutPath string
}

// siteConfig describes one site's links. The round trip between two sites is the mean of their values.
type siteConfig struct {
	megabits  float64
	roundTrip time.Duration
}

func main() {
	o := options{overrides: map[int]siteConfig{}}
	flag.DurationVar(&o.defaults.roundTrip, "rtt", 80*time.Millisecond, "round-trip time between sites")
	flag.Float64Var(&o.defaults.megabits, "mbit", 500, "capacity of each site's uplink and downlink, in Mbit/s")
	flag.Func("site", "`N:MBIT[:RTT]` gives site N its own capacity and round-trip time; repeatable", o.parseOverride)
	flag.Float64Var(&o.lossRate, "loss", 0, "fraction of packets lost in each direction")
	flag.DurationVar(&o.queueDepth, "queue", 50*time.Millisecond, "depth of each link's queue")
	flag.IntVar(&o.mtu, "mtu", 1500, "largest packet, in bytes")
	flag.StringVar(&o.congestion, "congestion", "cubic", "TCP congestion control")
	flag.StringVar(&o.layoutPath, "layout", "", "JSON `file` with the sites and their hosts, in place of -rtt, -mbit and -site")
	flag.Parse()
	if err := runInNetwork(o, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "wan:", err)
		os.Exit(1)
	}
}

func (o options) parseOverride(text string) error {
	numberText, rest, _ := strings.Cut(text, ":")
	megabitsText, roundTripText, hasRoundTrip := strings.Cut(rest, ":")
	number, err := strconv.Atoi(numberText)
	if err != nil || number < 1 || number > siteCount {
		return fmt.Errorf("site number is %q, expected 1 to %d", numberText, siteCount)
	}
	var site siteConfig
	if site.megabits, err = strconv.ParseFloat(megabitsText, 64); err == nil && hasRoundTrip {
		site.roundTrip, err = time.ParseDuration(roundTripText)
	}
	o.overrides[number] = site
	return err
}

func (o options) loadLayout() (layout wan.Layout, err error) {
	if o.layoutPath != "" {
		err = jsonfile.Read(o.layoutPath, &layout)
		return layout, err
	}
	for number := 1; number <= siteCount; number++ {
		layout.Sites = append(layout.Sites, wan.Site{
			Megabits:  cmp.Or(o.overrides[number].megabits, o.defaults.megabits),
			RoundTrip: cmp.Or(o.overrides[number].roundTrip, o.defaults.roundTrip),
			Hosts:     []wan.Host{{Address: netip.AddrFrom4([4]byte{192, 0, 2, byte(number)})}},
		})
	}
	return layout, nil
}

func runInNetwork(o options, arguments []string) (err error) {
	if len(arguments) == 0 {
		return errors.New("expected a command to run")
	}
	layout, err := o.loadLayout()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "depotfs-wan-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	// Only this thread, and the processes that it starts, enter the namespaces.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET | unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf(`create a network namespace (run as root or under "unshare -r"): %w`, err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make the mounts private: %w", err)
	}
	queues, err := openDevice()
	if err != nil {
		return fmt.Errorf("create a TUN device: %w", err)
	}
	if err := configureRoutes(layout, o.mtu, o.congestion); err != nil {
		return err
	}
	resources := Resources{}
	startNetwork(o, layout, queues, resources)
	if o.layoutPath == "" {
		defer printTraffic(os.Stderr, layout, resources)
	}
	stopDisks, err := resources.startDisks(layout, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopDisks()) }()
	if err := resources.startControl(directory); err != nil {
		return err
	}

	// go-fuse opens /dev/fuse without O_CLOEXEC. If this process died, the command's copy would block the disks' I/O forever.
	if err := unix.CloseRange(uint(unix.Stderr)+1, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return fmt.Errorf("set close-on-exec on the file descriptors: %w", err)
	}
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, unix.SIGTERM) // the command needs the network while it cleans up
	// The command inherits this thread's nice value. Many busy processes would otherwise delay the packets, which looks like a queue.
	if err := unix.Setpriority(unix.PRIO_PROCESS, 0, commandNiceValue); err != nil {
		return fmt.Errorf("set the command's nice value to %d: %w", commandNiceValue, err)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.Env = append(os.Environ(), wan.DirectoryVariable+"="+directory)
	command.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWNS} // its mounts end with it, while the disks are still served
	return command.Run()
}
