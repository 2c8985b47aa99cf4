package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// trial is this machine's part of one cluster. It uses only the command line, so it can run any release.
type trial struct {
	*group
	binary, label string
	seed          uint64

	nodeDirectory, clientDirectory string
	log                            *os.File
	nodes                          []*exec.Cmd // the depots come last
	isLost                         bool        // the loss workload stops this site
	runNumber                      int
}

// joinTokens are what a site needs to join the cluster.
type joinTokens struct{ Manager, Depot, User string }

type managerRow struct{ Site, Role string }

type clusterStatus struct {
	OnlineDepots int `json:"online_depots"`
	Allocations  int
}

func getDepotCapacity() int { return int(600e6 * max(*scale, 1)) }

func (t *trial) run(ctx context.Context, workloadNames []string) (err error) {
	if t.nodeDirectory, err = os.MkdirTemp(*dataDirectory, "sites-nodes-"); err != nil {
		return err
	}
	defer os.RemoveAll(t.nodeDirectory)
	if t.clientDirectory, err = os.MkdirTemp(*userDirectory, "sites-clients-"); err != nil {
		return err
	}
	defer os.RemoveAll(t.clientDirectory)
	if t.log, err = os.Create(filepath.Join(*logDirectory, t.label+".log")); err != nil {
		return err
	}
	defer t.log.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, node := range t.nodes {
			_ = node.Wait() // it was killed
		}
	}()
	if err := t.startSite(ctx); err != nil {
		return err
	}
	for _, name := range workloadNames {
		if err := workloads[name](t, ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	_, err = gather(ctx, t.group, true)
	return err
}

func (t *trial) startSite(ctx context.Context) error {
	var created []joinTokens
	if t.index == 0 {
		var err error
		if created, err = t.createCluster(ctx); err != nil {
			return err
		}
	}
	gathered, err := gather(ctx, t.group, created)
	if err != nil {
		return err
	}
	self, tokens := t.sites[t.index], gathered[0][t.index]
	if tokens.Manager != "" {
		err = t.startNode(ctx, "manager", managerPort, "--token", tokens.Manager)
	}
	for depot := range self.Depots {
		capacity := strconv.Itoa(getDepotCapacity())
		err = errors.Join(err, t.startNode(ctx, "depot", firstDepotPort+depot, "--token", tokens.Depot, "--capacity", capacity))
	}
	if err != nil {
		return err
	}
	if _, err := t.runCommand(ctx, "user", "login", tokens.User); err != nil {
		return err
	}
	if err := t.waitUntilReady(ctx); err != nil {
		return err
	}
	_, err = gather(ctx, t.group, true) // a workload may kill the depots that another site still waits for
	return err
}

func (t *trial) createCluster(ctx context.Context) ([]joinTokens, error) {
	if _, err := t.runCommand(ctx, "admin", append([]string{"init", "--site", getSiteName(0)}, t.listNodeFlags(managerPort)...)...); err != nil {
		return nil, err
	}
	if err := t.startNode(ctx, "manager", managerPort); err != nil {
		return nil, err
	}
	var commands errgroup.Group
	commands.SetLimit(8)
	createToken := func(token *string, arguments ...string) {
		commands.Go(func() error {
			output, err := t.runCommand(ctx, "admin", arguments...)
			*token = strings.TrimSpace(string(output))
			return err
		})
	}
	tokens := make([]joinTokens, len(t.sites))
	for index, s := range t.sites {
		name := getSiteName(index)
		createToken(&tokens[index].User, "user", "add", "user-"+name, "--site", name)
		createToken(&tokens[index].Depot, "token", "create", "--role", "depot", "--site", name, "--uses", strconv.Itoa(max(s.Depots, 1)))
		if s.Manager && index > 0 {
			createToken(&tokens[index].Manager, "token", "create", "--role", "manager", "--site", name)
		}
	}
	return tokens, commands.Wait()
}

func (t *trial) waitUntilReady(ctx context.Context) error {
	var depotCount, managerCount int
	for _, s := range t.sites {
		depotCount += s.Depots
		if s.Manager {
			managerCount++
		}
	}
	for ; ; time.Sleep(time.Second) {
		status, statusErr := queryRows[clusterStatus](ctx, t, "status")
		managers, err := queryRows[managerRow](ctx, t, "manager", "list")
		if err := errors.Join(statusErr, err); err != nil {
			return err
		}
		voters := slices.DeleteFunc(managers, func(row managerRow) bool { return row.Role == "standby" })
		if status[0].OnlineDepots == depotCount && len(voters) == min(managerCount, 5) {
			return nil
		}
	}
}

func (t *trial) listNodeFlags(port int) []string {
	name := fmt.Sprintf("%s-%d", getSiteName(t.index), port)
	return []string{"--name", name, "--dir", filepath.Join(t.nodeDirectory, name), "--address", t.sites[t.index].getAddress(port)}
}

func (t *trial) startNode(ctx context.Context, role string, port int, flags ...string) error {
	node := t.buildCommand(ctx, "node", slices.Concat([]string{role, "run", "--stop-on-eof"}, t.listNodeFlags(port), flags)...)
	node.Stderr = t.log
	if _, err := node.StdinPipe(); err != nil {
		return err
	}
	t.nodes = append(t.nodes, node)
	return node.Start()
}

// buildCommand returns a depotfs command that has the home directory of the given account.
func (t *trial) buildCommand(ctx context.Context, account string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, t.binary, arguments...)
	home := filepath.Join(t.clientDirectory, account)
	command.Env = append(os.Environ(), "DEPOTFS_CONFIG=", "XDG_CONFIG_HOME="+home, "XDG_DATA_HOME="+home, "XDG_CACHE_HOME="+home)
	return command
}

func (t *trial) runCommand(ctx context.Context, account string, arguments ...string) ([]byte, error) {
	output, err := t.buildCommand(ctx, account, arguments...).Output()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return nil, fmt.Errorf("depotfs %s: %w: %.400s", arguments[0], err, bytes.TrimSpace(exit.Stderr))
	}
	return output, err
}

// queryRows runs a command as this site's user, and decodes its JSON lines.
func queryRows[T any](ctx context.Context, t *trial, arguments ...string) (rows []T, err error) {
	output, err := t.runCommand(ctx, "user", append(arguments, "--json")...)
	for decoder := json.NewDecoder(bytes.NewReader(output)); err == nil && decoder.More(); {
		var row T
		err = decoder.Decode(&row)
		rows = append(rows, row)
	}
	return rows, err
}
