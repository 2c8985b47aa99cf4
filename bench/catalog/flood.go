package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
)

const floodPhaseDuration = 5 * time.Second

// runFlood has users create and stat directories without a pause, with more and more requests in flight,
// and then with few again. The first user has four times as many in flight as each of the others.
func (b *benchmark) runFlood(ctx context.Context) (err error) {
	clients := make([]*client.Client, b.count)
	for index := range clients {
		if clients[index], err = b.addUser(ctx, fmt.Sprint("user-", index), 0); err != nil {
			return err
		}
		defer clients[index].Close()
	}
	fmt.Println("| In flight for each other user | Requests per second | First user | Slowest other user |\n|---|---|---|---|")
	for phase, concurrency := range []int{1, 16, 64, 256, 768, 1} {
		rates, err := measureFlood(ctx, clients, fmt.Sprint("/phase-", phase), concurrency)
		if err != nil {
			return err
		}
		var totalRate float64
		for _, rate := range rates {
			totalRate += rate
		}
		fmt.Printf("| %d | %.0f | %.0f | %.0f |\n", concurrency, totalRate, rates[0], slices.Min(rates[min(1, len(rates)-1):]))
	}
	return nil
}

// measureFlood returns the requests per second of each client.
func measureFlood(ctx context.Context, clients []*client.Client, prefix string, concurrency int) ([]float64, error) {
	var senders errgroup.Group
	var pathCount atomic.Int64
	counts, startedAt := make([]atomic.Int64, len(clients)), time.Now()
	for index, user := range clients {
		senderCount := concurrency
		if index == 0 {
			senderCount *= 4
		}
		for range senderCount {
			senders.Go(func() (err error) {
				for err == nil && time.Since(startedAt) < floodPhaseDuration {
					path := fmt.Sprint(prefix, "-", index, "/", pathCount.Add(1))
					_, mkdirErr := user.MakeDirectory(ctx, path, nil)
					_, statErr := user.Stat(ctx, path)
					err = errors.Join(mkdirErr, statErr)
					counts[index].Add(2)
				}
				return err
			})
		}
	}
	err := senders.Wait()
	rates := make([]float64, len(clients))
	for index := range rates {
		rates[index] = float64(counts[index].Load()) / time.Since(startedAt).Seconds()
	}
	return rates, err
}
