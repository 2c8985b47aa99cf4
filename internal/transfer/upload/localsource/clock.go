package localsource

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// maxClockTick bounds the lag of the coarse clock from which a kernel takes the times of files.
const maxClockTick = 10 * time.Millisecond

// MeasureClockOffset returns by how much the clock of a shared filesystem is ahead of this host's, or zero if that is within
// its resolution or unknown. It sets the access time of the first source, which makes the file server set its ctime.
func (t *Tree) MeasureClockOffset() time.Duration {
	before, err := t.sources[0].statEntry(t.sources[0].name)
	if err != nil || !before.IsOnSharedFilesystem() {
		return 0
	}
	startedAt := time.Now()
	// Only the owner may choose a time, but every writer may set both to the present. After a failure, the ctime is unchanged.
	if os.Chtimes(before.Path, startedAt, time.Time{}) != nil && before.IsDir() {
		_ = unix.Utimes(before.Path, nil)
	}
	after, err := t.sources[0].statEntry(t.sources[0].name)
	if err != nil || after.version.ChangeTime == before.version.ChangeTime {
		return 0
	}
	resolution := computeReadDelay(after.ChangeTime(), after.ChangeTime())
	if offset := after.ChangeTime().Sub(startedAt); offset.Abs() > resolution+time.Since(startedAt) {
		return offset
	}
	return 0
}

// ConvertTime returns the least time that the filesystem of the sources gives to a write at or after moment.
func (t *Tree) ConvertTime(moment time.Time) time.Time {
	if t.hasWholeSeconds {
		return moment.Add(-maxClockTick).Truncate(time.Second)
	}
	return moment.Add(-maxClockTick)
}
