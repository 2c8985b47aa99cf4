package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

const (
	pollInterval = 10 * time.Millisecond
	// parallelism limits how many nodes are enrolled or started at once.
	parallelism = 64
	// probeTimeout is how long Start waits to learn whether an existing process is exiting.
	probeTimeout = 3 * time.Second
	// terminationTimeout is how long a node has between SIGTERM and SIGKILL.
	terminationTimeout = 10 * time.Second
)

// Start starts the nodes that are not running, resumes those that are paused,
// and returns when they accept connections. It does not wait for a quorum.
func (c *Cluster) Start(ctx context.Context, nodes ...Node) error {
	return runForEach(ctx, nodes, c.startNode)
}

// Kill sends SIGKILL to the nodes and waits until they have exited.
func (c *Cluster) Kill(nodes ...Node) error {
	return terminateNodes(nodes, c.options.Timeout, syscall.SIGKILL)
}

// Stop shuts the nodes down, paused ones too, and kills those that do not exit in time.
func (c *Cluster) Stop(nodes ...Node) error {
	if terminateNodes(nodes, terminationTimeout, syscall.SIGTERM, syscall.SIGCONT) != nil {
		return c.Kill(nodes...)
	}
	return nil
}

// Down stops every node. The data stays.
func (c *Cluster) Down() error {
	// Managers stop first, so that they do not begin to repair the loss of the depots.
	return errors.Join(c.Stop(c.Managers()...), c.Stop(c.Depots()...))
}

// Pause sends SIGSTOP to the nodes.
func (c *Cluster) Pause(nodes ...Node) error {
	_, err := signalNodes(nodes, syscall.SIGSTOP)
	return err
}

// Resume sends SIGCONT to the nodes.
func (c *Cluster) Resume(nodes ...Node) error {
	_, err := signalNodes(nodes, syscall.SIGCONT)
	return err
}

func (c *Cluster) startNode(ctx context.Context, member Node) error {
	if isAlive, err := c.resumeIfAlive(ctx, member); isAlive || err != nil {
		return err
	}
	pid, err := c.spawnProcess(member)
	if err == nil {
		err = pollUntil(ctx, c.options.Timeout, func(context.Context) (bool, error) {
			hasExited := reapProcess(pid, syscall.WNOHANG)
			process, err := member.Directory.InspectProcess()
			if err == nil && hasExited && !process.Running {
				err = fmt.Errorf("the process exited: %s", readLastLine(member.LogPath()))
			}
			return process.Serving, err
		})
	}
	if err != nil {
		return fmt.Errorf("start %s (log: %s): %w", member.Name, member.LogPath(), err)
	}
	return nil
}

// resumeIfAlive reports whether the node has a process that will keep running. A process
// that was just killed still holds its lock, so only a reply or probeTimeout settles that.
func (c *Cluster) resumeIfAlive(ctx context.Context, member Node) (isAlive bool, err error) {
	err = pollUntil(ctx, probeTimeout, func(ctx context.Context) (bool, error) {
		pids, err := signalNodes([]Node{member}, syscall.SIGCONT)
		if isAlive = len(pids) > 0; !isAlive {
			return true, err
		}
		_, _, probeErr := c.requestPath(ctx, member, "/") // any status is a reply
		return probeErr == nil, err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = ctx.Err()
	}
	return isAlive, err
}

// spawnProcess starts the node in its own session, so that it outlives the caller and its terminal.
func (c *Cluster) spawnProcess(member Node) (pid int, err error) {
	log, err := os.OpenFile(member.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	command := exec.Command(c.options.Binary, string(member.Role), "run", "--dir", string(member.Directory))
	command.Stdout, command.Stderr = log, log
	command.Env = slices.Concat(c.getRuntimeLimits(member), os.Environ(), c.options.Environment)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.options.StopWithCaller {
		pipe, err := getCallerPipe()
		if err != nil {
			return 0, err
		}
		command.Args, command.Stdin = append(command.Args, "--stop-on-eof"), pipe.reader
	}
	if err := command.Start(); err != nil {
		return 0, err
	}
	// Waiting would occupy one thread per node; reapProcess collects the exit status instead.
	pid = command.Process.Pid
	return pid, command.Process.Release()
}

type callerPipe struct{ reader, writer *os.File }

// getCallerPipe returns a pipe that reaches end of file when this process exits.
var getCallerPipe = sync.OnceValues(func() (callerPipe, error) {
	reader, writer, err := os.Pipe()
	return callerPipe{reader, writer}, err
})

// getRuntimeLimits shares the cores among depots. By default each Go process
// sizes its threads and per-core caches as if it had the machine to itself.
func (c *Cluster) getRuntimeLimits(member Node) []string {
	const oversubscription, minCoreCount = 16, 2
	if member.Role != identity.RoleDepot {
		return nil
	}
	coreCount := runtime.GOMAXPROCS(0)
	share := max(minCoreCount, coreCount*oversubscription/len(c.manifest.Nodes))
	return []string{fmt.Sprintf("GOMAXPROCS=%d", min(coreCount, share))}
}

func readLastLine(path string) string {
	content, _ := os.ReadFile(path) // an unreadable log has no last line
	text := strings.TrimSpace(string(content))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

func runForEach[T any](ctx context.Context, items []T, run func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return run(ctx, item)
		})
	}
	return group.Wait()
}

// pollUntil calls check until it is done or fails, or timeout passes.
func pollUntil(ctx context.Context, timeout time.Duration, check func(context.Context) (isDone bool, err error)) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if isDone, err := check(ctx); isDone || err != nil {
			return err
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return ctx.Err()
		}
	}
}

// signalNodes sends the signals to each running node, and returns the PIDs of those nodes.
func signalNodes(nodes []Node, signals ...syscall.Signal) (map[Node]int, error) {
	pids := map[Node]int{}
	var failures []error
	for _, member := range nodes {
		process, err := member.Directory.InspectProcess()
		if process.Running {
			pids[member] = process.PID
			err = signalProcess(process.PID, signals)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("signal %s: %w", member.Name, err))
		}
	}
	return pids, errors.Join(failures...)
}

func signalProcess(pid int, signals []syscall.Signal) error {
	if pid <= 0 { // kill(2) would address a process group
		return errors.New("the process runs in another PID namespace or on another host")
	}
	for _, signal := range signals {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	return nil
}

func terminateNodes(nodes []Node, timeout time.Duration, signals ...syscall.Signal) error {
	pids, err := signalNodes(nodes, signals...)
	if err != nil {
		return err
	}
	err = pollUntil(context.Background(), timeout, func(context.Context) (bool, error) {
		for member, pid := range pids {
			if process, err := member.Directory.InspectProcess(); err != nil || process.Running && process.PID == pid {
				return false, err
			}
			reapProcess(pid, 0)
			delete(pids, member)
		}
		return true, nil
	})
	if err != nil {
		return fmt.Errorf("wait for %d nodes to exit: %w", len(pids), err)
	}
	return nil
}

// reapProcess collects the exit status of pid, and reports whether pid is no longer a child of this process.
func reapProcess(pid, waitOptions int) bool {
	reaped, err := syscall.Wait4(pid, nil, waitOptions, nil)
	return reaped == pid || errors.Is(err, syscall.ECHILD)
}
