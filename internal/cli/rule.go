package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newRuleCommand() *cobra.Command {
	return newParentCommand("rule", "Keep a replica of present and future files at a site",
		a.newRuleAddCommand(),
		&cobra.Command{
			Use:     "ls",
			Aliases: []string{"list"},
			Short:   "List your rules, or all for an admin, and what they do not cover",
			Args:    cobra.NoArgs,
			RunE:    a.withClient(a.listRules),
		},
		&cobra.Command{
			Use:     "rm ID",
			Aliases: []string{"remove"},
			Short:   "End a rule, and have the replicas removed that nothing else needs",
			Args:    cobra.ExactArgs(1),
			RunE:    a.withClient(a.removeRule),
		})
}

func (a *app) newRuleAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add REMOTE --site SITE",
		Short: "Add a rule for a path, which need not exist yet",
		Long: `Have the managers keep a replica at SITE of each file at or below REMOTE that the
patterns select and that you may read, now and in future, until the rule ends.

Each such file counts against your quota. The command returns once the existing
files are pinned, and the managers then copy them. Adding a rule again sets its lifetime.`,
		Example: "  depotfs rule add /runs --include 'plt*' --site site-04 --for 14d",
		Args:    cobra.ExactArgs(1),
	}
	var options client.RuleOptions
	flags := command.Flags()
	sites := flags.StringArray("site", nil, "keep the replicas at this `site`")
	flags.StringArrayVar(&options.Include, "include", nil, "cover only what matches this `pattern` (repeatable)")
	flags.StringArrayVar(&options.Exclude, "exclude", nil, "do not cover what matches this `pattern` (repeatable)")
	flags.Var((*units.Duration)(&options.Lifetime), "for", "end the rule after this `duration`, such as 14d")
	flags.BoolVar(&options.NoWait, "no-wait", false, "do not wait until the existing files are pinned")
	requireFlags(command, "site")
	command.RunE = a.withClient(func(ctx context.Context, c *client.Client, arguments []string) error {
		if err := rejectZeroFlags(flags, "for"); err != nil {
			return err
		} else if len(*sites) > 1 {
			return newUsageError("a rule has one --site; add a rule for each")
		}
		options.Site = exnode.Site((*sites)[0])
		rule, err := c.AddRule(ctx, arguments[0], options)
		if rule.ID == 0 {
			return err
		}
		printRuleGaps(a.stderr, "depotfs: ", rule)
		return cmp.Or(err, a.printResult(rule, `Rule %d keeps %s at %s, and has pinned %s, %s, so far; "depotfs tasks wait %d" waits for those`,
			rule.ID, describeRuleScope(rule), rule.Site,
			terminal.FormatCount(rule.Files, "file"), terminal.FormatSize(rule.Bytes), rule.TaskID))
	})
	return command
}

func describeRuleScope(rule client.Rule) string {
	words := []string{rule.Path}
	for _, include := range rule.Include {
		words = append(words, "--include", strconv.Quote(include))
	}
	for _, exclude := range rule.Exclude {
		words = append(words, "--exclude", strconv.Quote(exclude))
	}
	if rule.OmitsFutureFiles {
		words = append(words, "(augment, without later files)")
	}
	return strings.Join(words, " ")
}

func printRuleGaps(writer io.Writer, prefix string, rule client.Rule) {
	for _, gap := range rule.Gaps {
		fmt.Fprintln(writer, terminal.EscapeText(fmt.Sprintf("%srule %d does not cover %s (%s), such as %s: %s",
			prefix, rule.ID, terminal.FormatCount(gap.Entries, "path"), terminal.FormatSize(gap.Bytes), gap.FirstPath, gap.Message)))
	}
}

func (a *app) listRules(ctx context.Context, c *client.Client, _ []string) error {
	rules, err := c.ListRules(ctx)
	if err != nil {
		return err
	}
	err = printItems(a, rules, []any{"ID", "OWNER", "SITE", "STATE", "ENDS IN", "FILES", "SIZE", "PATH"}, func(rule client.Rule) (any, []any) {
		remaining := "-"
		if !rule.ExpiresAt.IsZero() {
			remaining = terminal.FormatDuration(max(0, time.Until(rule.ExpiresAt)))
		}
		size := terminal.FormatSize(rule.Bytes)
		return rule, []any{rule.ID, rule.Owner, rule.Site, rule.State, remaining, rule.Files, size, describeRuleScope(rule)}
	})
	for _, rule := range rules {
		if !a.json {
			printRuleGaps(a.stdout, "", rule)
		}
	}
	return err
}

func (a *app) removeRule(ctx context.Context, c *client.Client, arguments []string) error {
	id, err := strconv.ParseUint(arguments[0], 10, 64)
	if err != nil {
		return newUsageError(`%q is not the ID of a rule; "depotfs rule ls" lists them`, arguments[0])
	}
	taskID, err := c.RemoveRule(ctx, id)
	if err != nil {
		return err
	}
	return a.printResult(jsonObject{"id": id, "task_id": taskID},
		`Ended rule %d; "depotfs tasks wait %d" waits until its replicas are gone`, id, taskID)
}
