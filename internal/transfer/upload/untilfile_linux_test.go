package upload

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestEmptyUntilFileWithWriterIsAwaited(t *testing.T) {
	for name, testCase := range map[string]struct {
		endWait       func(*os.File) error
		expectedError error
	}{
		"failure is written": {func(file *os.File) error { _, err := file.WriteString("1\n"); return err }, errRunFailed},
		"file is removed":    {func(file *os.File) error { return os.Remove(file.Name()) }, errRunFailed},
		"file is closed":     {(*os.File).Close, nil},
		"file stays open":    {func(*os.File) error { time.Sleep(untilFileWriterTimeout); return nil }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				file, err := os.Create(t.TempDir() + "/done")
				require.NoError(t, err)
				defer file.Close()
				status := runStatus{untilFile: untilFile(file.Name())}
				hasEnded, err := status.readStatus()
				require.NoError(t, err)
				require.False(t, hasEnded)
				require.NoError(t, testCase.endWait(file))
				hasEnded, err = status.readStatus()
				require.ErrorIs(t, err, testCase.expectedError)
				require.True(t, hasEnded)
			})
		})
	}
}

func TestEmptyUntilFileWithWriterIsNoSuccessAfterTheTimeout(t *testing.T) {
	var isSuccess bool
	synctest.Test(t, func(t *testing.T) {
		file, err := os.Create(t.TempDir() + "/done")
		require.NoError(t, err)
		defer file.Close()
		status := runStatus{untilFile: untilFile(file.Name())}
		hasEnded, err := status.readStatus()
		require.NoError(t, err)
		require.False(t, hasEnded)

		time.Sleep(untilFileWriterTimeout + time.Second)
		hasEnded, err = status.readStatus()
		isSuccess = hasEnded && err == nil

		_, err = file.WriteString("1\n")
		require.NoError(t, err)
		_, err = status.readStatus()
		require.Error(t, err)
	})
	knownbug.ExpectFailure(t, !isSuccess, "an empty until-file that still has a writer after untilFileWriterTimeout counts as a success")
}
