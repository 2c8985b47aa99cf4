package download

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// startFollow returns a function that waits for the download. These tests sleep on the fake clock.
func (f *fixture) startFollow(linger time.Duration) (wait func() error) {
	var group errgroup.Group
	group.Go(func() error {
		_, err := f.getRun(Options{Follow: true, Linger: linger})
		return err
	})
	time.Sleep(time.Second)
	return group.Wait
}

func TestFollowFetchesExtentsBeforeTheCommitAndPublishesAfterIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		wait, data := f.startFollow(0), fetchtest.GenerateData(1, 1000)
		f.setUploadState(&pb.PollChangesResponse{ActiveUploads: 1})
		file := f.storeContent("/run/sub/a", data, 100)
		f.registerExtents(file, file.extents[4:9]...)
		f.registerExtents(file, file.extents[:5]...)
		time.Sleep(2 * testTimeout)
		require.EqualValues(t, 900, f.GetTraffic(f.Depots...).ByteCount)
		require.NoFileExists(t, f.localRoot+"/sub/a")

		f.commitFile(file)
		f.setUploadState(nil)
		require.NoError(t, wait())
		require.EqualValues(t, 1000, f.GetTraffic(f.Depots...).ByteCount)
		f.requireLocalFiles(map[string][]byte{"sub/a": data})
	})
}

func TestFollowDiscardsExtentsThatWereNotSaved(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		wait, data := f.startFollow(0), fetchtest.GenerateData(1, 750)
		f.setUploadState(&pb.PollChangesResponse{ActiveUploads: 1})
		saved := f.storeContent("/run/a", data, 100)
		for _, file := range []*fakeFile{
			f.storeContent("/run/a", fetchtest.GenerateData(2, 300), 100),
			f.storeContent("/run/a", fetchtest.GenerateData(3, 2000), 130),
			f.storeContent("/run/aborted", data, 100),
			saved,
		} {
			f.registerExtents(file, file.extents...)
			time.Sleep(time.Second)
		}
		f.commitFile(saved)
		f.setUploadState(nil)
		require.NoError(t, wait())
		f.requireLocalFiles(map[string][]byte{"a": data})
	})
}

func TestFollowFetchesAnExtentAgainIfItsAnnouncedReplicasAreReplaced(t *testing.T) {
	for _, behavior := range []fetchtest.Behavior{{Latency: time.Second}, {IsPaused: true}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			var group errgroup.Group
			group.Go(func() error {
				_, err := f.getRun(Options{Follow: true, OnNotice: func(notice string) { t.Error("unexpected notice:", notice) }})
				return err
			})
			time.Sleep(time.Second)
			f.setUploadState(&pb.PollChangesResponse{ActiveUploads: 1})
			data := fetchtest.GenerateData(1, 100)
			file, announced := f.storeContent("/run/a", data, 100), f.StoreExtent(0, data, f.Depots...)
			listed := file.extents
			for index := range announced.Replicas {
				announced.Replicas[index].State = exnode.StateUnknown
			}
			f.FreeReplicas(announced.Replicas...)
			f.SetBehavior(behavior, f.Depots...)
			file.extents = nil
			f.registerExtents(file, announced)
			time.Sleep(testTimeout + testTimeout/4)

			f.SetBehavior(fetchtest.Behavior{}, f.Depots...)
			f.mutex.Lock()
			file.extents = listed
			f.mutex.Unlock()
			f.registerExtents(file, listed...)
			time.Sleep(time.Second)
			require.EqualValues(t, len(data), f.GetTraffic(f.Depots...).ByteCount)
			f.commitFile(file)
			f.setUploadState(nil)
			require.NoError(t, group.Wait())
			f.requireLocalFiles(map[string][]byte{"a": data})
		})
	}
}

func TestFollowLingersBetweenUploads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const linger = 2 * testTimeout
		wait := f.startFollow(linger)
		for _, content := range []string{"first", "second", "third"} {
			time.Sleep(linger - 2*time.Second)
			f.saveFile("/run/log", []byte(content), 2)
		}
		lastSavedAt := time.Now()
		require.NoError(t, wait())
		require.InDelta(t, linger, time.Since(lastSavedAt), float64(time.Second))
		f.requireLocalFiles(map[string][]byte{"log": []byte("third")})
	})
}

func TestFollowFailsAfterTheTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(f.startFollow(0)()))

		f.saveFile("/run/a", []byte("a"), 64)
		wait := f.startFollow(time.Hour)
		time.Sleep(2 * testTimeout)
		f.setUploadState(&pb.PollChangesResponse{InterruptedUploads: 1})
		interruptedAt := time.Now()
		require.ErrorContains(t, wait(), "interrupted")
		require.InDelta(t, testTimeout, time.Since(interruptedAt), float64(time.Second))
		f.requireLocalFiles(map[string][]byte{"a": []byte("a")})
	})
}

func TestFollowFailsIfAFileIsFreedBeforeItIsRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFile("/run/kept", []byte("kept"), 64)
		f.setUploadState(&pb.PollChangesResponse{ActiveUploads: 1})
		wait := f.startFollow(0)
		time.Sleep(time.Millisecond) // the next two changes then fall between two polls
		f.saveFile("/run/removed", []byte("removed"), 64)
		f.removeFile("/run/removed")
		f.setUploadState(nil)
		err := wait()
		require.Equal(t, connect.CodeAborted, connect.CodeOf(err))
		require.ErrorContains(t, err, "/run/removed")
		f.requireLocalFiles(map[string][]byte{"kept": []byte("kept")})
	})
}

func TestFollowFetchesTheRestOfASavedFileBesideItsPrefetches(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		wait, data := f.startFollow(0), fetchtest.GenerateData(1, 1000)
		f.setUploadState(&pb.PollChangesResponse{ActiveUploads: 1})
		file := f.storeContent("/run/a", data, 100)
		f.SetBehavior(fetchtest.Behavior{Latency: testTimeout / 2}, f.Depots...)
		file.extents[0].Replicas = file.extents[0].Replicas[:1]
		f.registerExtents(file, file.extents[0])
		time.Sleep(time.Second)
		f.SetBehavior(fetchtest.Behavior{}, f.Depots[1:]...)
		f.commitFile(file)
		f.setUploadState(nil)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 900, f.GetTraffic(f.Depots...).ByteCount)
		require.NoFileExists(t, f.localRoot+"/a")
		require.NoError(t, wait())
		f.requireLocalFiles(map[string][]byte{"a": data})
	})
}

func TestFollowOfAFinishedTreeEndsAtOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.saveFile("/run/a", []byte("a"), 64)
		startedAt := time.Now()
		_, err := f.getRun(Options{Follow: true})
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), 100*time.Millisecond, "a poll has waited, on the fake clock")
	})
}
