//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/harddisk"
	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/base/wait"
)

var (
	peerObjectSize   = units.Size(8 << 20)
	peerRequestCount = flag.Int("peer-requests", 8, "concurrent requests of each client of a peer")
)

const (
	peerStartTimeout = 3 * time.Minute
	// peerSettleTime lets the background work of a new cluster end.
	peerSettleTime = 20 * time.Second
)

// peer is another storage system, on the depot hosts of the fast sites. Its clients are favored: they cut files into
// objects, learn of each new object at once, use no TLS, and keep what they read in memory.
type peer interface {
	start(t *peerTrial) error
	// putObject returns what getObject needs to find the object.
	putObject(c peerClient, number int, data []byte) (handle string, err error)
	getObject(c peerClient, number int, handle string) ([]byte, error)
}

// peers are keyed by the name of their program, which -binary gives.
var peers = map[string]peer{"minio": minio{}, "garage": garage{}, "weed": seaweed{}}

func init() {
	flag.Var(&peerObjectSize, "peer-object-size", "largest object that the clients of a peer save")
}

type peerTrial struct {
	*trial
	program   string
	servers   []netip.Addr // one of each site in turn
	processes sync.WaitGroup
}

// runPeerTrial does the work of the scenario "deliver", or with no followerSites that of "disks".
func runPeerTrial(base *trial, p peer, program string, followerSites []int) (err error) {
	t := &peerTrial{trial: base, program: program}
	var stopProcesses context.CancelFunc
	t.ctx, stopProcesses = context.WithCancel(t.ctx)
	defer t.processes.Wait()
	defer stopProcesses()
	defer func() { err = errors.Join(err, t.ScaleResources("*/*", setupFactor)) }()
	for depotIndex := range t.network[writerSite].depots {
		for siteIndex, s := range t.network {
			if s.megabits == t.network[writerSite].megabits {
				t.servers = append(t.servers, getDepotAddress(siteIndex, depotIndex))
			}
		}
	}
	r, bound, err := t.prepareRun("run", hostsPerSite, followerSites...)
	startPeer := func() error {
		return errors.Join(t.prepareHosts(), p.start(t), t.waitForPeer(p), wait.Sleep(t.ctx, peerSettleTime))
	}
	if err := errors.Join(err, t.runUnmeasured(startPeer)); err != nil {
		return err
	}
	parts := make([][]*object, r.partCount)
	for index := range parts {
		if parts[index], err = cutObjects(t.joinPath(r.getPartName(index))); err != nil {
			return err
		}
	}
	var putTime time.Duration
	step, err := t.measureStep(func() error {
		var followers errgroup.Group
		for _, siteIndex := range followerSites {
			followers.Go(func() error { return t.moveObjects(parts, siteIndex, p, readObject) })
		}
		startedAt := time.Now()
		err := t.moveObjects(parts, writerSite, p, saveObject)
		putTime = time.Since(startedAt)
		return errors.Join(err, followers.Wait())
	})
	if err != nil {
		return err
	}
	t.addTime("put", putTime, bound)
	if len(followerSites) > 0 {
		t.addTime("delivery", step.elapsed, bound)
		return nil
	}
	err = t.runUnmeasured(func() error {
		return runForEach(t.servers, func(address netip.Addr) error { return harddisk.EvictFiles(t.getDiskPath(address)) })
	})
	step, readErr := t.measureStep(func() error { return t.moveObjects(parts, 1, p, readObject) })
	t.addTime("get", step.elapsed, computeTransferTime(r.size, hostsPerSite*t.network[1].getClientRate()))
	return errors.Join(err, readErr)
}

func runForEach(addresses []netip.Addr, function func(netip.Addr) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, address := range addresses {
		group.Go(func() error { return function(address) })
	}
	return group.Wait()
}

func getSiteIndex(address netip.Addr) int { return int(address.As4()[2]) - 1 }

func getUserID(address netip.Addr) int {
	return 1<<20 + int(address.As4()[2])<<8 + int(address.As4()[3])
}

// getHostPath returns a host's directory, which is in the scratch directory. Its hard disk is mounted below it.
func (t *peerTrial) getHostPath(address netip.Addr) string { return t.joinPath(address.String()) }

func (t *peerTrial) getDiskPath(address netip.Addr) string {
	return filepath.Join(t.getHostPath(address), "disk")
}

