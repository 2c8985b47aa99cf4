package fileservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/activity"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

func TestDownloadReportsTheDirectoryOfEachFileAlthoughItIsEmpty(t *testing.T) {
	f := newFixture(t)
	for path, extentCount := range map[string]int{"/run/data/file": 1, "/run/markers/done": 0} {
		f.saveFile(catalogtest.NewFile(path, extentCount))
		entry, err := f.GetView().RequireEntry(path)
		require.NoError(t, err)
		for includeExtents, expected := range map[bool][]catalog.DirectoryID{true: {entry.GetParentID()}, false: nil} {
			var actual []catalog.DirectoryID
			page := f.service.newPage(f.ctx, f.GetView())
			page.onReads = func(reads []activity.Read) {
				for _, read := range reads {
					actual = append(actual, read.Directory)
				}
			}
			_, err := page.addEntry(entry, includeExtents)
			require.NoError(t, err)
			page.encodeExtents()
			require.Equal(t, expected, actual, path)
		}
	}
}
