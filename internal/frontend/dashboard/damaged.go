package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"sort"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

const damagedPageSize = 200

type damagedModel struct {
	client.DamagedFilePage
	// Root, if set, limits the files to those at or below it.
	Root      string
	LostCount int64
	// HasPrivateFiles means that the list of Root may omit some.
	HasPrivateFiles bool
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
	root := request.FormValue("path")
	files, lostCount, err := h.listDamagedPage(request.Context(), root, after, rank)
	model := damagedModel{
		DamagedFilePage: files, Root: root, LostCount: lostCount, SkippedCount: files.PrecedingFiles - rank,
		First: files.PrecedingFiles + 1, Last: files.PrecedingFiles + int64(len(files.Files)),
	}
	if root != "" && err == nil {
		entry, _ := h.cluster.Stat(request.Context(), root) // the listing has found it
		model.HasPrivateFiles = entry.Path != "/" && (entry.Unreadable || entry.Tree.HasUncountedEntries)
	}
	if files.HasNext() && !files.IsPartial {
		last := files.Files[len(files.Files)-1]
		model.NextAfter = fmt.Sprintf(cursorFormat, last.LostExtents, last.UnderReplicatedExtents, last.Content, model.Last)
	}
	return page{templateName: "damaged.html", model: model}, err
}

// listDamagedPage returns the page that follows the file after, which has the given rank, and the count of all lost files below root.
func (h *pageHandler) listDamagedPage(ctx context.Context, root string, after client.DamagedFile, rank int64) (client.DamagedFilePage, int64, error) {
	if root == "" {
		atRisk, countErr := h.cluster.ListDamagedFiles(ctx, client.DamagedFile{UnderReplicatedExtents: math.MaxInt64}, 0) // they follow the lost ones
		files, err := h.cluster.ListDamagedFiles(ctx, after, damagedPageSize)
		return files, atRisk.PrecedingFiles, cmp.Or(err, countErr)
	}
	all, isPartial, err := h.cluster.ListDamagedTree(ctx, root)
	start := min(max(rank, 0), int64(len(all)))
	files := client.DamagedFilePage{
		Files: all[start:min(len(all), int(start)+damagedPageSize)], PrecedingFiles: start, TotalFiles: int64(len(all)), IsPartial: isPartial,
	}
	return files, int64(sort.Search(len(all), func(index int) bool { return all[index].LostExtents == 0 })), err
}

// exportDamagedFiles refuses to send a list with gaps, since a file could not show the warning.
func (h *pageHandler) exportDamagedFiles(writer http.ResponseWriter, request *http.Request) {
	files, isPartial, err := h.cluster.ListDamagedTree(request.Context(), cmp.Or(request.FormValue("path"), "/"))
	if err == nil && isPartial {
		err = fmt.Errorf("%w: the damage is still being counted; try again shortly", client.ErrUnavailable)
	}
	if err != nil {
		http.Error(writer, terminal.EscapeText(err.Error()), getStatusCode(err))
		return
	}
	writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
	writer.Header().Set("Content-Disposition", "attachment")
	_ = terminal.WriteDamagedFilesCSV(writer, files) // fails only if the browser has disconnected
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
