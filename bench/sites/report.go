package main

import (
	"fmt"
	"strings"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// computeBound returns the seconds that the busiest link needs, or all links together if that is longer.
func computeBound(sites network, results []siteResult) (seconds float64) {
	var crossingBytes int64
	for index, result := range results {
		var sentBytes, receivedBytes int64
		for _, ended := range result.Tasks {
			sentBytes += ended.SentBytes
			receivedBytes += ended.ReceivedBytes
			crossingBytes += ended.CrossingBytes
		}
		seconds = max(seconds, float64(max(sentBytes, receivedBytes))/sites[index].getRate())
	}
	return max(seconds, float64(crossingBytes)/sites.sumRates())
}

func printReport(title string, sites network, results []siteResult, newAllocations float64) {
	var durations []float64
	var failures []string
	var savedBytes, crossingBytes, receivedBytes, slowestList, busySeconds, connections float64
	for index, result := range results {
		for _, ended := range result.Tasks {
			durations = append(durations, ended.Seconds)
			savedBytes += float64(ended.SentBytes)
			crossingBytes += float64(ended.CrossingBytes)
		}
		for _, ended := range append(result.Tasks, result.SlowestList) {
			if ended.Failure != "" {
				failures = append(failures, fmt.Sprintf("  FAILED at %s: %s\n", getSiteName(index), ended.Failure))
			}
		}
		first, last := result.Samples[0], result.Samples[len(result.Samples)-1]
		slowestList = max(slowestList, result.SlowestList.Seconds)
		receivedBytes += last.ReceivedBytes - first.ReceivedBytes
		busySeconds += last.BusySeconds - first.BusySeconds
		connections += last.Connections - first.Connections
	}
	elapsed, bound := statistics.Percentile(durations, 100), computeBound(sites, results)
	fmt.Printf("%s: %.1f s, %.0f%% of the bound of %.1f s; median client %.1f s; slowest ls %.1f s; traffic %.2fx; %.0f CPU s; %.0f connections",
		title, elapsed, 100*bound/elapsed, bound, statistics.Percentile(durations, 50), slowestList, receivedBytes/crossingBytes, busySeconds, connections)
	if savedBytes > 0 {
		fmt.Printf("; %.0f extents/GiB", (newAllocations/replicaCount-smallFileCount*countPuts(results))/(savedBytes/(1<<30)))
	}
	fmt.Printf("; %d failed\n%s", len(failures), strings.Join(failures[:min(len(failures), 5)], ""))
	if *isVerbose {
		for index, result := range results {
			printSite(index, sites[index], result)
		}
	}
}

func countPuts(results []siteResult) (count float64) {
	for _, result := range results {
		for _, ended := range result.Tasks {
			if ended.Name == "put" {
				count++
			}
		}
	}
	return count
}

// printSite shows the use of the link in each second as a digit, in tenths.
func printSite(index int, s site, result siteResult) {
	var received, sent, commands strings.Builder
	for second, sample := range result.Samples[1:] {
		previous := result.Samples[second]
		fmt.Fprint(&received, min(int(10*(sample.ReceivedBytes-previous.ReceivedBytes)/s.getRate()), 9))
		fmt.Fprint(&sent, min(int(10*(sample.SentBytes-previous.SentBytes)/s.getRate()), 9))
	}
	for _, ended := range result.Tasks {
		fmt.Fprintf(&commands, " %s %.1f", ended.Name, ended.Seconds)
	}
	first, last := result.Samples[0], result.Samples[len(result.Samples)-1]
	busySeconds := last.BusySeconds - first.BusySeconds
	fmt.Printf("  %02d %3.0fM in %s out %s CPU %2.0f%%%s\n",
		index, s.Mbit, &received, &sent, 100*busySeconds/(busySeconds+last.IdleSeconds-first.IdleSeconds), &commands)
}
