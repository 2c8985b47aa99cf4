// Package harness runs end-to-end tests against the real depotfs binary: a
// cluster of real processes, driven through the command line or package client.
package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	// The import makes the test cache depend on the binary's source.
	_ "github.com/suvela/depotfs/internal/cli"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

const binaryVariable = "DEPOTFS_TEST_BINARY"

var binaryPath string

// Main builds the binary, with the race detector if the tests have it, and runs the tests. Call it from TestMain.
// DEPOTFS_TEST_BINARY names a binary to test instead, such as an earlier release.
func Main(m *testing.M) int {
	if binaryPath = os.Getenv(binaryVariable); binaryPath != "" {
		return m.Run()
	}
	directory, err := os.MkdirTemp("", "depotfs-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	info, _ := debug.ReadBuildInfo()
	hasRaceDetector := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	if binaryPath, err = testbinary.Build(directory, fmt.Sprintf("-race=%t", hasRaceDetector)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return m.Run()
}

// Command is one invocation of the binary. Its exec.Cmd may be adjusted before Start.
type Command struct {
	*exec.Cmd
	t              testing.TB
	stdout, stderr bytes.Buffer
}

// NewCommand prepares an invocation that is isolated from the user's own configuration, and is killed when the test ends.
func NewCommand(t testing.TB, homeDirectory string, arguments ...string) *Command {
	c := &Command{Cmd: exec.CommandContext(t.Context(), binaryPath, arguments...), t: t}
	c.Env = append(os.Environ(), "HOME="+homeDirectory, "XDG_CONFIG_HOME=", "XDG_DATA_HOME=", "XDG_CACHE_HOME=", "DEPOTFS_CONFIG=")
	c.Env = append(c.Env, "GORACE=atexit_sleep_ms=0") // by default, the race detector adds a second to every command
	c.Stdout, c.Stderr = &c.stdout, &c.stderr
	return c
}

// Start starts the command in the background.
func (c *Command) Start() *Command {
	c.t.Helper()
	require.NoError(c.t, c.Cmd.Start())
	return c
}

// Wait returns the result of a started command. The exit code of a killed one is -1.
func (c *Command) Wait() Result {
	c.t.Helper()
	if err := c.Cmd.Wait(); err != nil {
		require.ErrorAs(c.t, err, new(*exec.ExitError))
	}
	return Result{ExitCode: c.ProcessState.ExitCode(), Stdout: c.stdout.String(), Stderr: c.stderr.String(), t: c.t, arguments: c.Args[1:]}
}

// Run starts the command and waits for it.
func (c *Command) Run() Result {
	c.t.Helper()
	return c.Start().Wait()
}

// WithStdin sets the command's standard input.
func (c *Command) WithStdin(stdin io.Reader) *Command {
	c.Stdin = stdin
	return c
}

// Result is the outcome of a Command.
type Result struct {
	ExitCode       int
	Stdout, Stderr string

	t         testing.TB
	arguments []string
}

// RequireExitCode fails the test, showing the command's output, unless it exited with expected.
func (r Result) RequireExitCode(expected int) Result {
	r.t.Helper()
	require.Equal(r.t, expected, r.ExitCode, "depotfs %q\nstdout: %.2000s\nstderr: %s", r.arguments, r.Stdout, r.Stderr)
	return r
}

// DecodeLines decodes each line of a command's --json output.
func DecodeLines[T any](r Result) []T {
	r.t.Helper()
	var values []T
	for line := range strings.Lines(r.Stdout) {
		var value T
		require.NoError(r.t, json.Unmarshal([]byte(line), &value), "depotfs %q printed %q", r.arguments, line)
		values = append(values, value)
	}
	return values
}

// DecodeLastLine decodes the last line of a command's --json output.
func DecodeLastLine[T any](r Result) T {
	r.t.Helper()
	values := DecodeLines[T](r)
	require.NotEmpty(r.t, values, "depotfs %q printed nothing", r.arguments)
	return values[len(values)-1]
}
