package depot_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
)

// The benchmarks run the client and the depots in one process, so their CPU
// figures cover both. TMPDIR selects the file system.

type workload struct{ length, itemsPerRequest, streamCount int }

func (w workload) String() string {
	return fmt.Sprintf("length=%d/items=%d/streams=%d", w.length, w.itemsPerRequest, w.streamCount)
}

var workloads = []workload{{32 << 20, 1, 1}, {32 << 20, 1, 8}, {1 << 20, 16, 8}, {64 << 10, 64, 8}, {64, 4096, 8}, {4096, 1, 1}}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureRequests calls sendRequest b.N times on each stream.
func (w workload) measureRequests(b *testing.B, sendRequest func()) {
	itemCount := w.itemsPerRequest * w.streamCount
	b.SetBytes(int64(itemCount * w.length))
	b.ResetTimer()
	startCPU := readCPUTime(b)
	var streams sync.WaitGroup
	for range w.streamCount {
		streams.Go(func() {
			for range b.N {
				sendRequest()
			}
		})
	}
	streams.Wait()
	b.StopTimer()
	cpuNanosPerItem := float64(readCPUTime(b)-startCPU) / float64(b.N*itemCount)
	b.ReportMetric(cpuNanosPerItem/float64(w.length), "cpu-s/GB")
	b.ReportMetric(cpuNanosPerItem/1000, "cpu-us/item")
	b.ReportMetric(float64(b.N*itemCount)/b.Elapsed().Seconds(), "items/s")
}

func BenchmarkStore(b *testing.B) {
	for _, w := range workloads {
		b.Run(w.String(), func(b *testing.B) {
			f := newFixture(b, 0)
			f.addDepot(depottest.Options{Capacity: 1 << 40})
			template := f.generateExtents(slices.Repeat([]int{w.length}, w.itemsPerRequest)...)
			w.measureRequests(b, func() {
				extents := slices.Clone(template)
				for index := range extents {
					extents[index].keys = f.generateKeys()
				}
				results, err := f.client.Store(b.Context(), f.buildStoreRequest(extents))
				for _, result := range results {
					err = cmp.Or(err, result.Err)
				}
				assert.NoError(b, err)
			})
		})
	}
}

func BenchmarkLoad(b *testing.B) {
	for _, w := range workloads {
		b.Run(w.String(), func(b *testing.B) {
			f := newFixture(b, 1)
			var items []depotclient.LoadItem
			for _, extent := range f.storeExtents(slices.Repeat([]int{w.length}, w.itemsPerRequest)...) {
				items = append(items, extent.buildLoadItem(0))
			}
			w.measureRequests(b, func() {
				results, err := f.client.Load(b.Context(), f.depots[0].Depot, items, func(int, int64, []byte) error { return nil })
				for _, result := range results {
					err = cmp.Or(err, result.Err)
				}
				assert.NoError(b, err)
			})
		})
	}
}

func BenchmarkRefresh(b *testing.B) {
	w := workload{length: 64, itemsPerRequest: 50_000, streamCount: 1}
	f := newFixture(b, 1)
	var keys []exnode.ManageKey
	for _, extent := range f.storeExtents(slices.Repeat([]int{w.length}, w.itemsPerRequest)...) {
		keys = append(keys, extent.keys[0])
	}
	rand.New(f.random).Shuffle(len(keys), reflect.Swapper(keys))
	w.measureRequests(b, func() {
		result, err := f.client.Refresh(b.Context(), f.depots[0].Depot, keys, depotclient.LongestLease)
		assert.NoError(b, err)
		assert.Empty(b, result.Exceptions)
	})
}
