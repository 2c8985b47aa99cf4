package upload

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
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
		hasEnded, err := untilFile(path).readStatus(new(string))
		assert.True(t, hasEnded, "%q", content)
		assert.Equal(t, isFailure, errors.Is(err, errRunFailed), "%q", content)
	}
}

func TestUntilFileWithRowsOfSacct(t *testing.T) {
	const header = "JobID JobName Partition Account AllocCPUS State ExitCode\n------ ------\n"
	completedTasks := header + strings.Repeat("42_1 sim normal astro 4 COMPLETED 0:0\n", 200)
	for content, isFailure := range map[string]bool{
		header + "42 sim normal astro 4 PREEMPTED 0:0\n": true, "42 PREEMPTED": true, "State\n-----\n PREEMPTED\n": true,
		"42_1 PREEMPTED 0:0\n42_2 COMPLETED 0:0\n": true, "42 PREEMPTED 0:0\n42.extern COMPLETED 0:0\n": true,
		"42 PREEMPTED 0:0\n42.batch CANCELLED 0:15\n42 COMPLETED 0:0\n": false,
		"42|sim|normal|astro|4|CANCELLED by 1000|0:0\n":                 true, "42|sim|TIMEOUT\n": true, "42+0 FAILED\n": true,
		"JobID JobName State Elapsed\n42 sim FAILED 00:10:00\n": true,
		completedTasks: false, completedTasks + "42_2 sim normal astro 4 FAILED 1:0\n": true,
		"42 sim COMPLETED 0:0\n42.0 monitor CANCELLED 0:15\n": false, "42|sim|COMPLETED|0:0\n42.0|monitor|CANCELLED by 0|0:0\n": false,
		"42 sim COMPLETED 0:0\n42.0 sim CANCELLED 0:11\n": true, "42 sim COMPLETED 0:0\n42.0 sim FAILED 1:0\n": true,
		"42 sim RUNNING 0:0\n42.0 sim CANCELLED 0:15\n": true, "42 sim RUNNING 0:0\n42.0 sim COMPLETED 0:0\n": false,
		"41 sim COMPLETED 0:0\n42.0 sim CANCELLED 0:15\n": true, "42_1+ COMPLETED 0:0\n42_1+ CANCELLED 0:15\n42_1+ COMPLETED 0:0\n": true,
		"ExitCode \n-------- \n 0:0\n 1:0\n": true, "ExitCode \n-------- \n 0:0\n 0:0\n": false,
		"ExitCode|\n0:0|\n1:0|\n": true, "0:9|\n": true, "ExitCode|\n0:0|\n": false, "42|0:0|\n": false,
		"12 PASSED 0 FAILED": false, "12 PASSED\n0 FAILED\n": false, "parameters:\nTIMEOUT = 300\n": false, "| PASSED | 12 | FAILED | 0 |": false,
	} {
		path := t.TempDir() + "/done"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := untilFile(path).readStatus(new(string))
		assert.Equal(t, isFailure, errors.Is(err, errRunFailed), "%q", content[max(0, len(content)-200):])
	}
}

func TestUntilFileWithFreeText(t *testing.T) {
	for content, isFailure := range map[string]bool{"job 123 FAILED": true, "status 200": false} {
		t.Run(content, func(t *testing.T) {
			knownbug.ExpectFailure(t, (findFailure(content) != "") == isFailure, "an until-file with free text is misread")
		})
	}
}

func TestUntilFileWithOtherColumnsOfSacct(t *testing.T) {
	for name, content := range map[string]string{
		"header without a state":  "JobID ExitCode\n----- -----\n123456 1:0\n",
		"tasks without IDs":       " PREEMPTED 0:0\n COMPLETED 0:0\n",
		"long list of exit codes": strings.Repeat("     0:0 \n", 500) + "     1:0 \n",
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir() + "/done"
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			_, err := untilFile(path).readStatus(new(string))
			knownbug.ExpectFailure(t, errors.Is(err, errRunFailed), "some columns of sacct count as a success")
		})
	}
}
