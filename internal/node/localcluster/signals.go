package localcluster

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"
)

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
