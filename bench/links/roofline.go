//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/testbed"
)

// iperfStreamCounts are tried in turn: a lossy path needs many streams, and a clean one does better with fewer.
var iperfStreamCounts = []int{32, 128}

// roofline is what iperf3's receivers report, in bytes per second.
type roofline struct {
	put, get float64
	// chain is the slowest of three flows in the pattern of a put: from the writer to a storage site,
	// and on to two more. If it is well below put, the emulator or this machine is a limit.
	chain float64
}

func measureRoofline(ctx context.Context) (best roofline, err error) {
	for _, streamCount := range iperfStreamCounts {
		disjoint, err := runFlows(ctx, streamCount, [2]int{writerIndex, 0}, [2]int{1, firstReaderIndex})
		if err != nil {
			return best, err
		}
		chained, err := runFlows(ctx, streamCount, [2]int{writerIndex, 0}, [2]int{0, 1}, [2]int{1, 2})
		if err != nil {
			return best, err
		}
		best = roofline{put: max(best.put, disjoint[0]), get: max(best.get, disjoint[1]), chain: max(best.chain, slices.Min(chained))}
	}
	return best, nil
}

// runFlows returns the rates of concurrent flows, each given as the indexes of its sender and its receiver.
func runFlows(ctx context.Context, streamCount int, flows ...[2]int) ([]float64, error) {
	rates := make([]float64, len(flows))
	group, ctx := errgroup.WithContext(ctx)
	for index, flow := range flows {
		group.Go(func() (err error) {
			rates[index], err = runIperf(ctx, flow[0], flow[1], streamCount)
			return err
		})
	}
	return rates, group.Wait()
}

func runIperf(ctx context.Context, senderIndex, receiverIndex, streamCount int) (bytesPerSecond float64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender, receiver := testbed.GetSiteAddress(senderIndex).String(), testbed.GetSiteAddress(receiverIndex).String()
	server := exec.CommandContext(ctx, "iperf3", "--server", "--one-off", "--bind", receiver)
	if err := server.Start(); err != nil {
		return 0, err
	}
	defer func() {
		cancel()
		_ = server.Wait() // the client has reported any failure
	}()
	time.Sleep(500 * time.Millisecond) // the server gives no sign that it listens
	output, err := exec.CommandContext(ctx, "iperf3", "--json", "--client", receiver, "--bind", sender,
		"--parallel", strconv.Itoa(streamCount), "--omit", "3", "--time", "6").Output()
	if err != nil {
		return 0, fmt.Errorf("iperf3 from %s to %s: %w\n%.500s", sender, receiver, err, output)
	}
	var result struct {
		End struct {
			Received struct {
				BitsPerSecond float64 `json:"bits_per_second"`
			} `json:"sum_received"`
		}
	}
	err = json.Unmarshal(output, &result)
	return result.End.Received.BitsPerSecond / 8, err
}
