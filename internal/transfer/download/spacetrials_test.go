package download

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// limitedDisk refuses each file that exceeds its free space.
type limitedDisk struct {
	destination.DeferredSyncer
	getFreeBytes func() int64
}

func (d limitedDisk) Sync(file *os.File) error {
	if info, err := file.Stat(); err != nil || info.IsDir() || info.Size() <= d.getFreeBytes() {
		return err
	}
	return syscall.ENOSPC
}

func (f *fixture) limitDisk(getFreeBytes func() int64) {
	f.engine.syncer = limitedDisk{getFreeBytes: getFreeBytes}
	f.engine.getDiskSpace = func(string) (_, _ int64, _ error) { return getFreeBytes(), 0, nil }
}

func TestOutputThatNeedsLessThanItsSizeArrivesAfterAFullDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var freeBytes atomic.Int64
		f.limitDisk(freeBytes.Load)
		f.saveFile("/run/plt1/fields", fetchtest.GenerateData(1, 100), 100)
		f.files["/run/plt1"].Size = 1000 // as if it had an excluded file
		defer f.startSubscriber()()
		time.Sleep(10 * time.Minute)
		require.NoDirExists(t, f.localRoot+"/plt1")
		require.EqualValues(t, 200, f.GetTraffic(f.Depots...).ByteCount, "a trial is not repeated while no space appears")

		freeBytes.Store(500)
		time.Sleep(time.Minute)
		require.FileExists(t, f.localRoot+"/plt1/fields")
	})
}

func TestIncompleteCopyOfAFailedOutputBlocksNoOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stagedPattern := f.localRoot + "/.depotfs-*/staged"
		f.limitDisk(func() int64 {
			staged, _ := filepath.Glob(stagedPattern)
			return 250 - 100*int64(len(staged))
		})
		f.saveFile("/run/plt1/staged", fetchtest.GenerateData(1, 100), 100)
		f.FreeReplicas(f.saveFile("/run/plt1/missing", []byte("missing"), 100).extents[0].Replicas...)
		defer f.startSubscriber()()
		time.Sleep(time.Minute)
		f.saveFile("/run/plt2/data", fetchtest.GenerateData(2, 200), 100)
		time.Sleep(time.Minute)
		require.FileExists(t, f.localRoot+"/plt2/data")
	})
}
