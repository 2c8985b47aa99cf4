package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

func runCommandLine(t *testing.T, commandLine string) (exitCode int, stdout, stderr string) {
	t.Setenv(configVariable, filepath.Join(t.TempDir(), "absent.json"))
	t.Setenv(tokenVariable, "")
	t.Setenv("XDG_DATA_HOME", t.TempDir())
	var output, errorOutput strings.Builder
	exitCode = Run(strings.Fields(commandLine), strings.NewReader(""), &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

func TestUsageErrors(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"pt":                           `did you mean`,
		"cluster restart":              `unknown command "restart"`,
		"rm":                           "at least 1 arg",
		"get /file -":                  "depotfs cat",
		"catalog backup -":             "standard output",
		"ls --unknown":                 "unknown flag",
		"ls --timeout soon":            "invalid duration",
		"ls --timeout 0s":              "must be positive",
		"cluster up --sites 0":         "--sites must be positive",
		"cluster up --capacity 1,5GB":  "invalid size",
		"cluster up --replicas 99":     "replica count",
		"put a /b --replicas 0":        "expected at least 1",
		"gateway --replicas -1":        "expected at least 1",
		"user add mira":                `"site" not set`,
		"depot run":                    "pass --token",
		"login nonsense":               "malformed token",
		"init --site a --address :700": "invalid address",
	} {
		exitCode, stdout, stderr := runCommandLine(t, commandLine)
		require.Equal(t, exitUsage, exitCode, commandLine)
		require.Contains(t, stderr, expected)
		require.Empty(t, stdout)
	}
}

func TestEveryCommandHasHelp(t *testing.T) {
	for pending := []*cobra.Command{(&app{}).newRootCommand()}; len(pending) > 0; pending = append(pending[1:], pending[0].Commands()...) {
		exitCode, stdout, _ := runCommandLine(t, strings.TrimPrefix(pending[0].CommandPath(), "depotfs")+" --help")
		require.Equal(t, exitSuccess, exitCode)
		require.Contains(t, stdout, pending[0].CommandPath())
		require.NotEmpty(t, pending[0].Short)
		require.NotRegexp(t, `\(default.*\(default|\(default 0`, stdout)
	}
}

func TestExitCodes(t *testing.T) {
	for expected, err := range map[int]error{
		1: client.ErrPermission, 2: client.ErrInvalid, 3: client.ErrNotFound, 4: client.ErrRefused,
		5: &client.MissingExtentsError{}, 6: client.ErrConflict, 7: client.ErrUnavailable,
	} {
		require.Equal(t, expected, getExitCode(fmt.Errorf("wrapped: %w", err)))
	}
}

func TestErrorIsPrintedAsJSON(t *testing.T) {
	exitCode, stdout, _ := runCommandLine(t, "ls --json")
	require.Equal(t, exitFailure, exitCode)
	var report errorReport
	require.NoError(t, json.Unmarshal([]byte(stdout), &report))
	require.Contains(t, report.Error, "absent.json")
}

func TestIncompleteExNodeIsInvalidJSON(t *testing.T) {
	for _, scanErr := range []error{nil, errors.New("replaced")} {
		var text strings.Builder
		output := bufio.NewWriter(&text)
		err := writeExNodeJSON(output, exnode.File{Path: "/\xff"}, func(yield func(exnode.Extent, error) bool) {
			_ = yield(exnode.Extent{}, nil) && yield(exnode.Extent{}, scanErr)
		})
		require.Equal(t, scanErr, err)
		require.NoError(t, output.Flush())
		require.Equal(t, scanErr == nil, json.Valid([]byte(text.String())))
		require.Contains(t, text.String(), `"path_base64":"L/8="`)
	}
}
