package upload

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

func TestPagesAreYieldedInOrderUntilTheFirstError(t *testing.T) {
	errFailed := errors.New("the page failed")
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			items := random.Perm(100 * maxPageEntries)
			failedIndex := random.IntN(2*len(items)) / maxPageEntries * maxPageEntries
			processPage := func(_ context.Context, page []int) ([]int, error) {
				if time.Sleep(time.Duration(page[0])); failedIndex < len(items) && page[0] == items[failedIndex] {
					return nil, errFailed
				}
				return page, nil
			}
			var yielded []int
			var lastErr error
			for item, err := range mapPages(t.Context(), slices.Values(items), func(item int) int64 { return int64(item) << (seed % 2) }, processPage) {
				if lastErr = err; err == nil {
					yielded = append(yielded, item)
				}
			}
			require.True(t, slices.Equal(items[:min(failedIndex, len(items))], yielded))
			require.Equal(t, failedIndex < len(items), errors.Is(lastErr, errFailed))
		})
	}
}

func TestDeclarationsNameOnlyWhatIsMissingAndConfirmOnlyBelowMarks(t *testing.T) {
	d, unchanged := newDeclarations(map[string]bool{}), comparison{saved: &savedEntry{}}
	for _, relativePath := range []string{"", "old", "old/deep"} {
		d.addDirectory(relativePath, &sourceFile{comparison: unchanged}, true)
	}
	d.addFile("old/saved", 0, time.Time{}, true)
	d.addFile("old/deep/new", 0, time.Time{}, false)
	d.addDirectory("empty", &sourceFile{}, true)
	d.addDirectory("marked", &sourceFile{comparison: comparison{saved: &savedEntry{}, isMarked: true}}, true)
	d.addFile("marked/saved", 0, time.Time{}, true)
	var lines []string
	for _, directory := range d.ordered {
		lines = append(lines, strings.Join(slices.Concat([]string{directory.relativePath + ":"}, directory.Names, []string{"|"}, directory.ConfirmedNames, []string{"|"}, directory.WithdrawnNames), " "))
	}
	require.Equal(t, []string{": old/ empty/ | |", "old: deep/ | |", "old/deep: new | |", "empty: | |", "marked: | saved |"}, lines)
}

func TestRegisteredExtentsLeaveOnlyTheirDigestsInMemory(t *testing.T) {
	source := &sourceFile{sent: &sentExtents{}}
	extent := &replicate.Extent{Offset: 0, Length: 64, Digest: exnode.Digest{1}}
	reference := weak.Make(extent)
	source.newBatch([]*replicate.Extent{extent}, func(int64) {}).OnRegistered()
	source.newBatch([]*replicate.Extent{{Offset: 64, Length: 1, Digest: exnode.Digest{2}}}, nil)
	runtime.GC()
	require.Nil(t, reference.Value())
	var listed []exnode.Extent
	for extent, err := range source.sent.listExtents {
		require.NoError(t, err)
		listed = append(listed, extent)
	}
	require.Equal(t, []exnode.Extent{{Length: 64, Digest: exnode.Digest{1}}, {Offset: 64, Length: 1, Digest: exnode.Digest{2}}}, listed)
}
