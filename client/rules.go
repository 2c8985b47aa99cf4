package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// Rule has the managers keep a replica at Site of each file at or below Path that its patterns select and its owner may read.
type Rule struct {
	ID      uint64      `json:"id"`
	Owner   string      `json:"owner"`
	Path    string      `json:"path"`
	Include []string    `json:"include,omitempty"`
	Exclude []string    `json:"exclude,omitempty"`
	Site    exnode.Site `json:"site"`
	// OmitsFutureFiles marks the rule of an augment with a lifetime, which stays with its files wherever they are moved.
	OmitsFutureFiles bool `json:"omits_future_files,omitempty"`
	// ExpiresAt is zero for a rule without a lifetime. An outage of the managers postpones it.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// State is "scanning" while Files, Bytes and Gaps may lag behind the tree, and otherwise "active" or "ending".
	State string `json:"state"`
	// Files are pinned to the site, and Bytes is their size. Their replicas may still be on their way.
	Files int64     `json:"files"`
	Bytes int64     `json:"bytes"`
	Gaps  []RuleGap `json:"gaps,omitempty"`
	// TaskID is the [Task] that copies the files that existed when the rule was added.
	TaskID uint64 `json:"task_id"`
}

// RuleGap counts what a rule does not cover for one reason. The managers try again by themselves.
type RuleGap struct {
	// Reason is "permission", "excluded", "quota", "space" or "limit".
	Reason string `json:"reason"`
	// Entries are files, and directories that the rule's owner may not list. Bytes is the size of the files.
	Entries   int64  `json:"entries"`
	Bytes     int64  `json:"bytes"`
	FirstPath string `json:"first_path"`
	Message   string `json:"message"` // about FirstPath
}

// RuleOptions describe a rule. Only Site is required.
type RuleOptions struct {
	Site exnode.Site
	// Include and Exclude are as in [GetOptions].
	Include, Exclude []string
	// Lifetime is the time until the rule ends. Zero means until it is removed.
	Lifetime time.Duration
	// NoWait returns before the rule has been applied to the existing files.
	NoWait bool
}

func decodeRule(info *pb.RuleInfo) Rule {
	scope := info.GetScope()
	rule := Rule{
		ID: info.GetId(), Owner: info.GetOwner(), Path: string(scope.GetPath()), Site: exnode.Site(scope.GetSite()), State: "active",
		Include: pbconv.ConvertStrings[string](scope.GetIncludes()), Exclude: pbconv.ConvertStrings[string](scope.GetExcludes()),
		OmitsFutureFiles: info.GetOmitsFutureFiles(), Files: info.GetPinnedFiles(), Bytes: info.GetPinnedBytes(), TaskID: info.GetTaskId(),
	}
	if info.RemainingNanos != nil {
		rule.ExpiresAt = time.Now().Add(time.Duration(info.GetRemainingNanos())).Round(time.Second)
	}
	if info.GetHasEnded() {
		rule.State = "ending"
	} else if info.GetIsScanning() {
		rule.State = "scanning"
	}
	for _, gap := range info.GetGaps() {
		rule.Gaps = append(rule.Gaps, RuleGap{
			Reason:  strings.ToLower(strings.TrimPrefix(gap.GetReason().String(), "REASON_")),
			Entries: gap.GetEntries(), Bytes: gap.GetBytes(), FirstPath: string(gap.GetFirstPath()), Message: gap.GetMessage(),
		})
	}
	return rule
}

// AddRule adds a standing rule for a path, which need not exist yet, and waits until the existing files are pinned, but not for
// their replicas. If the caller has the same rule already, it sets that one's lifetime. If some files do not fit the caller's
// quota or the depots, it returns the rule, which stays in effect, together with an error.
func (c *Client) AddRule(ctx context.Context, remotePath string, options RuleOptions) (Rule, error) {
	rule, err := c.addRule(ctx, remotePath, options, false)
	if index := slices.IndexFunc(rule.Gaps, RuleGap.isShortage); index >= 0 && !options.NoWait {
		err = fmt.Errorf("rule %d is in effect, but covers only %d files: %s", rule.ID, rule.Files, rule.Gaps[index].Message)
	}
	return rule, err
}

