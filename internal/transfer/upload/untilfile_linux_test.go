package upload

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
