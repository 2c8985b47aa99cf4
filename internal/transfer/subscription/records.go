package subscription

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

// The log of records only grows, and the position says how much of it counts. So one rename commits both.

const recordsPrefix = "records-"

func (s *store) getRecordsPath(generation uint64) string {
	return filepath.Join(s.stateDirectory, fmt.Sprint(recordsPrefix, generation))
}

// readRecords sets log.Tail. If the file is missing or short, as after a purge of scratch, the feed rebuilds the records.
func (s *store) readRecords(log *changefeed.RecordLog) error {
	data, err := os.ReadFile(s.getRecordsPath(log.Generation))
	if log.Tail = data[:max(0, min(log.Size, int64(len(data))))]; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *store) writeRecords(log changefeed.RecordLog) error {
	if len(log.Tail) == 0 {
		return nil
	}
	file, err := os.OpenFile(s.getRecordsPath(log.Generation), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(log.Tail, log.Size-int64(len(log.Tail)))
	return cmp.Or(err, atomicfile.Sync(file), file.Close())
}

// removeOtherRecords leaves what it cannot remove to its next call.
func (s *store) removeOtherRecords() {
	children, _ := os.ReadDir(s.stateDirectory)
	for _, child := range children {
		childPath := filepath.Join(s.stateDirectory, child.Name())
		if strings.HasPrefix(child.Name(), recordsPrefix) && childPath != s.getRecordsPath(s.generation) {
			_ = os.Remove(childPath)
		}
	}
}