func (g RuleGap) isShortage() bool { return g.Reason == "quota" || g.Reason == "space" }

func (c *Client) addRule(ctx context.Context, remotePath string, options RuleOptions, omitsFutureFiles bool) (Rule, error) {
	root, err := c.ResolvePath(ctx, remotePath)
	if err != nil {
		return Rule{}, err
	}
	response, err := c.rules.AddRule(ctx, &pb.AddRuleRequest{
		RequestId: managerclient.NewRequestID(), LifetimeNanos: int64(options.Lifetime), OmitsFutureFiles: omitsFutureFiles,
		Scope: &pb.RuleScope{
			Path: []byte(root), Site: string(options.Site),
			Includes: pbconv.ConvertStrings[[]byte](options.Include), Excludes: pbconv.ConvertStrings[[]byte](options.Exclude),
		},
	})
	if err != nil {
		return Rule{}, classifyError(err)
	}
	rule := decodeRule(response.GetRule())
	if options.NoWait {
		return rule, nil
	}
	_, taskErr := c.waitForTaskState(ctx, rule.TaskID, pb.TaskState_TASK_STATE_RUNNING, func(Task) error { return nil })
	rules, err := c.ListRules(ctx)
	if index := slices.IndexFunc(rules, func(listed Rule) bool { return listed.ID == rule.ID }); index >= 0 {
		rule = rules[index]
	}
	if err = cmp.Or(taskErr, err); err != nil {
		err = fmt.Errorf("rule %d was added: %w", rule.ID, err)
	}
	return rule, err
}

// ListRules returns the caller's rules, or all of them for an admin, oldest first.
func (c *Client) ListRules(ctx context.Context) (rules []Rule, _ error) {
	response, err := c.rules.ListRules(ctx, &pb.ListRulesRequest{})
	for _, info := range response.GetRules() {
		rules = append(rules, decodeRule(info))
	}
	return rules, classifyError(err)
}

// RemoveRule ends a rule of the caller, or any for an admin. It returns the [Task] that removes the replicas that nothing else needs.
func (c *Client) RemoveRule(ctx context.Context, id uint64) (taskID uint64, _ error) {
	response, err := c.rules.RemoveRule(ctx, &pb.RemoveRuleRequest{RequestId: managerclient.NewRequestID(), Id: id})
	return response.GetTaskId(), classifyError(err)
}

// augmentForLifetime adds a rule for each site. Like any augment, it keeps none of them unless they cover every file.
func (c *Client) augmentForLifetime(ctx context.Context, remotePath string, options PolicyOptions) (result PolicyResult, err error) {
	if len(options.Sites) == 0 || options.Replicas != 0 || options.IfVersion != nil {
		return result, fmt.Errorf("%w: an augment with a lifetime needs a site, and takes no replica count or version", ErrInvalid)
	} else if options.NoWait && len(options.Sites) > 1 {
		return result, fmt.Errorf("%w: each site of an augment with a lifetime has its own task, so give one site or wait", ErrInvalid)
	}
	var rules []Rule
	for _, site := range options.Sites {
		rule, err := c.addRule(ctx, remotePath, RuleOptions{Site: site, Lifetime: options.Lifetime}, true)
		if rule.ID != 0 {
			rules = append(rules, rule)
		}
		if len(rule.Gaps) > 0 {
			kind := cmp.Or(map[string]error{"permission": ErrPermission, "excluded": ErrConflict}[rule.Gaps[0].Reason], ErrRefused)
			err = fmt.Errorf("%w: %q: %s", kind, rule.Gaps[0].FirstPath, rule.Gaps[0].Message)
		}
		if err != nil && ctx.Err() == nil {
			for _, rule := range rules {
				_, removeErr := c.RemoveRule(ctx, rule.ID)
				err = errors.Join(err, removeErr)
			}
		}
		if err != nil {
			return result, err
		}
	}
	for _, rule := range rules {
		if result = (PolicyResult{TaskID: rule.TaskID, Files: rule.Files, Bytes: rule.Bytes}); options.NoWait {
			continue
		}
		task, err := c.waitWhileAdvancing(ctx, rule.TaskID, options.reportTask)
		if result.Version = task.Version; err != nil {
			return result, err
		}
	}
	return result, nil
}
