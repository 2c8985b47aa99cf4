package upload

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAZeroOrADirectoryIsASuccess(t *testing.T) {
	path := t.TempDir() + "/done"
	for expected, contents := range map[runEnd][]string{
		runSucceeded: {"0", "0\n", " \t0\r\n\n"},
		runGoesOn:    {"", "\n"},
		runFailed: {"1", "00", "-0", "0 0", "0:0", "done", "COMPLETED", "REQUEUED", "job 123 FAILED",
			"0" + strings.Repeat(" ", maxStatusLength) + "1"},
	} {
		for _, content := range contents {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
			end, err := (&untilFile{path: path}).readEnd()
			require.Equal(t, expected, end, "%q", content)
			require.Equal(t, expected == runFailed, errors.Is(err, errRunFailed), "%q", content)
		}
	}
	require.NoError(t, errors.Join(os.Symlink("absent", path+"-link"), syscall.Mkfifo(path+"-fifo", 0o644)))
	for path, expected := range map[string]runEnd{".": runIsComplete, "": runGoesOn, path + "-absent": runGoesOn,
		path + "-link": runFailed, path + "-fifo": runFailed} {
		end, _ := (&untilFile{path: path}).readEnd()
		require.Equal(t, expected, end, path)
	}
}

func TestEmptyUntilFileIsAwaitedForAMinute(t *testing.T) {
	for delay, expected := range map[time.Duration]runEnd{emptyStatusTimeout - time.Second: runSucceeded, emptyStatusTimeout: runFailed} {
		synctest.Test(t, func(t *testing.T) {
			file := untilFile{path: t.TempDir() + "/done"}
			require.NoError(t, os.WriteFile(file.path, nil, 0o644))
			_, _ = file.readEnd()
			time.Sleep(delay)
			_, _ = file.readEnd()
			require.NoError(t, os.WriteFile(file.path, []byte("0"), 0o644))
			end, _ := file.readEnd()
			require.Equal(t, expected, end)
		})
	}
}

func TestChangeOfTheUntilFileNeverYieldsASuccess(t *testing.T) {
	for _, status := range []string{"1", "0", ""} {
		file := untilFile{path: t.TempDir() + "/done"}
		require.NoError(t, os.WriteFile(file.path, []byte(status), 0o644))
		_, _ = file.readEnd()
		require.NoError(t, os.Remove(file.path))
		_, _ = file.readEnd()
		require.NoError(t, os.WriteFile(file.path, []byte("0"), 0o644))
		_, err := file.readEnd()
		require.ErrorIs(t, err, errRunFailed)
	}
}
