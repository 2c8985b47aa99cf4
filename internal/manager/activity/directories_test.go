package activity_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/activity"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestEachReadDirectoryIsRecordedOnceADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, ctx := activity.NewRecorder(), catalogtest.WithUser(t.Context(), "mira")
		f := openCatalog(t, recorder)
		var files []*pb.FileUpdate
		for index := range 2 * (catalog.BatchLimit + 1) {
			files = append(files, catalogtest.NewFile(fmt.Sprintf("/run/%d/%d", index/2, index), 0))
		}
		var reads []activity.Read
		for index, result := range f.SaveFiles(ctx, f.MustOpenUpload(ctx, nil), files...) {
			content, err := f.GetView().RequireContent(exnode.ContentID(result.GetContentId()))
			require.NoError(t, err)
			reads = append(reads, activity.Read{Content: content.ID, Directory: content.GetDirectoryID(), Path: string(files[index].GetPath())})
		}
		var flusher sync.WaitGroup
		flusher.Go(func() { recorder.RunFlush(t.Context(), f.Catalog) })
		t.Cleanup(flusher.Wait)

		time.Sleep(24 * time.Hour)
		for _, expectedCommandCount := range []int{2, 1} { // the traffic needs one
			before := f.Store.AppliedIndex()
			recorder.RecordReads(ctx, reads)
			time.Sleep(time.Minute)
			require.EqualValues(t, expectedCommandCount, f.Store.AppliedIndex()-before)
		}
		view := f.GetView()
		for _, read := range reads {
			entry, err := view.RequireEntry(read.Path)
			require.NoError(t, err)
			day, err := view.GetLastReadDay(entry)
			require.NoError(t, err)
			require.Equal(t, time.Now().UTC().Format(time.DateOnly), day.String())
		}
	})
}

func TestReadIsRecordedAlthoughItsFileIsRemovedBeforeTheFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, ctx := activity.NewRecorder(), catalogtest.WithUser(t.Context(), "mira")
		f := openCatalog(t, recorder)
		results := f.SaveFiles(ctx, f.MustOpenUpload(ctx, nil), catalogtest.NewFile("/run/removed", 0), catalogtest.NewFile("/run/kept", 0))
		time.Sleep(24 * time.Hour)
		for _, result := range results {
			content, err := f.GetView().RequireContent(exnode.ContentID(result.GetContentId()))
			require.NoError(t, err)
			recorder.RecordReads(ctx, []activity.Read{{Content: content.ID, Directory: content.GetDirectoryID(), Path: "/run/"}})
		}
		f.MustPropose(ctx, &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte("/run/removed")}}})
		var flusher sync.WaitGroup
		flusher.Go(func() { recorder.RunFlush(t.Context(), f.Catalog) })
		t.Cleanup(flusher.Wait)
		time.Sleep(time.Minute)

		entry, err := f.GetView().RequireEntry("/run/kept")
		require.NoError(t, err)
		day, err := f.GetView().GetLastReadDay(entry)
		require.NoError(t, err)
		require.Equal(t, exnode.GetDay(time.Now().UnixNano()), day)
	})
}
