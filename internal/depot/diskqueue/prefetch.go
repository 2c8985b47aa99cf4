package diskqueue

import (
	"os"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// Prefetch waits until the page cache has ranges, and takes no turn for those that it has already. It reorders
// ranges, and leaves I/O errors to the caller's reads. It fails only if the requester's context ends.
// A fast disk needs no prefetch, so only sampleRate calls a second have an effect there, which keep measuring it.
func (q *Queue) Prefetch(requester Requester, ranges ...Range) error {
	if !q.IsSlow() && !q.sampleLimit.Allow() {
		return nil
	}
	defer q.reportWait(requester)()
	var missing []Range
	for _, merged := range mergeRanges(ranges) {
		if file := q.openIfUncached(merged); file != nil {
			_ = file.Close()
			missing = append(missing, merged)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return q.runRequest(requester, false, missing, q.startPrefetch)
}

// openIfUncached returns nil if the range is cached, or its file cannot be opened.
func (q *Queue) openIfUncached(checked Range) disk.File {
	file, err := q.fileSystem.OpenFile(checked.Path, os.O_RDONLY)
	if err != nil {
		return nil
	} else if file.IsCached(checked.Offset, checked.Length) {
		_ = file.Close()
		return nil
	}
	return file
}

func (q *Queue) startPrefetch(step Range) (waitForEnd func() error) {
	file := q.openIfUncached(step) // another request may have read it meanwhile
	if file == nil {
		return nil
	}
	waitForPages := file.StartPrefetch(step.Offset, step.Length)
	return func() error {
		waitForPages()
		_ = file.Close()
		return nil
	}
}
