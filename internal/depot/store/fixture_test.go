package store

import (
	"bytes"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/platform"
)

const (
	testMaxLease = time.Hour
	largeLength  = maxSmallLength + 1
)

// testStore is a store on a simulated machine, whose clocks follow package time.
type testStore struct {
	*Store
	t          *testing.T
	boot       platform.BootID
	bootedAt   time.Time
	wallOffset time.Duration
	log        bytes.Buffer
	random     *rand.ChaCha8
}

func newUnopenedStore(t *testing.T) *testStore {
	return &testStore{t: t, boot: platform.BootID{1}, bootedAt: time.Unix(0, 0), random: rand.NewChaCha8([32]byte{1})}
}

func newTestStore(t *testing.T, directory string, capacity int64) *testStore {
	s := newUnopenedStore(t)
	s.open(Config{Directory: directory, Capacity: capacity, MaxLease: testMaxLease, Logger: slog.New(slog.NewJSONHandler(&s.log, nil))})
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *testStore) readClocks() machineTime {
	return machineTime{boot: s.boot, uptime: time.Since(s.bootedAt), wallNanos: time.Now().Add(s.wallOffset).UnixNano()}
}

func (s *testStore) open(config Config) {
	var err error
	s.Store, err = openWithClock(config, s.readClocks)
	require.NoError(s.t, err)
}

// restart is equivalent to a crash, because Close writes nothing.
func (s *testStore) restart(whileDown func()) {
	s.Close()
	whileDown()
	s.open(s.config)
}

// rebootMachine starts a new boot that has already lasted for uptime.
func (s *testStore) rebootMachine(uptime time.Duration) {
	s.boot[0]++
	s.bootedAt = time.Now().Add(-uptime)
}

type testAllocation struct {
	id   exnode.AllocationID
	data []byte
}

func (s *testStore) generateAllocations(count, length int) []testAllocation {
	allocations := make([]testAllocation, count)
	for index := range allocations {
		allocations[index].data = make([]byte, length)
		_, _ = s.random.Read(allocations[index].id[:])
		_, _ = s.random.Read(allocations[index].data)
	}
	return allocations
}

func collectIDs(allocations []testAllocation) (ids []exnode.AllocationID) {
	for _, allocation := range allocations {
		ids = append(ids, allocation.id)
	}
	return ids
}

// memorySource fails if it is asked for more than it holds.
type memorySource struct{ data []byte }

func (s *memorySource) ReadBlocks(remaining int64) (block []byte, err error) {
	length := int(min(remaining, exnode.BlockSize))
	if len(s.data) < length {
		return nil, io.ErrUnexpectedEOF
	}
	block, s.data = s.data[:length], s.data[length:]
	return block, nil
}

func (*memorySource) ReadDigest() (exnode.Digest, error) { return exnode.Digest{}, nil }

func (s *testStore) buildBatch(allocations ...testAllocation) *Batch {
	batch := s.NewBatch(0)
	for _, allocation := range allocations {
		require.NoError(s.t, batch.Add(allocation.id, int64(len(allocation.data)), &memorySource{allocation.data}))
	}
	return batch
}

func (s *testStore) storeAllocations(count, length int, lease time.Duration) []testAllocation {
	allocations := s.generateAllocations(count, length)
	results, _ := s.buildBatch(allocations...).Commit(lease)
	require.Equal(s.t, make([]error, count), results)
	return allocations
}

func (s *testStore) readAllocation(id exnode.AllocationID) ([]byte, error) {
	reader := s.NewReader()
	defer reader.Close()
	if err := reader.Verify(id, func(int) error { return nil }); err != nil {
		return nil, err
	}
	content, err := reader.Open(id)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(content.GetData(0, content.Length))
}

func (s *testStore) requireReadable(allocations ...testAllocation) {
	s.t.Helper()
	for _, allocation := range allocations {
		data, err := s.readAllocation(allocation.id)
		require.NoError(s.t, err)
		require.True(s.t, bytes.Equal(allocation.data, data), "allocation %s differs", allocation.id)
	}
}

func (s *testStore) requireReadError(expected error, allocations ...testAllocation) {
	s.t.Helper()
	for _, allocation := range allocations {
		_, err := s.readAllocation(allocation.id)
		require.ErrorIs(s.t, err, expected)
	}
}

// measureDiskUse lets background passes finish, so it needs a synctest bubble.
func (s *testStore) measureDiskUse() (size int64) {
	time.Sleep(time.Second)
	require.NoError(s.t, filepath.Walk(s.config.Directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += info.Size()
		}
		return err
	}))
	return size
}
