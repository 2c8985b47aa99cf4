package main

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/statistics"
)

// figure is one quantity's value in each run.
type figure struct {
	name   string
	values []float64
}

// report holds one system's figures, in the order of their first appearance.
type report []figure

func (r *report) addValue(name string, value float64) {
	index := slices.IndexFunc(*r, func(f figure) bool { return f.name == name })
	if index < 0 {
		index, *r = len(*r), append(*r, figure{name: name})
	}
	(*r)[index].values = append((*r)[index].values, value)
}

func (r *report) addTransfer(phase string, taken cost, files []sampledata.File) {
	seconds, byteCount := taken.elapsed.Seconds(), float64(sampledata.SumSizes(files))
	r.addValue(phase+" time, s", seconds)
	r.addValue(phase+" rate, MB/s", byteCount/1e6/seconds)
	r.addValue(phase+" files/s", float64(len(files))/seconds)
	r.addValue(phase+" CPU, s/GB", taken.cpu.Seconds()/(byteCount/1e9))
}

// addSentBytes adds how much a depotfs writer sent, as a percentage of what it saved.
func (r *report) addSentBytes(writer clientRun) {
	var result client.PutResult
	if json.Unmarshal(writer.stdout, &result) == nil {
		r.addValue("put bytes sent, %", 100*float64(result.TransferredBytes)/float64(result.Bytes))
	}
}

// addFairness adds the slowest client's rate as a percentage of the median client's.
func (r *report) addFairness(phase string, clients []clientRun) {
	var seconds []float64
	for _, run := range clients {
		seconds = append(seconds, run.elapsed.Seconds())
	}
	r.addValue(phase+" slowest/median, %", 100*statistics.Percentile(seconds, 50)/slices.Max(seconds))
}

func (r *report) printSummary(systemName string) {
	fmt.Printf("%-24s %10s %10s %10s\n", systemName, "median", "minimum", "maximum")
	for _, f := range *r {
		fmt.Printf("  %-22s %10.2f %10.2f %10.2f\n", f.name, statistics.Percentile(f.values, 50), slices.Min(f.values), slices.Max(f.values))
	}
}
