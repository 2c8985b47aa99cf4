package localsource

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// scanFixture saves whatever its scanner finds ready.
type scanFixture struct {
	*Scanner
	isKnown map[string]bool
	saved   map[string]string
}

func newScanFixture(t *testing.T, minAge time.Duration) *scanFixture {
	t.Chdir(t.TempDir())
	tree, err := OpenTree([]string{"."}, nil, nil)
	require.NoError(t, err)
	f := &scanFixture{saved: map[string]string{}, isKnown: map[string]bool{}}
	f.Scanner = tree.NewScanner(ScanOptions{
		MinAge: minAge, OnError: func(err error) { t.Error(err) },
		OnChange: func(entry *Entry) bool {
			f.isKnown[entry.RelativePath] = true
			return strings.HasPrefix(entry.RelativePath, "output")
		},
		OnGone: func(relativePath string, _ bool) {
			require.True(t, f.isKnown[relativePath])
			delete(f.isKnown, relativePath)
		},
	})
	return f
}

// scanFor scans periodically. meanwhile runs between the reading of each file and its Finish.
func (f *scanFixture) scanFor(duration time.Duration, meanwhile func()) {
	for range duration / ScanInterval {
		f.Scan()
		for _, ready := range f.TakeReady(100) {
			content, err := os.ReadFile(ready.Path)
			if err == nil {
				f.saved[ready.RelativePath] = string(content)
			}
			meanwhile()
			f.Finish(ready, err == nil, 0)
		}
		time.Sleep(ScanInterval)
	}
}

func TestFileIsReadyOnceItHasBeenQuietForMinAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newScanFixture(t, 10*time.Second)
		for _, content := range []string{"a", "ab", "abc"} {
			require.NoError(t, os.WriteFile("output", []byte(content), 0o644))
			f.scanFor(10*time.Second, func() {})
			require.Empty(t, f.saved)
		}
		f.scanFor(ScanInterval, func() {})
		require.Equal(t, map[string]string{"output": "abc"}, f.saved)
		require.True(t, f.IsSaved(""))
	})
}

func TestScannerEndsWithTheLastVersionOfEveryFile(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			f, random, changeCount := newScanFixture(t, time.Second), rand.New(rand.NewPCG(seed, 0)), 0
			choosePath := func() string {
				return fmt.Sprintf("%d/%d/%d", random.IntN(2), random.IntN(2), random.IntN(3))[:1+2*random.IntN(3)]
			}
			// Changes that the current tree does not allow simply fail. Each write has a new length, since
			// the scanner's clock is simulated and cannot wait out a real timestamp tick.
			change := func() {
				switch changeCount++; random.IntN(6) {
				case 0:
					_ = os.RemoveAll(choosePath())
				case 1:
					_ = os.Rename(choosePath(), choosePath())
				case 2:
					_ = os.MkdirAll(choosePath(), 0o755)
				default:
					_ = os.WriteFile(choosePath(), make([]byte, changeCount), 0o644)
				}
			}
			for range 60 {
				change()
				f.scanFor(time.Duration(random.IntN(4))*ScanInterval, change)
			}
			f.scanFor(10*time.Second, func() {})

			for entry, err := range f.tree.Entries() {
				require.NoError(t, err)
				require.True(t, f.IsSaved(entry.RelativePath), "seed %d: %s", seed, entry.Path)
				if !entry.IsDir() {
					require.Len(t, f.saved[entry.RelativePath], int(entry.Size()), "seed %d: %s", seed, entry.Path)
				}
			}
		})
	}
}

func TestIdleScanCostsNoMoreInALargeTreeAndFindsANewFile(t *testing.T) {
	f := newScanFixture(t, 0)
	for index := range 20 * fileSweepBudget {
		createFiles(t, fmt.Sprintf("%d/%d", index%10, index))
	}
	saveReady := func() (relativePaths []string) {
		f.Scan()
		for _, ready := range f.TakeReady(math.MaxInt) {
			f.Finish(ready, true, 0)
			relativePaths = append(relativePaths, ready.RelativePath)
		}
		return relativePaths
	}
	saveReady()
	time.Sleep(fineTimestampResolution)
	saveReady() // lists again the directories that were new
	initialCost := f.cost
	require.Empty(t, saveReady())
	require.Less(t, f.cost-initialCost, 5*fileSweepBudget)

	createFiles(t, "7/new")
	require.Contains(t, saveReady(), "7/new")
}

func TestOutputsNeitherSlowAScanNorDelayANewOne(t *testing.T) {
	f := newScanFixture(t, 0)
	createFiles(t, "plots/first")
	for index := range 2 * directorySweepBudget {
		require.NoError(t, os.MkdirAll(fmt.Sprint("outputs/", index), 0o755))
	}
	f.scanFor(2*ScanInterval, func() {})
	initialCost := f.cost
	createFiles(t, "plots/second")
	f.scanFor(ScanInterval, func() {})
	require.Contains(t, f.saved, "plots/second")
	require.Less(t, f.cost-initialCost, 5*fileSweepBudget)
}
