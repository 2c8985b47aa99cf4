package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

// promises is what a store has acknowledged, and so must hold after a power loss.
type promises struct {
	secret    exnode.DepotSecret
	deadlines map[exnode.AllocationID]time.Time // of the allocations that must be readable
	freed     []exnode.AllocationID
	expired   []exnode.AllocationID
}

// crashImage is a disk after a power loss.
type crashImage struct {
	promises
	fileSystem *disktest.FileSystem
	crashedAt  time.Time
	cause      string
}

// crashWorkload uses every write path of a store, and carries on when an operation fails.
type crashWorkload struct {
	*testStore
	fileSystem *disktest.FileSystem

	mutex    sync.Mutex // guards the fields below, which the store's goroutines use too
	promises promises
	images   []crashImage
	choices  *rand.Rand
}

func newMemoryConfig(fileSystem *disktest.FileSystem) Config {
	return Config{Directory: "/depot", Capacity: 16 << 20, MaxLease: testMaxLease, Logger: slog.New(slog.DiscardHandler), FileSystem: fileSystem}
}

func newCrashWorkload(t *testing.T) *crashWorkload {
	return &crashWorkload{
		testStore: newUnopenedStore(t), fileSystem: disktest.New(),
		promises: promises{deadlines: map[exnode.AllocationID]time.Time{}}, choices: rand.New(rand.NewPCG(1, 2)),
	}
}

func (w *crashWorkload) updatePromises(update func(*promises)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update(&w.promises)
}

func (w *crashWorkload) cutPower(cause string, keptPercents ...int) {
	w.updatePromises(func(current *promises) {
		copied := *current
		copied.deadlines = maps.Clone(current.deadlines)
		for _, keptPercent := range keptPercents {
			image := crashImage{copied, w.fileSystem.CloneAfterPowerLoss(keptPercent, w.choices), time.Now(), fmt.Sprintf("%s, %d%% kept", cause, keptPercent)}
			w.images = append(w.images, image)
		}
	})
}

// startStore tries twice, because a workload has at most one failing call.
func (w *crashWorkload) startStore() {
	var err error
	if w.Store, err = openWithClock(newMemoryConfig(w.fileSystem), w.readClocks); err != nil {
		w.Store, err = openWithClock(newMemoryConfig(w.fileSystem), w.readClocks)
	}
	require.NoError(w.t, err)
	w.updatePromises(func(p *promises) { p.secret = w.GetSecret() })
}

func (w *crashWorkload) storeBatch(count, length int, lease time.Duration) []exnode.AllocationID {
	return w.commitAllocations(w.generateAllocations(count, length), w.buildBatch, lease)
}

func (w *crashWorkload) commitAllocations(allocations []testAllocation, buildBatch func(...testAllocation) *Batch, lease time.Duration) []exnode.AllocationID {
	results, deadline := buildBatch(allocations...).Commit(lease)
	var stored []exnode.AllocationID
	w.updatePromises(func(p *promises) {
		for index, allocation := range allocations {
			if results[index] == nil {
				p.deadlines[allocation.id], stored = deadline, append(stored, allocation.id)
			}
		}
	})
	w.cutPower("after a store", 0)
	return stored
}

func (w *crashWorkload) refreshLeases(ids []exnode.AllocationID, refresh func() (time.Time, error)) {
	time.Sleep(time.Second)
	if deadline, err := refresh(); err == nil {
		w.updatePromises(func(p *promises) {
			for _, id := range ids {
				p.deadlines[id] = deadline
			}
		})
	}
	w.cutPower("after a refresh", 0)
}

func (w *crashWorkload) freeAllocations(ids []exnode.AllocationID) {
	w.updatePromises(func(p *promises) {
		maps.DeleteFunc(p.deadlines, func(id exnode.AllocationID, _ time.Time) bool { return slices.Contains(ids, id) })
	})
	if w.Free(ids) == nil {
		w.updatePromises(func(p *promises) { p.freed = slices.Concat(p.freed, ids) })
	}
	w.cutPower("after a free", 0)
}

