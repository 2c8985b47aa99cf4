package harness

import (
	"os/exec"
	"syscall"

	"github.com/stretchr/testify/require"
)

// WithShellPrelude runs a shell command, such as a ulimit, in the process that then becomes the binary.
func (c *Command) WithShellPrelude(prelude string) *Command {
	shell, err := exec.LookPath("bash")
	require.NoError(c.t, err)
	c.Path, c.Args = shell, append([]string{"bash", "-c", prelude + ` && exec "$@"`, "bash", c.Path}, c.Args[1:]...)
	return c
}

// RequireEndBySignal waits for a started command, and fails the test unless signal has ended it.
func (c *Command) RequireEndBySignal(signal syscall.Signal) Result {
	c.t.Helper()
	result := c.Wait()
	require.Equal(c.t, signal, c.ProcessState.Sys().(syscall.WaitStatus).Signal(), "depotfs %q: %v\n%.2000s", c.Args[1:], c.ProcessState, result.Stderr)
	return result
}
