package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/localcluster"
)

const (
	failoverRounds = 3
	warmUpDuration = 2 * time.Second
	faultDuration  = 6 * time.Second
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
		faults = append(faults, leaderFault{"killed", b.cluster.Kill}, leaderFault{"paused", b.cluster.Pause})
	}
	fmt.Println("| Leader | Requests per second | p50, ms | p99, ms | Worst put, ms | Worst read, ms | Worst stat or ls, ms |\n|---|---|---|---|---|---|---|")
	for _, fault := range faults {
		start := time.Now()
		users, err := measureUsers(ctx, clients, func() error { return b.failLeader(ctx, fault) })
		if err != nil {
			return fmt.Errorf("leader %s: %w", fault.name, err)
		}
		requestCount := len(operations) * len(users.milliseconds["put"])
		fmt.Printf("| %s | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f |\n", fault.name, float64(requestCount)/time.Since(start).Seconds(),
			users.getPercentile(50, operations...), users.getPercentile(99, operations...),
			users.getPercentile(100, "put"), users.getPercentile(100, "read"), users.getPercentile(100, "stat", "ls"))
		if err := errors.Join(b.cluster.Start(ctx, b.cluster.Managers()...), b.cluster.WaitUntilReady(ctx)); err != nil {
			return err
		}
	}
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
