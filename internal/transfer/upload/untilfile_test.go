package upload

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUntilFileReportsAFailureInWords(t *testing.T) {
	for content, isFailure := range map[string]bool{
		"FAILED\n": true, "failed": true, "Error\r\n": true, "  TIMEOUT \n  CANCELLED \n": true, "CANCELLED+": true, "CANCELLED by 1001": true,
		"COMPLETED\nOUT_OF_ME+\n": true, "NODE_FAIL": true, "FAILED 1:0": true, "FAILED|1:0": true,
		"PREEMPTED": true, "JobID State\n----- -----\n42 COMPLETED\n42.batch FAILED\n": true, "PASSED 12 FAILED 0": false, "PREEMPTED\nCOMPLETED": false,
		"JobID JobName State ExitCode\n42 sim FAILED 1:0\n": true, "42|sim|CANCELLED+|0:0|": true, "42 sim COMPLETED 0:0": false,
		"exit 1": true, "rc=137": true, "Exit code: 2": true, "exit_status = -9": true, "ExitCode=1:0": true,
		"done": false, "COMPLETED 0:0": false, "exit 0": false, "rc=00": false, "ExitCode=0:0": false, "step 3": false,
		"0 failed": false, "error 0": false, "failed: 0": false, "no error": false, "Sat Jan  9 20:53:34 UTC 2027": false,
	} {
		path := t.TempDir() + "/done"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		hasEnded, err := untilFile(path).readStatus()
		assert.True(t, hasEnded, "%q", content)
		assert.Equal(t, isFailure, errors.Is(err, errRunFailed), "%q", content)
	}
}
