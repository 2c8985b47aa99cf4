package store

import (
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

func TestLeasesAreExtendedWhileAReadOfTheJournalIsBlocked(t *testing.T) {
	s, fileSystem := newUnopenedStore(t), disktest.New()
	s.open(Config{Directory: "/depot", Capacity: 1 << 30, MaxLease: testMaxLease, FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(s.Close)
	ids := collectIDs(s.storeAllocations(1, 1, testMaxLease/4))
	blocked, released := make(chan struct{}), make(chan struct{})
	reportBlocked := sync.OnceFunc(func() { close(blocked) })
	fileSystem.SetInterceptor(func(operation disktest.Operation, path string, call func() error) error {
		if operation == disktest.Read && filepath.Dir(path) == "/depot" {
			reportBlocked()
			<-released
		}
		return call()
	})
	var refreshes sync.WaitGroup
	defer refreshes.Wait()
	defer close(released)
	startRefresh := func(lease time.Duration) {
		refreshes.Go(func() { _, _ = s.Refresh(ids, lease, func(int, error) {}) })
	}

	startRefresh(testMaxLease / 2)
	<-blocked
	previous := s.Describe(ids)[0].Deadline
	startRefresh(testMaxLease)

	require.Eventually(t, func() bool { return s.Describe(ids)[0].Deadline.Sub(previous) > testMaxLease/4 }, time.Minute, time.Millisecond)
}

func TestProbeWaitsOnlyForTheRecordsOfItsOwnAllocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fileSystem := newUnopenedStore(t), disktest.New()
		s.open(Config{Directory: "/depot", Capacity: 1 << 30, MaxLease: testMaxLease, FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)})
		defer s.Close()
		ids := collectIDs(s.storeAllocations(3, 1, testMaxLease/2))
		released := make(chan struct{})
		fileSystem.SetInterceptor(func(operation disktest.Operation, _ string, call func() error) error {
			if operation == disktest.Sync {
				<-released
			}
			return call()
		})
		go func() { _, _ = s.Refresh(ids[1:2], testMaxLease, func(int, error) {}) }()
		go func() { _ = s.Free(ids[2:]) }()
		synctest.Wait()

		var hasReturned [3]atomic.Bool
		for index := range ids {
			go func() {
				_, err := s.Probe(ids[index : index+1])
				hasReturned[index].Store(err == nil)
			}()
		}
		synctest.Wait()
		assert.True(t, hasReturned[0].Load(), "unchanged")
		assert.False(t, hasReturned[1].Load(), "extended")
		assert.False(t, hasReturned[2].Load(), "freed")
		close(released)
		synctest.Wait()
		require.True(t, hasReturned[1].Load() && hasReturned[2].Load())
	})
}
