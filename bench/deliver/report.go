package main

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/statistics"
)

// report adds the figures of a delivery to a [measure.Report].
type report struct{ measure.Report }

func (r *report) addTransfer(phase string, taken cost, files []sampledata.File) {
	seconds, byteCount := taken.elapsed.Seconds(), float64(sampledata.SumSizes(files))
	r.AddValue(phase+" time, s", seconds)
	r.AddValue(phase+" rate, MB/s", byteCount/1e6/seconds)
	r.AddValue(phase+" files/s", float64(len(files))/seconds)
	r.AddValue(phase+" CPU, s/GB", taken.cpu.Seconds()/(byteCount/1e9))
	if len(taken.clients) > 0 {
		var clientCPU time.Duration
		for _, run := range taken.clients {
			clientCPU += run.cpu
		}
		r.AddValue(phase+" client CPU, s/GB", clientCPU.Seconds()/(byteCount/1e9))
		r.AddValue(phase+" storage CPU, s/GB", taken.storageCPU.Seconds()/(byteCount/1e9))
	}
}

// addSentBytes adds how much a depotfs writer sent, as a percentage of what it saved.
func (r *report) addSentBytes(writer clientRun) {
	var result client.PutResult
	if json.Unmarshal(writer.stdout, &result) == nil {
		r.AddValue("put bytes sent, %", 100*float64(result.TransferredBytes)/float64(result.Bytes))
	}
}

// addFairness adds the slowest client's rate as a percentage of the median client's.
func (r *report) addFairness(phase string, clients []clientRun) {
	var seconds []float64
	for _, run := range clients {
		seconds = append(seconds, run.elapsed.Seconds())
	}
	r.AddValue(phase+" slowest/median, %", 100*statistics.Percentile(seconds, 50)/slices.Max(seconds))
}
