package dashboard

import (
	"context"
	"fmt"
	"net/http"

	"github.com/suvela/depotfs/client"
)

const damagedPageSize = 200

type damagedModel struct {
	client.DamagedFilePage
	// First and Last are the ranks of the page's files, from 1.
	First, Last int64
	// NextAfter is empty on the last page, and while the damage is counted: the files that are found later would be skipped.
	NextAfter string
	// SkippedCount, if positive, is how many more files precede this page than did when the previous one was shown.
	SkippedCount int64
}

// cursorFormat is a file's position in the ranking: its lost extents, its extents below k, its content, and its rank.
const cursorFormat = "%d-%d-%d-%d"

func (h *pageHandler) loadDamagedFiles(request *http.Request) (page, error) {
	var after client.DamagedFile
	var rank int64
	_, err := fmt.Sscanf(request.FormValue("after"), cursorFormat, &after.LostExtents, &after.UnderReplicatedExtents, &after.Content, &rank)
	if err != nil {
		after = client.DamagedFile{}
	}
	files, err := h.cluster.ListDamagedFiles(request.Context(), after, damagedPageSize)
	model := damagedModel{
		DamagedFilePage: files, SkippedCount: files.PrecedingFiles - rank,
		First: files.PrecedingFiles + 1, Last: files.PrecedingFiles + int64(len(files.Files)),
	}
	if files.HasNext() && !files.IsPartial {
		last := files.Files[len(files.Files)-1]
		model.NextAfter = fmt.Sprintf(cursorFormat, last.LostExtents, last.UnderReplicatedExtents, last.Content, model.Last)
	}
	return page{templateName: "damaged.html", model: model}, err
}

// markDamagedRows gives each row the damage of the files at or below it.
func (h *pageHandler) markDamagedRows(ctx context.Context, model *directoryModel) error {
	var paths []string
	for _, row := range model.Rows {
		paths = append(paths, row.Path)
	}
	sums, isPartial, err := h.cluster.SumDamage(ctx, paths)
	for index, sum := range sums {
		model.Rows[index].Damage = damageCounts{sum.UnderReplicatedExtents, sum.LostExtents}
	}
	model.IsDamagePartial = isPartial
	return err
}