// prepareHosts gives each host a user ID, whose routes set the source address. The peers have no setting for it.
func (t *peerTrial) prepareHosts() error {
	return errors.Join(os.Chmod(t.directory, 0o755), runForEach(append(slices.Clone(t.servers), coordinatorAddress), func(address netip.Addr) error {
		userID := getUserID(address)
		err := os.MkdirAll(t.getDiskPath(address), 0o755)
		if address != coordinatorAddress {
			err = errors.Join(err, harddisk.MoveToImage(t.getDiskPath(address), wan.GetImagePath(address)))
		}
		routes := exec.Command("ip", "-batch", "-")
		routes.Stdin = strings.NewReader(fmt.Sprintf("route add 198.18.0.0/16 dev wan0 src %s table %[2]d congctl lock cubic\n"+
			"rule add pref 18 to 198.18.0.0/16 uidrange %[2]d-%[2]d lookup %[2]d\n", address, userID))
		routes.Stderr = os.Stderr
		return errors.Join(err, routes.Run(), os.Chown(t.getHostPath(address), userID, userID), os.Chown(t.getDiskPath(address), userID, userID))
	}))
}

// newCommand prepares the peer's program on a host.
func (t *peerTrial) newCommand(address netip.Addr, arguments ...string) *exec.Cmd {
	command, userID := exec.CommandContext(t.ctx, t.program, arguments...), uint32(getUserID(address))
	command.Dir, command.Env = t.getHostPath(address), append(os.Environ(), "HOME="+t.getHostPath(address), "TMPDIR="+t.getHostPath(address))
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
	return command
}

// startServer runs command until the trial ends.
func (t *peerTrial) startServer(command *exec.Cmd) error {
	log, err := os.Create(filepath.Join(command.Dir, "server.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	t.processes.Go(func() { _ = command.Wait() }) // it ends by SIGKILL
	return nil
}

// retryUntilStarted repeats a step of the setup until it succeeds.
func (t *peerTrial) retryUntilStarted(step func() error) error {
	for deadline := time.Now().Add(peerStartTimeout); ; {
		if err := step(); err == nil || time.Now().After(deadline) || wait.Sleep(t.ctx, time.Second) != nil {
			return err
		}
	}
}

// waitForPeer saves and reads an object through every server of every site.
func (t *peerTrial) waitForPeer(p peer) error {
	return runForEach(t.servers, func(address netip.Addr) error {
		c, number := t.newPeerClient(host{getSiteIndex(address), 0}), int(address.As4()[3])
		return t.retryUntilStarted(func() error {
			o := &object{data: []byte(address.String()), saved: make(chan struct{})}
			return errors.Join(saveObject(p, c, number, o), readObject(p, c, number, o))
		})
	})
}

// object is a range of a source file.
type object struct {
	data   []byte
	handle string
	saved  chan struct{} // closed after the attempt to save it
}

func cutObjects(directory string) (objects []*object, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		for data := range slices.Chunk(content, int(peerObjectSize)) {
			objects = append(objects, &object{data: data, saved: make(chan struct{})})
		}
		return err
	})
	return objects, err
}

func saveObject(p peer, c peerClient, number int, o *object) (err error) {
	defer close(o.saved)
	o.handle, err = p.putObject(c, number, o.data)
	return err
}

func readObject(p peer, c peerClient, number int, o *object) error {
	<-o.saved
	data, err := p.getObject(c, number, o.handle)
	if err == nil && !bytes.Equal(data, o.data) {
		err = fmt.Errorf("object %s differs from its source", o.handle)
	}
	return err
}

// moveObjects has host i of a site move the objects of part i.
func (t *peerTrial) moveObjects(parts [][]*object, siteIndex int, p peer, move func(peer, peerClient, int, *object) error) error {
	return runParts(run{partCount: len(parts)}, func(partIndex int) error {
		var requests errgroup.Group
		requests.SetLimit(*peerRequestCount)
		c := t.newPeerClient(host{siteIndex, partIndex})
		for index, o := range parts[partIndex] {
			requests.Go(func() error { return move(p, c, index+partIndex, o) })
		}
		return requests.Wait()
	})
}

// peerClient makes the requests of one host.
type peerClient struct {
	host
	trial *peerTrial
	http  *http.Client
}

func (t *peerTrial) newPeerClient(h host) peerClient {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.getAddress(), 0))}
	return peerClient{h, t, &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: *peerRequestCount}}}
}

// sendRequest returns the body of a successful reply. prepare may be nil.
func (c peerClient) sendRequest(method, url string, body []byte, prepare func(*http.Request) error) ([]byte, error) {
	request, err := http.NewRequestWithContext(c.trial.ctx, method, url, bytes.NewReader(body))
	if err == nil && prepare != nil {
		err = prepare(request)
	}
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %.300s", method, url, response.Status, reply)
	}
	return reply, err
}
