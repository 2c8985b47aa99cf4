package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	failoverRounds = 3
	warmUpDuration = 2 * time.Second
	faultDuration  = 6 * time.Second

	latencyHeader = "| Interval | Requests per second | p50, ms | p99, ms | Worst put, ms | Worst read, ms | Worst stat or ls, ms |\n|---|---|---|---|---|---|---|"
)

type leaderFault struct {
	name   string
	inject func(...localcluster.Node) error
}

// runFailover kills or pauses the leader while users at every site send requests without a pause.
func (b *benchmark) runFailover(ctx context.Context) error {
	clients, sites := make([]*client.Client, b.count), b.cluster.Sites()
	for index := range clients {
		var err error
		if clients[index], err = b.cluster.NewClient(sites[index%len(sites)]); err != nil {
			return err
		}
		defer clients[index].Close()
	}
	faults := []leaderFault{{"healthy", func(...localcluster.Node) error { return nil }}}
	for range failoverRounds {
		faults = append(faults, leaderFault{"leader killed", b.cluster.Kill}, leaderFault{"leader paused", b.cluster.Pause})
	}
	fmt.Println(latencyHeader)
	for _, fault := range faults {
		if err := reportLatencies(ctx, fault.name, clients, func() error { return b.failLeader(ctx, fault) }); err != nil {
			return err
		}
		if err := errors.Join(b.cluster.Start(ctx, b.cluster.Managers()...), b.cluster.WaitUntilReady(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// observeFailover runs the users of runFailover on an existing cluster, whose faults are left to the caller.
func observeFailover(ctx context.Context, configPath string, userCount int, duration time.Duration) error {
	const reportInterval = 20 * time.Second
	config, err := client.LoadConfig(configPath)
	clients := make([]*client.Client, userCount)
	for index := 0; index < userCount && err == nil; index++ {
		clients[index], err = client.New(config)
	}
	fmt.Println(latencyHeader)
	start := time.Now()
	for end := reportInterval; end <= duration && err == nil; end += reportInterval {
		err = reportLatencies(ctx, end.String(), clients, func() error {
			time.Sleep(time.Until(start.Add(end)))
			return nil
		})
	}
	return err
}

func reportLatencies(ctx context.Context, name string, clients []*client.Client, work func() error) error {
	start := time.Now()
	users, err := measureUsers(ctx, clients, 0, work)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	requestCount := len(operations) * users.CountRequests("put")
	fmt.Printf("| %s | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f |\n", name, float64(requestCount)/time.Since(start).Seconds(),
		users.GetPercentile(50, operations...), users.GetPercentile(99, operations...),
		users.GetPercentile(100, "put"), users.GetPercentile(100, "read"), users.GetPercentile(100, "stat", "ls"))
	return nil
}

func (b *benchmark) failLeader(ctx context.Context, fault leaderFault) error {
	time.Sleep(warmUpDuration)
	output, err := b.newCommand(ctx, "manager", "list").Output()
	if err != nil {
		return err
	}
	for line := range bytes.Lines(output) {
		var manager struct{ Name, Role string }
		if err := json.Unmarshal(line, &manager); err != nil {
			return err
		}
		if manager.Role == "leader" {
			err := fault.inject(b.cluster.SelectNodes(func(node localcluster.Node) bool { return node.Name == manager.Name })...)
			time.Sleep(faultDuration)
			return err
		}
	}
	return fmt.Errorf("no manager is the leader: %s", output)
}
