package cli

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

//go:generate go test -run TestCommandReferenceIsCurrent . -update-reference

var updatesReference = flag.Bool("update-reference", false, "rewrite docs/commands.md")

const referencePath, referenceHeader = "../../docs/commands.md", `# Commands

<!-- Generated from the program's help by "go generate ./internal/cli". Do not edit. -->

[The command line](command-line.md) has the configuration, the JSON fields, the exit codes and the limits. Every command takes these flags:

`

func formatCodeBlock(text string) string {
	return "```text\n" + strings.TrimRight(text, "\n") + "\n```\n"
}

// formatCommand returns a section for command, or for each of its subcommands.
func formatCommand(command *cobra.Command) (text string) {
	for _, child := range command.Commands() {
		if child.IsAvailableCommand() {
			text += formatCommand(child)
		}
	}
	if command.HasSubCommands() {
		return text
	}
	parts := []string{command.UseLine(), cmp.Or(command.Long, command.Short+".")}
	for _, part := range []string{command.Example, command.LocalFlags().FlagUsages()} {
		if part != "" {
			parts = append(parts, strings.TrimRight(part, "\n"))
		}
	}
	return fmt.Sprintf("\n### %s\n\n%s", strings.TrimPrefix(command.CommandPath(), "depotfs "), formatCodeBlock(strings.Join(parts, "\n\n")))
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	t.Setenv("HOME", "~") // for the default directories
	t.Setenv("XDG_DATA_HOME", "")
	root := newApp(nil, nil, nil).newRootCommand()
	expected := referenceHeader + formatCodeBlock(root.PersistentFlags().FlagUsages())
	for _, group := range root.Groups() {
		expected += "\n## " + group.ID + "\n"
		for _, command := range root.Commands() {
			if command.GroupID == group.ID && command.IsAvailableCommand() {
				expected += formatCommand(command)
			}
		}
	}
	if *updatesReference {
		require.NoError(t, os.WriteFile(referencePath, []byte(expected), 0o644))
	}
	actual, err := os.ReadFile(referencePath)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual), `run "go generate ./internal/cli"`)
}
