package depot_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
)

// The commands in the manual run as one script, and must print, in order, the text of its "#>" lines.
func TestDocumentedCurlCommands(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"bash", "curl", "openssl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	manual, err := os.ReadFile("../../docs/depot-protocol.md")
	require.NoError(t, err)
	var script strings.Builder
	for _, match := range regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllSubmatch(manual, -1) {
		script.Write(match[1])
	}

	f := newFixture(t, 2)
	directory := t.TempDir()
	bundle, err := f.authority.IssueCredentials(identity.Identity{Role: identity.RoleUser, Name: "bob", Site: "site-0"}, nil, time.Hour)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "user.pem"), bundle, 0o600))

	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script.String())
	command.Dir = directory
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "CREDENTIALS=user.pem",
		"DEPOT=" + f.depots[0].Address, "TARGET=" + f.depots[1].Address, "TARGET_ID=" + f.depots[1].ID.String(),
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)

	// protojson varies its spacing on purpose.
	remaining := strings.ReplaceAll(string(output), " ", "")
	expectations := regexp.MustCompile("(?m)^#> (.*)$").FindAllStringSubmatch(script.String(), -1)
	require.NotEmpty(t, expectations)
	for _, match := range expectations {
		for fragment := range strings.SplitSeq(strings.ReplaceAll(match[1], " ", ""), "...") {
			var isFound bool
			_, remaining, isFound = strings.Cut(remaining, fragment)
			require.True(t, isFound, "expected %q in:\n%s", match[1], output)
		}
	}
}
