package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
)

// Requests count if they end after floodWarmUp, and before floodPhaseDuration.
const floodWarmUp, floodPhaseDuration = 3 * time.Second, 13 * time.Second

// runFlood has users create and stat directories without a pause, with more and more requests in flight,
// and then with few again. The first user has four times as many in flight as each of the others.
func (b *benchmark) runFlood(ctx context.Context) (err error) {
	clients := make([]*client.Client, b.count)
	for index := range clients {
		if clients[index], err = b.addUser(ctx, fmt.Sprint("user-", index), index%b.userSiteCount); err != nil {
			return err
		}
		defer clients[index].Close()
	}
	fmt.Println("| In flight for each other user | Requests per second | First user | Slowest other user | Last reply, seconds after the end |\n|---|---|---|---|---|")
	for phase, concurrency := range []int{1, 16, 64, 192, 576, 1} {
		endsAt := time.Now().Add(floodPhaseDuration)
		rates, err := measureFlood(ctx, clients, fmt.Sprint("/phase-", phase), concurrency)
		if err != nil {
			return err
		}
		var totalRate float64
		for _, rate := range rates {
			totalRate += rate
		}
		fmt.Printf("| %d | %.0f | %.0f | %.0f | %.1f |\n", concurrency, totalRate, rates[0], slices.Min(rates[min(1, len(rates)-1):]), time.Since(endsAt).Seconds())
	}
	return nil
}

// measureFlood returns the requests per second of each client.
func measureFlood(ctx context.Context, clients []*client.Client, prefix string, concurrency int) ([]float64, error) {
	var senders errgroup.Group
	var pathCount atomic.Int64
	counts, startedAt := make([]atomic.Int64, len(clients)), time.Now()
	countRequest := func(index int) {
		if elapsed := time.Since(startedAt); floodWarmUp < elapsed && elapsed < floodPhaseDuration {
			counts[index].Add(1)
		}
	}
	for index, user := range clients {
		senderCount := concurrency
		if index == 0 {
			senderCount *= 4
		}
		for range senderCount {
			senders.Go(func() (err error) {
				for err == nil && time.Since(startedAt) < floodPhaseDuration {
					// A fixed order would make waves of one kind, and a user's rate would depend on which wave is counted.
					if rand.N(2) == 0 {
						_, err = user.MakeDirectory(ctx, fmt.Sprint(prefix, "-", index, "/", pathCount.Add(1)), nil)
					} else {
						_, err = user.Stat(ctx, "/")
					}
					countRequest(index)
				}
				return err
			})
		}
	}
	err := senders.Wait()
	rates := make([]float64, len(clients))
	for index := range rates {
		rates[index] = float64(counts[index].Load()) / (floodPhaseDuration - floodWarmUp).Seconds()
	}
	return rates, err
}
