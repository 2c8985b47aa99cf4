package dashboard

import (
	"context"
	"net/http"
	"strconv"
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
}

func (h *pageHandler) loadDamagedFiles(request *http.Request) (page, error) {
	offset, _ := strconv.Atoi(request.FormValue("offset")) // anything else selects the first page
	offset = max(offset, 0)
	files, err := h.cluster.ListDamagedFiles(request.Context(), offset, damagedPageSize)
	return page{templateName: "damaged.html", model: damagedModel{files, int64(offset + 1), int64(offset + len(files.Files))}}, err
}

// markDamagedRows gives each row the damage of the files at or below it.
func (h *pageHandler) markDamagedRows(ctx context.Context, model *directoryModel) error {
	worst, err := h.cluster.ListDamagedFiles(ctx, 0, maxMarkedFiles)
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
