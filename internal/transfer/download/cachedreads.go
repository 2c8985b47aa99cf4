package download

import (
	"context"
	"path"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// maxReportedDirectories bounds memory. A directory that has been evicted costs one more request.
const maxReportedDirectories = 1 << 14

// readReports keeps last-read days current for a process that outlives the day of its start. Managers record a read when
// they send extents, and such a process can read from its cache, or from the kernel's, what it fetched on an earlier day.
type readReports struct {
	startDay exnode.Day
	days     *lru.Cache[string, exnode.Day] // of the last report, by directory
}

func newReadReports() readReports {
	days, _ := lru.New[string, exnode.Day](maxReportedDirectories) // it fails only for a size below 1
	return readReports{exnode.GetDay(time.Now().UnixNano()), days}
}

// reportRead requests one extent for each directory and day, in the background.
func (e *Engine) reportRead(entry *listing.Entry) {
	today := exnode.GetDay(time.Now().UnixNano())
	if today == e.readReports.startDay || entry.Size == 0 {
		return
	}
	directory, days := path.Dir(entry.Path), e.readReports.days
	if day, _ := days.Get(directory); day == today {
		return
	}
	days.Add(directory, today)
	go func() {
		ctx, cancel := context.WithTimeout(e.reads.ctx, e.timeout)
		defer cancel()
		if _, err := e.catalog.ReadExtentPage(ctx, entry.Content, 0, 1); err != nil {
			<-ctx.Done() // the reads of a removed file must not each send a request
			days.Remove(directory)
		}
	}()
}
