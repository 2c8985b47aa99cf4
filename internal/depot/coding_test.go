package depot_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/compression"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const sparseLength = 4<<20 + 123

// newWideAreaFixture returns a fixture whose client and depots treat loopback as a wide-area path.
func newWideAreaFixture(t testing.TB, depotCount int) *fixture {
	f := newFixture(t, 0)
	f.dialer.HidesPaths = true
	f.client = depotclient.New(f.dialer)
	t.Cleanup(f.client.Close)
	for range depotCount {
		f.addDepot(depottest.Options{HidesPaths: true})
	}
	return f
}

// generateSparseExtents returns extents of integers, random bytes and mostly zeros. Zeros shrink
// even if the CPU is busy, so assertions on the size of these extents hold on a loaded machine.
func (f *fixture) generateSparseExtents(lengths ...int) []testExtent {
	extents := f.generateExtents(lengths...)
	for index, extent := range extents {
		sixteenth := len(extent.data) / 16
		clear(extent.data[:15*sixteenth])
		for offset := 0; offset+8 < sixteenth; offset += 8 {
			binary.LittleEndian.PutUint64(extent.data[offset:], uint64(offset))
		}
		extents[index].digest = exnode.ComputeDigest(extent.data)
	}
	return extents
}

// measureReceivedBytes returns the bytes that each depot received during run.
func (f *fixture) measureReceivedBytes(run func()) []int64 {
	counts := make([]int64, len(f.depots))
	for index, depot := range f.depots {
		counts[index], _ = depot.CountWireBytes()
	}
	run()
	for index, depot := range f.depots {
		receivedBytes, _ := depot.CountWireBytes()
		counts[index] = receivedBytes - counts[index]
	}
	return counts
}

// storeAndMeasure requires every depot to store extents, and returns the bytes that each received.
func (f *fixture) storeAndMeasure(extents []testExtent) []int64 {
	return f.measureReceivedBytes(func() { f.storeAtEveryDepot(extents) })
}

func TestStoreIsCompressed(t *testing.T) {
	t.Parallel()
	f := newWideAreaFixture(t, 1)
	for range 2 { // on a new connection, and on a reused one
		extents := f.generateSparseExtents(sparseLength, 1, smallLength, largeLength)
		require.Less(t, f.storeAndMeasure(extents)[0], int64(sparseLength/4))
		f.requireLoadable(0, extents...)
	}
}

func TestStoreOnALocalPathIsNotCompressed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the round trip of a connection")
	}
	t.Parallel()
	f := newFixture(t, 1)
	require.Greater(t, f.storeAndMeasure(f.generateSparseExtents(sparseLength))[0], int64(sparseLength))
}

func TestCopyIsCompressed(t *testing.T) {
	t.Parallel()
	f := newWideAreaFixture(t, 2)
	extents := f.generateSparseExtents(sparseLength)
	f.storeAndMeasure(extents)
	receivedBytes := f.measureReceivedBytes(func() {
		result := f.sendCopyRequest(f.buildCopyRequest(extents))[0]
		require.NoError(t, errors.Join(result.SourceErr, result.TargetErr))
	})
	require.Less(t, receivedBytes[1], int64(sparseLength/4))
	f.requireLoadable(1, extents...)
}

func TestLoadIsCompressedAndVerified(t *testing.T) {
	t.Parallel()
	f := newWideAreaFixture(t, 1)
	extent := f.generateSparseExtents(sparseLength)[0]
	f.storeAndMeasure([]testExtent{extent})
	item := extent.buildLoadItem(0)
	item.FirstBlock, item.BlockCount = 20, 3
	// A client that has measured a busy CPU asks for a plain response. A new client has no measurement.
	f.client = depotclient.New(f.dialer)
	t.Cleanup(f.client.Close)
	_, sentBefore := f.depots[0].CountWireBytes()
	delivered, results := f.loadItems(0, item)
	_, sentAfter := f.depots[0].CountWireBytes()
	require.NoError(t, results[0].Err)
	require.True(t, bytes.Equal(extent.data[20*exnode.BlockSize:23*exnode.BlockSize], delivered[0]))
	require.Less(t, sentAfter-sentBefore, int64(8<<10))

	f.depots[0].CorruptAt(item.Key, 21*exnode.BlockSize)
	delivered, results = f.loadItems(0, item)
	require.ErrorIs(t, results[0].Err, depotclient.ErrCorrupt)
	require.Len(t, delivered[0], exnode.BlockSize)
}

