package replicate

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// offlineData answers no read before recalledAt.
type offlineData struct {
	io.ReaderAt
	recalledAt time.Time
}

func (d offlineData) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Until(d.recalledAt))
	return d.ReaderAt.ReadAt(buffer, offset)
}

func TestRecallOfASourceIsNoStallOfTheDepots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, job := newFakeDepots(3, 1), newRandomJob(40, 1000)
		job.Extents[20].Data = offlineData{job.Extents[20].Data, time.Now().Add(3 * testTimeout)}
		depots.mustRunJob(t, depots.startScheduler(t), job)
	})
}
