package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func testInterruptedProgramEndsBeforeItsRepetition(t *testing.T, user harness.User) {
	const script = "#!/bin/sh\n(trap 'echo signalled; exit' TERM; echo started; while [ -e \"$0.pause\" ]; do sleep 0.05; done)\necho finished\n"
	program := t.TempDir() + "/program"
	require.NoError(t, os.WriteFile(program, []byte(script), 0o755))
	require.NoError(t, os.WriteFile(program+".pause", nil, 0o644))
	putText(user, "/orphan/output", "text").RequireExitCode(0)
	s := startSubscriber(t, user, "/orphan", "--exec", program)
	s.waitForNotice("started")
	s.stopProcess(syscall.SIGTERM).RequireExitCode(0)
	s.waitForNotice("signalled")

	s.startProcess()
	s.waitForNotice("(?s)started.*started")
	s.stopProcess(syscall.SIGKILL)
	s.startProcess()
	s.waitForNotice("(?s)started.*started.*(Waiting for the processes|started)")
	require.Equal(t, 2, strings.Count(s.readLog("stderr"), "started"))
	require.NoError(t, os.Remove(program+".pause"))
	s.waitForNotice("(?s)finished.*started.*finished")
}