func (w *crashWorkload) run() {
	w.startStore()
	defer func() { w.Close() }()
	small, large := w.storeBatch(4, 30_000, 30*time.Minute), w.storeBatch(2, largeLength, 30*time.Minute)
	w.storeBatch(2, 100, 30*time.Minute) // appends to the segment
	w.refreshLeases(small, func() (time.Time, error) {
		return w.Refresh(small, 40*time.Minute, func(_ int, err error) { require.NoError(w.t, err) })
	})
	w.freeAllocations(slices.Concat(small[min(1, len(small)):], large[min(1, len(large)):]))
	time.Sleep(2 * retryInterval) // compacts the segment, and deletes it and the freed file
	w.Close()
	w.startStore()

	w.commitAllocations(append(w.generateAllocations(1, largeLength), w.generateAllocations(1, 100)...), w.buildFilledBatch, 30*time.Minute)
	shortLived := w.storeBatch(1, 100, time.Second)
	time.Sleep(2 * retryInterval)
	if isExpired, _ := w.FindExpired(shortLived); slices.Contains(isExpired, true) {
		w.updatePromises(func(p *promises) { p.expired = shortLived })
	}
	live := w.storeBatch(2*minEntryLimit, 1, time.Minute) // grows the journal
	w.refreshLeases(live, func() (time.Time, error) { return time.Now().Add(testMaxLease), w.RefreshAll(0) })
	w.freeAllocations(live)
}

// checkImage boots another machine with the disk, so no lease time has passed since the power loss.
func checkImage(t *testing.T, image crashImage) {
	store, err := openWithClock(newMemoryConfig(image.fileSystem), func() machineTime { return machineTime{boot: platform.BootID{2}} })
	require.NoError(t, err, image.cause)
	defer store.Close()
	if image.secret != (exnode.DepotSecret{}) {
		require.Equal(t, image.secret, store.GetSecret(), image.cause)
	}
	reader := store.NewReader()
	defer reader.Close()
	var listed []exnode.AllocationID
	store.List(0, maxAllocations, func(item InventoryItem) { listed = append(listed, item.ID) })
	for _, id := range listed { // even an unacknowledged allocation must be whole if it is listed
		if err := reader.Verify(id, func(int) error { return nil }); err != nil {
			t.Fatalf("%s: a listed allocation is unreadable: %v", image.cause, err)
		}
	}
	for id, deadline := range image.deadlines {
		found, promisedLease := store.Describe([]exnode.AllocationID{id})[0], deadline.Sub(image.crashedAt)
		if promisedLease > 0 && (found.Err != nil || time.Until(found.Deadline) < promisedLease) {
			t.Fatalf("%s: an acknowledged allocation is %+v, expected a lease of %v", image.cause, found, promisedLease)
		}
	}
	for _, found := range store.Describe(image.freed) {
		if !errors.Is(found.Err, depoterr.ErrAbsent) {
			t.Fatalf("%s: a freed allocation is %+v", image.cause, found)
		}
	}
	isExpired, err := store.FindExpired(image.expired)
	require.NoError(t, err)
	require.NotContains(t, isExpired, false, image.cause)
}

func TestPowerLossAfterAnyCallKeepsEveryAcknowledgement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newCrashWorkload(t)
		w.fileSystem.SetInterceptor(func(operation disktest.Operation, path string, call func() error) error {
			err := call()
			if operation == disktest.Write || operation == disktest.Sync || operation == disktest.Remove {
				w.cutPower(fmt.Sprintf("after %s of %s", operation, path), 0, 50, 100)
			}
			if operation == disktest.Remove { // few images have only the removal, which is the dangerous order
				w.cutPower("after removal of "+path, slices.Repeat([]int{30}, 10)...)
			}
			return err
		})
		w.run()
		require.Len(t, w.promises.deadlines, 7)
		require.Len(t, w.promises.expired, 1)
		_, err := w.fileSystem.Stat(w.directory.getSegmentPath(1))
		require.ErrorIs(t, err, fs.ErrNotExist, "the first segment must have been compacted")
		for _, image := range w.images {
			checkImage(t, image)
		}
	})
}

func TestOneFailedCallLosesNothingAndCorruptsNothing(t *testing.T) {
	t.Parallel()
	for failingCall, hasFailed := 1, true; hasFailed; failingCall++ {
		synctest.Test(t, func(t *testing.T) {
			w := newCrashWorkload(t)
			var callCount int
			var failure string
			w.fileSystem.SetInterceptor(func(operation disktest.Operation, path string, call func() error) (err error) {
				w.updatePromises(func(*promises) {
					if operation == disktest.Stat && path != "/depot" {
						return // there are too many to try each
					}
					callCount++
					if callCount == failingCall {
						failure, err = fmt.Sprintf("%s of %s failed", operation, path), syscall.EIO
					}
				})
				if err != nil {
					return err
				}
				return call()
			})
			w.run()
			hasFailed = failure != ""
			image := w.images[len(w.images)-1]
			image.cause, image.expired = failure, nil // the expiry log is written again only at the next expiry
			checkImage(t, image)
		})
	}
}
