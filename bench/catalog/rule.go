package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/client"
)

// runRule adds a rule for all files of a large tree, kills the leader once half of them are pinned, and removes the rule.
func (b *benchmark) runRule(ctx context.Context) error {
	owner, err := b.addUser(ctx, fmt.Sprint("rule-owner-", time.Now().UnixNano()), 0)
	if err != nil {
		return err
	}
	defer owner.Close()
	root, err := b.selectTree(ctx)
	if err != nil {
		return err
	}
	var rule client.Rule
	waitForRules := func(isDone func([]client.Rule) bool) error {
		return waitUntil(ctx, func() (bool, error) {
			rules, err := owner.ListRules(ctx)
			return err == nil && isDone(rules), err
		})
	}
	return b.timeSteps(ctx,
		newIdleStep(ctx),
		step{"rule, first half", func() (err error) {
			options := client.RuleOptions{Site: b.cluster.Sites()[0], Include: []string{"output-*"}, NoWait: true}
			if rule, err = owner.AddRule(ctx, root, options); err != nil {
				return err
			}
			return waitForRules(func(rules []client.Rule) bool {
				return rules[0].Files >= int64(b.count/2) || rules[0].State == "active"
			})
		}},
		b.newElectionStep(ctx),
		step{"rule, second half", func() error {
			err := waitForRules(func(rules []client.Rule) bool { rule = rules[0]; return rule.State == "active" })
			if err == nil && rule.Files != int64(b.count) {
				err = fmt.Errorf("the rule has pinned %d of %d files: %+v", rule.Files, b.count, rule.Gaps)
			}
			return cmp.Or(err, b.waitForReplicas(ctx, owner, rule.TaskID))
		}},
		step{"withdrawal", func() error {
			taskID, err := owner.RemoveRule(ctx, rule.ID)
			return cmp.Or(err, waitForRules(func(rules []client.Rule) bool { return len(rules) == 0 }), b.waitForReplicas(ctx, owner, taskID))
		}},
	)
}
