package journal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/platform/platformtest"
	"github.com/suvela/depotfs/internal/depot/disk"
)

const sectorSize = 512

func createJournal(t *testing.T, directory string, snapshot ...[]byte) *Journal {
	journal, err := Open(disk.OS, directory)
	require.NoError(t, err)
	t.Cleanup(journal.Close)
	_, err = journal.Replay(nil)
	require.ErrorIs(t, err, ErrNoSnapshot)
	require.NoError(t, journal.Resize(4*headerSize))
	require.False(t, journal.CanAppend(1))
	require.NoError(t, journal.Rewrite(snapshot))
	return journal
}

// diskImage is the content of both files.
type diskImage [2][]byte

func readImage(t *testing.T, directory string) (image diskImage) {
	for index, name := range FileNames {
		var err error
		image[index], err = os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
	}
	return image
}

func replayImage(t *testing.T, image diskImage) (payloads []string, damagedCount int) {
	directory := t.TempDir()
	for index, name := range FileNames {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), image[index], 0o600))
	}
	journal, err := Open(disk.OS, directory)
	require.NoError(t, err)
	defer journal.Close()
	damagedCount, err = journal.Replay(func(payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	})
	require.NoError(t, err)
	return payloads, damagedCount
}

// simulatePowerLoss keeps a random subset of the sectors that one sync would have made durable.
// A header is synced separately, after the frames, so it keeps its old value.
func simulatePowerLoss(random *rand.Rand, before, after diskImage) (torn diskImage) {
	for index := range torn {
		torn[index] = slices.Clone(before[index])
		for offset := headerSize; offset < len(torn[index]); offset += sectorSize {
			if random.IntN(4) > 0 {
				copy(torn[index][offset:offset+sectorSize], after[index][offset:])
			}
		}
	}
	return torn
}

func TestPowerLossLeavesOldOrNewContent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	directory := t.TempDir()
	journal := createJournal(t, directory)
	var expected []string
	for step := range 100 {
		previous, before := expected, readImage(t, directory)
		payload := fmt.Sprint(step, strings.Repeat("x", random.IntN(3000)))
		if journal.CanAppend(len(payload)) {
			require.NoError(t, journal.Append([]byte(payload)))
			expected = append(expected, payload)
		} else {
			require.NoError(t, journal.Rewrite([][]byte{[]byte(payload), []byte("second")}))
			expected = []string{payload, "second"}
		}
		after := readImage(t, directory)
		require.Len(t, slices.Concat(after[0], after[1]), 2*int(journal.GetSize()), "a write must not need new space")
		payloads, damagedCount := replayImage(t, after)
		require.Equal(t, expected, payloads)
		require.Zero(t, damagedCount)
		payloads, _ = replayImage(t, simulatePowerLoss(random, before, after))
		require.Contains(t, [][]string{previous, expected}, payloads)
	}
}

func TestDamagedFrameCostsOnlyItself(t *testing.T) {
	directory := t.TempDir()
	createJournal(t, directory, []byte("first"), []byte("second"), []byte("third"))
	image := readImage(t, directory)
	start := bytes.Index(image[1], []byte("second")) - frameHeaderSize
	for offset := start; offset < start+frameHeaderSize+len("second"); offset++ {
		image[1][offset] ^= 0x10
		payloads, _ := replayImage(t, image)
		require.Equal(t, []string{"first", "third"}, payloads)
		image[1][offset] ^= 0x10
	}
}

func TestDamagedHeaderDoesNotRestoreThePreviousGeneration(t *testing.T) {
	directory := t.TempDir()
	journal := createJournal(t, directory, []byte("old"))
	require.NoError(t, journal.Rewrite([][]byte{[]byte("new")}))
	require.NoError(t, journal.Append([]byte("appended")))
	image := readImage(t, directory)
	for _, content := range image {
		for offset := range encodeHeader(0) {
			content[offset] ^= 0x10
			payloads, _ := replayImage(t, image)
			require.Equal(t, []string{"new", "appended"}, payloads)
			content[offset] ^= 0x10
		}
	}
}

func TestZeroedHeaderDoesNotRestoreThePreviousGeneration(t *testing.T) {
	directory := t.TempDir()
	journal := createJournal(t, directory, []byte("first"))
	for _, snapshot := range []string{"second", "third"} {
		require.NoError(t, journal.Rewrite([][]byte{[]byte(snapshot)}))
		require.NoError(t, journal.Append([]byte("appended")))
		for index := range FileCount {
			image := readImage(t, directory)
			clear(image[index][:headerSize])
			payloads, _ := replayImage(t, image)
			require.Equal(t, []string{snapshot, "appended"}, payloads)
		}
	}
}

func TestFailedAppendRequiresRewrite(t *testing.T) {
	directory := t.TempDir()
	journal := createJournal(t, directory, []byte("old"))
	require.NoError(t, journal.files[journal.active].Close())
	require.Error(t, journal.Append([]byte("lost")))
	require.False(t, journal.CanAppend(1))
	require.NoError(t, journal.Rewrite([][]byte{[]byte("new")}))
	payloads, _ := replayImage(t, readImage(t, directory))
	require.Equal(t, []string{"new"}, payloads)
}

func FuzzScanFrames(f *testing.F) {
	const generation = 1<<32 | 0x12345678
	frame := appendFrame(nil, generation, []byte("payload"))
	f.Add(slices.Concat(frame[:10], frame, frame[:20]))
	f.Fuzz(func(t *testing.T, content []byte) {
		_, err := scanFrames(content, generation, func(payload []byte) error {
			require.True(t, bytes.Contains(content, appendFrame(nil, generation, payload)))
			return nil
		})
		require.NoError(t, err)
	})
}

func TestFailedResizeLeavesNoUnsyncedGrowth(t *testing.T) {
	const diskSize = 1 << 20
	directory := platformtest.MountFileSystem(t, diskSize)
	journal := createJournal(t, directory)
	require.ErrorIs(t, journal.Resize(diskSize), syscall.ENOSPC)
	for _, content := range readImage(t, directory) {
		require.EqualValues(t, journal.GetSize(), len(content))
	}
}
