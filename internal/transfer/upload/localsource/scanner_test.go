package localsource

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/fingerprint"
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
		OnChange: func(entry *Entry, isNew bool) {
			require.NotEqual(t, isNew, f.isKnown[entry.RelativePath], entry.Path)
			f.isKnown[entry.RelativePath] = true
		},
		OnGone: func(relativePath string, _ fingerprint.Identity, isDirectory bool) {
			require.NotEqual(t, isDirectory, f.isKnown[relativePath])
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

			require.Empty(t, f.ListAllWaiting(), "seed %d", seed)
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

func TestScannerFindsRenamesButNotReusedInodes(t *testing.T) {
	grow := func(path string) error { return os.WriteFile(path, make([]byte, 1000), 0o644) }
	for name, test := range map[string]struct {
		change   func() error
		expected []Rename
	}{
		"directory":         {func() error { return os.Rename("chk1", "old") }, []Rename{{OldPath: "chk1", NewPath: "old"}}},
		"file moved inside": {func() error { return os.Rename("out.tmp", "chk1/level/out") }, []Rename{{OldPath: "out.tmp", NewPath: "chk1/level/out"}}},
		"file written until its rename": {
			func() error { return errors.Join(grow("out.tmp"), os.Rename("out.tmp", "out")) }, []Rename{{OldPath: "out.tmp", NewPath: "out"}},
		},
		"directory written until it replaces another": {
			func() error {
				return errors.Join(grow("chk1.temp/level/data"), os.Rename("chk1", "chk1.old.7"), os.Rename("chk1.temp", "chk1"))
			},
			[]Rename{{OldPath: "chk1", NewPath: "chk1.old.7"}, {OldPath: "chk1.temp", NewPath: "chk1"}},
		},
		"exchanged": {
			func() error {
				return errors.Join(os.Rename("chk1", "x"), os.Rename("chk1.temp", "chk1"), os.Rename("x", "chk1.temp"))
			}, nil,
		},
		"backup removed before the next version": {func() error { return errors.Join(os.Remove("state.bak"), grow("state")) }, nil},
		"backup rotated": {
			func() error {
				return errors.Join(os.Remove("chk1.bak"), os.Rename("chk1", "chk1.bak"), os.Mkdir("chk1", 0o755))
			}, []Rename{{OldPath: "chk1", NewPath: "chk1.bak"}},
		},
		"removed and created": {
			func() error {
				return errors.Join(os.RemoveAll("chk1"), os.MkdirAll("chk2/level", 0o755), grow("chk2/level/data"))
			}, nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newScanFixture(t, time.Hour)
			createFiles(t, "chk1/level/data", "chk1.temp/level/data", "out.tmp", "state.bak")
			require.NoError(t, os.Mkdir("chk1.bak", 0o755))
			require.Empty(t, f.Scan())
			time.Sleep(fineTimestampResolution)
			require.NoError(t, test.change())
			require.Equal(t, test.expected, f.Scan())
			require.Len(t, f.TakeReady(10), len(test.expected))
		})
	}
}
