package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	damagedPageSize = 200
	// maxMarkedFiles is how many of the worst files a directory page looks for among its entries.
	maxMarkedFiles = 2000
)

type damagedModel struct {
	client.DamagedFilePage
	// First and Last are the ranks of the page's files, from 1.
	First, Last int64
	NextAfter   string
}

// rankFormat is a file's position in the ranking: its lost extents, its extents below k, and its content.
const rankFormat = "%d-%d-%d"

func (h *pageHandler) loadDamagedFiles(request *http.Request) (page, error) {
	var after client.DamagedFile
	if _, err := fmt.Sscanf(request.FormValue("after"), rankFormat, &after.LostExtents, &after.UnderReplicatedExtents, &after.Content); err != nil {
		after = client.DamagedFile{}
	}
	files, err := h.cluster.ListDamagedFiles(request.Context(), after, damagedPageSize)
	model := damagedModel{DamagedFilePage: files, First: files.PrecedingFiles + 1, Last: files.PrecedingFiles + int64(len(files.Files))}
	if files.HasNext() {
		last := files.Files[len(files.Files)-1]
		model.NextAfter = fmt.Sprintf(rankFormat, last.LostExtents, last.UnderReplicatedExtents, last.Content)
	}
	return page{templateName: "damaged.html", model: model}, err
}

// markDamagedRows gives each row the damage of the files at or below it.
func (h *pageHandler) markDamagedRows(ctx context.Context, model *directoryModel) error {
	worst, err := h.cluster.ListDamagedFiles(ctx, client.DamagedFile{}, maxMarkedFiles)
	damageByName := map[string]damageCounts{}
	for _, file := range worst.Files {
		if rest, isBelow := strings.CutPrefix(file.Path, exnode.DirectoryPrefix(model.Path)); isBelow {
			name := strings.SplitAfterN(rest, "/", 2)[0]
			damage := damageByName[name]
			damageByName[name] = damageCounts{damage.UnderReplicatedCount + file.UnderReplicatedExtents, damage.LostCount + file.LostExtents}
		}
	}
	for index := range model.Rows {
		model.Rows[index].Damage = damageByName[model.Rows[index].Name]
	}
	model.HasUnmarkedDamage = worst.IsPartial || int64(len(worst.Files)) < worst.TotalFiles
	return err
}
