package changefeed

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// saveOutput saves a directory as an upload does: it is private until its mode arrives.
func (f *fixture) saveOutput(directory string, fileCount int, onPrivate func()) {
	attributes := &pb.Attributes{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o700}
	_, err := f.files.MakeDirectory(f.writer, &pb.MakeDirectoryRequest{Path: []byte(directory), Attributes: attributes})
	require.NoError(f.t, err)
	paths := make([]string, fileCount)
	for index := range paths {
		paths[index] = fmt.Sprintf("%s/%04d", directory, index)
	}
	f.saveFiles(paths...)
	onPrivate()
	require.NoError(f.t, f.setMode(directory, 0o755, false))
}

func (f *fixture) saveRun(outputCount, filesPerOutput int) {
	for index := range outputCount {
		f.saveOutput(fmt.Sprintf("/run/old%04d", index), filesPerOutput, func() {})
	}
}

func TestNewOutputCostsTheSameInALargeRun(t *testing.T) {
	measureBytes := func(outputCount int) int {
		f := newFixture(t)
		f.saveRun(outputCount, 20)
		f.pollOnce()
		f.feed.ConfirmStored(f.feed.GetPosition().Records)
		f.messageBytes = 0
		f.saveOutput("/run/new", 20, f.pollOnce)
		f.pollOnce()
		f.pollOnce()
		require.Len(t, f.copies, 20*(outputCount+1))
		position, revision := f.feed.GetPosition(), f.GetView().Revision()
		require.Less(t, len(position.Records.Tail), 21*64, "only the new output's records are left to store")
		expected := Position{ResolvedRoot: "/run", Revision: revision, Records: position.Records, History: History{LastChange: revision}}
		require.Equal(t, expected, position)
		return f.messageBytes
	}
	require.InEpsilon(t, measureBytes(0), measureBytes(100), 0.1)
}

func TestRemovalDuringAListingIsALossOnlyAheadOfItsCursor(t *testing.T) {
	f := newFixture(t)
	f.saveRun(4, 511) // the first page ends exactly with the second output
	f.beforeDelivery = func(delivery Delivery) error {
		if delivery.Path == "/run/old0001/0510" {
			for _, output := range []string{"/run/old0000", "/run/old0001", "/run/old0002"} {
				require.NoError(t, f.removeTree(output))
			}
		}
		return nil
	}
	f.pollOnce()
	f.pollOnce()
	require.Len(t, f.copies, 3*511)
	require.Equal(t, []string{"/run/old0002"}, f.losses)
}

func TestUnreadableRunIsReportedOnceAndDeliveredWhenItOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveOutput("/run/briefly-private", 1, f.pollOnce)
		f.saveOutput("/run/private", 1, func() { f.pollFor(time.Hour) })
		require.Len(t, f.unreadable, 1)
		require.ErrorContains(t, f.unreadable[0], `"/run/private": permission denied`)
		require.Len(t, f.copies, 1)
		f.pollOnce()
		require.Len(t, f.copies, 2)
	})
}

func TestMovesModesAndNewReplicasRepeatNoDelivery(t *testing.T) {
	f := newFixture(t)
	f.saveOutput("/run/plt10.temp", 2, func() {})
	f.pollOnce()
	require.NoError(t, f.moveTree("/run/plt10.temp", "/run/plt10"))
	f.pollOnce()
	require.NoError(t, f.setMode("/run", 0o775, true))
	repeated := catalogtest.NewFile("/run/plt10/0000", 1)
	compared, err := f.GetView().RequireEntry("/run/plt10/0000")
	require.NoError(t, err)
	repeated.Commit.IsSameContent, repeated.Commit.SameContentId = true, uint64(compared.Content)
	require.NotZero(t, f.SaveFiles(f.writer, f.token, repeated)[0].GetVersion())
	f.pollOnce()
	require.Len(t, f.copies, 2)
	require.Len(t, f.delivered, 2)
	require.Equal(t, 1, f.delivered[f.copies["/run/plt10/0001"]])
	require.Empty(t, f.losses)
}

func TestNamesThatWereRemovedWhilePrivateStayPrivate(t *testing.T) {
	f := newFixture(t)
	f.saveFiles("/run/log")
	f.pollOnce()
	f.saveOutput("/run/output", 2, func() { require.NoError(t, f.removeTree("/run/output/0000")) })
	f.pollOnce()
	require.Equal(t, []string{"/run/output"}, f.losses)
}

func FuzzStoredPath(f *testing.F) {
	f.Add("/a b/%41/\xff?#")
	f.Fuzz(func(t *testing.T, text string) {
		var decoded Path
		encoded, err := json.Marshal(Path(text))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, Path(text), decoded)
	})
}

// BenchmarkNewOutput measures what an output of 20 files costs a follower and its manager together.
func BenchmarkNewOutput(b *testing.B) {
	for _, outputCount := range []int{0, 1000} {
		b.Run(fmt.Sprint(outputCount*1000, " files"), func(b *testing.B) {
			f := newFixture(b)
			f.saveRun(outputCount, 1000)
			_, err := f.feed.SkipExisting(b.Context(), time.Now())
			require.NoError(b, err)
			var pollTime time.Duration
			timePoll := func() {
				startedAt := time.Now()
				f.pollOnce()
				pollTime += time.Since(startedAt)
			}
			for index := 0; b.Loop(); index++ {
				f.saveOutput(fmt.Sprint("/run/new", index), 20, timePoll)
				timePoll()
			}
			require.Len(b, f.copies, 20*b.N)
			b.ReportMetric(float64(pollTime)/float64(b.N), "ns/op")
			b.ReportMetric(float64(f.messageBytes)/float64(b.N), "message-B/op")
		})
	}
}
