package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
)

// runRule adds a rule for all seeded files, kills the leader once half of them are pinned, and removes the rule. Another user
// sends requests meanwhile. The stub depots send no bytes, so it measures the catalog's part.
func (b *benchmark) runRule(ctx context.Context) error {
	owner, err := b.addUser(ctx, fmt.Sprint("rule-owner-", time.Now().UnixNano()), 0)
	if err != nil {
		return err
	}
	defer owner.Close()
	fileCount := int64((b.seedFileCount + runFileCount - 1) / runFileCount * runFileCount)
	waitForRules := func(isDone func([]client.Rule) bool) error {
		return waitUntil(ctx, func() (bool, error) {
			rules, err := owner.ListRules(ctx)
			return err == nil && isDone(rules), err
		})
	}
	var rule client.Rule
	b.count = int(fileCount)
	fmt.Println(stepHeader)
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"no rule", func() error { return wait.Sleep(ctx, 10*time.Second) }},
		{"first half", func() (err error) {
			options := client.RuleOptions{Site: b.cluster.Sites()[0], Include: []string{"output-*"}, NoWait: true}
			rule, err = owner.AddRule(ctx, seedRoot, options)
			if err != nil {
				return err
			}
			return waitForRules(func(rules []client.Rule) bool { return rules[0].Files >= fileCount/2 || rules[0].State == "active" })
		}},
		{"second half, after a kill of the leader", func() error {
			leader, err := b.findManager(ctx, client.RoleLeader)
			if err := cmp.Or(err, b.cluster.Kill(leader), b.cluster.Start(ctx, leader)); err != nil {
				return err
			}
			err = waitForRules(func(rules []client.Rule) bool { rule = rules[0]; return rule.State == "active" })
			if err == nil && rule.Files != fileCount {
				err = fmt.Errorf("the rule has pinned %d of %d files: %+v", rule.Files, fileCount, rule.Gaps)
			}
			return err
		}},
		{"withdrawal", func() error {
			_, err := owner.RemoveRule(ctx, rule.ID)
			return cmp.Or(err, waitForRules(func(rules []client.Rule) bool { return len(rules) == 0 }))
		}},
	} {
		if err := b.timeStep(ctx, phase.name, phase.run); err != nil {
			return err
		}
	}
	return nil
}
