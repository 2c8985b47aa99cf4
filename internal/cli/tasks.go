package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/cli/terminal"
)

func (a *app) newTasksCommand() *cobra.Command {
	var options client.ListTasksOptions
	list := &cobra.Command{
		Use:     "ls",
		Aliases: []string{"list"},
		Short:   "List the open tasks of all users, with their progress and the reason for any wait",
		Example: "  depotfs tasks ls\n  depotfs tasks ls --all --user mira",
		Args:    cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
			tasks, err := c.ListTasks(ctx, options)
			if err != nil {
				return err
			}
			header := []any{"ID", "OWNER", "STARTED", "STATE", "DONE", "LEFT", "RATE", "TASK", "NOTE"}
			return printItems(a, tasks, header, func(task client.Task) (any, []any) {
				return task, []any{
					task.ID, task.Owner, task.StartedAt.Format(time.DateTime), task.State, terminal.FormatSize(task.DoneBytes),
					terminal.FormatSize(task.RemainingBytes), terminal.FormatSize(task.BytesPerSecond) + "/s", describeTask(task), describeTaskNote(task),
				}
			})
		}),
	}
	list.Flags().BoolVarP(&options.IncludeEnded, "all", "a", false, "include the tasks that have ended in the last 30 days")
	list.Flags().StringVar(&options.Owner, "user", "", "list only the tasks of this `user`")
	return newParentCommand("tasks", "List, wait for or cancel the augments, trims, rules and drains that the managers run", list,
		a.newTaskCommand(a.waitForTask, &cobra.Command{
			Use:     "wait ID",
			Short:   "Wait until a task has ended, and exit 0 if it is done",
			Example: "  depotfs tasks wait 1234 && sbatch analysis.sh",
		}),
		a.newTaskCommand((*client.Client).CancelTask, &cobra.Command{
			Use:   "cancel ID",
			Short: "Cancel a task",
			Long: `Cancel one of your tasks, or as an admin any task.

An augment withdraws the replicas and pins that it has added, also those that are complete.
A drain lets its depots take replicas again. A trim or a change of policy stops, and what it has changed stays.`,
			Example: "  depotfs tasks cancel 1234",
		}))
}

type taskFunc func(*client.Client, context.Context, uint64) (client.Task, error)

func (a *app) newTaskCommand(run taskFunc, command *cobra.Command) *cobra.Command {
	var id uint64
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
		if id, err = strconv.ParseUint(arguments[0], 10, 64); err != nil {
			return newUsageError(`%q is not the ID of a task; "depotfs tasks ls" lists them`, arguments[0])
		}
		return nil
	})
	command.RunE = a.withClient(func(ctx context.Context, c *client.Client, _ []string) error {
		task, err := run(c, ctx, id)
		if err != nil {
			return err
		}
		return a.printResult(task, "Task %d is %s: %s", task.ID, task.State, describeTask(task))
	})
	return command
}

func (a *app) waitForTask(c *client.Client, ctx context.Context, id uint64) (client.Task, error) { //nolint:revive // a taskFunc
	bar := a.startProgressBar(fmt.Sprint("task ", id))
	defer bar.Stop()
	var waitReason string
	return c.WaitForTask(ctx, id, func(task client.Task) {
		bar.Update(task.GetProgress())
		if task.WaitReason != waitReason && task.WaitReason != "" {
			a.printProgress("Waiting: %s", task.WaitReason)
		}
		waitReason = task.WaitReason
	})
}

const noWaitUsage = `exit once the task is accepted, and print its ID for "depotfs tasks"`

// printStartedTask prints the result of a command with --no-wait.
func (a *app) printStartedTask(id uint64, err error) error {
	if err != nil {
		return err
	}
	return a.printResult(jsonObject{"task": id}, `Started task %d; "depotfs tasks wait %[1]d" waits for it`, id)
}

func describeTask(task client.Task) string {
	words := []string{strings.ReplaceAll(task.Kind, "_", " "), cmp.Or(task.Path, task.Depots, "(a private or removed path)")}
	if task.Replicas > 0 {
		words = append(words, fmt.Sprint("--replicas ", task.Replicas))
	}
	for _, site := range task.Sites {
		words = append(words, "--site "+string(site))
	}
	return strings.Join(words, " ")
}

func describeTaskNote(task client.Task) string {
	note := cmp.Or(task.Error, task.WaitReason)
	if task.State == "applying" && task.Files < task.TotalFiles {
		note = cmp.Or(note, fmt.Sprintf("%d of %d files", task.Files, task.TotalFiles))
	}
	return cmp.Or(note, "-")
}
