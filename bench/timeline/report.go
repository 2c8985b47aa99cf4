package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// minActiveBytes separates the machines that have moved data from those that have sent only heartbeats.
const minActiveBytes = 32 << 20

func (s sample) sumNetworkBytes() float64 { return s.SentBytes + s.ReceivedBytes }

// selectSamples returns the samples from start to end.
func (r record) selectSamples(start, end time.Time) []sample {
	return slices.DeleteFunc(slices.Clone(r.Samples), func(s sample) bool { return s.Time.Before(start) || s.Time.After(end) })
}

func (r record) countMovedBytes() float64 {
	return r.Samples[len(r.Samples)-1].sumNetworkBytes() - r.Samples[0].sumNetworkBytes()
}

func (r record) findFinishTime() time.Time {
	if r.HasCommand {
		return r.Samples[len(r.Samples)-1].Time
	}
	threshold := r.Samples[0].sumNetworkBytes() + 0.99*r.countMovedBytes()
	return r.Samples[slices.IndexFunc(r.Samples, func(s sample) bool { return s.sumNetworkBytes() >= threshold })].Time
}

// computeShares returns the used parts of the cores, the link in each direction and the disk, and the part of the time stalled on a disk.
func (r record) computeShares(start, end time.Time) []float64 {
	samples := r.selectSamples(start, end)
	first, last := samples[0], samples[len(samples)-1]
	seconds := last.Time.Sub(first.Time).Seconds()
	divideByRate := func(byteCount, rate float64) float64 {
		if rate == 0 {
			return 0
		}
		return byteCount / rate / seconds
	}
	return []float64{
		(last.BusySeconds - first.BusySeconds) / (last.CoreSeconds - first.CoreSeconds),
		divideByRate(last.SentBytes-first.SentBytes, r.LinkRate), divideByRate(last.ReceivedBytes-first.ReceivedBytes, r.LinkRate),
		divideByRate(max(last.WrittenBytes-first.WrittenBytes, last.ReadBytes-first.ReadBytes), r.DiskRate),
		(last.DiskStallSeconds - first.DiskStallSeconds) / seconds,
	}
}

func printReport(paths []string) error {
	var records []record
	var starts, ends []time.Time
	for _, path := range paths {
		var next record
		content, err := os.ReadFile(path)
		if err := cmp.Or(err, json.Unmarshal(content, &next)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if records = append(records, next); next.HasCommand {
			starts, ends = append(starts, next.Samples[0].Time), append(ends, next.findFinishTime())
		}
		if next.Failure != "" {
			fmt.Printf("The command on %s failed: %s\n", next.Name, next.Failure)
		}
	}
	if len(starts) == 0 {
		return errors.New("no record has a command")
	}
	start, end := slices.MinFunc(starts, time.Time.Compare), slices.MaxFunc(ends, time.Time.Compare)
	groups := map[string][]record{}
	for _, next := range records {
		next.Samples = next.selectSamples(start, end)
		if next.countMovedBytes() < minActiveBytes {
			next.Role += ", no data"
		}
		groups[next.Role] = append(groups[next.Role], next)
	}
	fmt.Printf("The job took %.1f s. Shares are the mean (maximum) over machines, until 90%% of them had finished.\n\n", end.Sub(start).Seconds())
	fmt.Println("| Role | Machines | GB moved | Half | 90% | Last | Last machine | CPU | Sending | Receiving | Disk | Stalled on disk |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|---|---|")
	for _, role := range slices.Sorted(maps.Keys(groups)) {
		printGroup(role, groups[role], start)
	}
	return nil
}

func printGroup(role string, group []record, start time.Time) {
	slices.SortFunc(group, func(a, b record) int { return a.findFinishTime().Compare(b.findFinishTime()) })
	var durations []time.Duration
	var movedBytes float64
	for _, next := range group {
		durations, movedBytes = append(durations, next.findFinishTime().Sub(start)), movedBytes+next.countMovedBytes()
	}
	fmt.Printf("| %s | %d | %.1f |", role, len(group), movedBytes/1e9)
	for _, percent := range []float64{50, 90, 100} {
		fmt.Printf(" %.0f s |", statistics.Percentile(durations, percent).Seconds())
	}
	fmt.Printf(" %s |", group[len(group)-1].Name)
	var shares [][]float64
	for _, next := range group {
		shares = append(shares, next.computeShares(start, start.Add(statistics.Percentile(durations, 90))))
	}
	for column := range shares[0] {
		var sum, maximum float64
		for _, row := range shares {
			sum, maximum = sum+row[column], max(maximum, row[column])
		}
		fmt.Printf(" %.0f%% (%.0f%%) |", 100*sum/float64(len(group)), 100*maximum)
	}
	fmt.Println()
}
