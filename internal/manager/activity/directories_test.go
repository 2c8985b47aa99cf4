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
			reads = append(reads, activity.Read{Content: exnode.ContentID(result.GetContentId()), Path: string(files[index].GetPath())})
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