func TestProgressCountsDecodedBytes(t *testing.T) {
	t.Parallel()
	f := newWideAreaFixture(t, 1)
	request := f.buildStoreRequest(f.generateSparseExtents(sparseLength))
	var receivedBytes atomic.Int64
	request.OnProgress = func(progress *pb.DepotProgress) { receivedBytes.Store(progress.ProcessedBytes) }
	interruptBody(&request.Items[0], func() {
		require.Eventually(t, func() bool {
			return receivedBytes.Load() > sparseLength*3/8 && receivedBytes.Load() <= sparseLength/2
		}, longTimeout, time.Millisecond)
	})
	require.NoError(t, f.sendStoreRequest(request)[0].Err)
}

func TestBodyErrorBeforeTheHeadIsTheCallers(t *testing.T) {
	t.Parallel()
	f := newWideAreaFixture(t, 1)
	request := f.buildStoreRequest(f.generateSparseExtents(sparseLength))
	request.Items[0].Body = bytes.NewReader(nil)
	results, err := f.client.Store(t.Context(), request)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.ErrorIs(t, results[0].Err, depotclient.ErrUnknown)
}

func TestWritesAndPullsAreCompressed(t *testing.T) {
	t.Parallel()
	f := newWideAreaFixture(t, 2)
	require.Eventually(t, func() bool { // a depot whose CPU is busy asks for plain responses
		extents := f.generateSparseExtents(sparseLength)
		receivedBefore, sentBefore := f.depots[0].CountWireBytes()
		written, pulled := f.startFill(t.Context(), f.buildFillRequest(extents, 0)), f.startFill(t.Context(), f.buildFillRequest(extents, 1, 0))
		require.NoError(t, errors.Join(f.writeRange(extents[0], 0, extents[0].data), <-written, <-pulled))
		receivedBytes, sentBytes := f.depots[0].CountWireBytes()
		require.Less(t, receivedBytes-receivedBefore, int64(sparseLength/4))
		f.requireLoadable(1, extents...)
		return sentBytes-sentBefore < sparseLength/4
	}, longTimeout, time.Millisecond)
}

func TestInvalidEncodedBodyStoresNothing(t *testing.T) {
	t.Parallel()
	f := newWideAreaFixture(t, 1)
	header := wire.AppendItemHeader(nil, exnode.BlockSize, exnode.NewManageKey().WriteKey())
	var encoded bytes.Buffer
	_, err := new(compression.Policy).NewWriter(&encoded, func() transport.Path { return transport.Path{} }).Write(slices.Concat(header, make([]byte, exnode.BlockSize+exnode.HashSize)))
	require.NoError(t, err)
	decodedLength := len(header) + exnode.BlockSize + exnode.HashSize
	client := f.dialer.NewClient(identity.RoleDepot)
	defer client.CloseIdleConnections()
	sendBody := func(coding string, declaredLength int, body []byte) (answer string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+f.depots[0].Address+wire.StorePath, bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Encoding", coding)
		request.Header.Set(wire.DecodedLengthHeader, fmt.Sprint(declaredLength))
		response, err := client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body) // a failed store ends with the connection
		return string(text)
	}
	require.Contains(t, sendBody("gzip", decodedLength, encoded.Bytes()), "header Content-Encoding")
	require.Contains(t, sendBody(compression.Coding, -1, encoded.Bytes()), wire.DecodedLengthHeader)
	require.Contains(t, sendBody(compression.Coding, decodedLength-1, encoded.Bytes()), "decodes to more bytes")
	require.Contains(t, sendBody(compression.Coding, decodedLength, encoded.Bytes()[:encoded.Len()-1]), "unexpected EOF")
	require.Contains(t, sendBody(compression.Coding, decodedLength, bytes.Repeat([]byte{1}, 100)), "frame's decoded length")
	f.waitUntilUsedBytes(0)
	sendBody(compression.Coding, decodedLength, encoded.Bytes())
	f.waitUntilUsedBytes(exnode.BlockSize)
}
