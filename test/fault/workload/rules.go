package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/test/fault/history"
)

const (
	ruledDirectoryCount = 4
	maxRuleRequestDelay = 400 * time.Millisecond
	maxRuleLifetime     = 4 * time.Second
	// maxChangingRules bounds the rules that one subscriber adds and removes.
	maxChangingRules = 3
)

// ruledTree is the part of the workload in which one user saves, moves and ages small files, and others add and end rules for them.
// Each directory has a file plt-I for each site index I, which a rule that never ends keeps at that site.
type ruledTree struct {
	*Workload
	root        string
	owner       *client.Client
	subscribers []*subscriber
	// lastSize gives each upload its own size, by which the checks identify a content.
	lastSize atomic.Int64
	// permanentPaths have had a retention, which was taken back.
	permanentPaths []string
	// expiringPaths have an acknowledged retention, and no later request to take it back.
	expiringPaths []string
}

// subscriber is a user with rules.
type subscriber struct {
	*ruledTree
	client *client.Client
	random *rand.Rand
	// keptUntil has the rules that must exist, with the time before which each may not expire. That is zero for one without a lifetime.
	keptUntil  map[uint64]time.Time
	removedIDs []uint64
	addedCount int
}

// saveInitialFiles runs before the pool is filled, so that there are files to check even if every later upload is refused.
func (t *ruledTree) saveInitialFiles(ctx context.Context) error {
	owner, err := t.enrollUser(ctx, "ruled-writer", 0)
	if err == nil {
		t.owner, err = owner.connect(0)
	}
	for index := 0; index < 2 && err == nil; index++ {
		err = t.enrollSubscriber(ctx, index)
	}
	for index, config := range t.options.SiteConfigs {
		if err == nil {
			err = t.saveFile(ctx, fmt.Sprintf("%s/0/plt-%d", t.root, index))
		}
		if err == nil {
			err = t.subscribers[0].addRule(ctx, client.RuleOptions{Site: config.Site, Include: []string{fmt.Sprint("plt-", index)}})
		}
	}
	t.expiringPaths = []string{t.root + "-aged/initial"}
	if err == nil {
		err = t.saveFile(ctx, t.expiringPaths[0])
	}
	if err == nil {
		_, err = t.owner.SetPolicy(ctx, t.expiringPaths[0], client.SetPolicyOptions{Retention: new(maxRuleLifetime)})
	}
	return err
}

func (t *ruledTree) enrollSubscriber(ctx context.Context, index int) error {
	name := fmt.Sprint("subscriber-", index)
	s := &subscriber{ruledTree: t, random: t.newRandom(name), keptUntil: map[uint64]time.Time{}}
	member, err := t.enrollUser(ctx, name, 0)
	if err == nil {
		s.client, err = member.connect(index + 1)
	}
	t.subscribers = append(t.subscribers, s)
	return err
}

// listSenders returns one function per concurrent client, which sends its next request.
func (t *ruledTree) listSenders(context.Context) (senders []func(context.Context) error, _ error) {
	addSender := func(random *rand.Rand, send func(context.Context, *rand.Rand)) {
		senders = append(senders, func(ctx context.Context) error {
			time.Sleep(time.Duration(random.Int64N(int64(maxRuleRequestDelay))))
			send(ctx, random)
			return nil
		})
	}
	addSender(t.newRandom("ruled-files"), t.changeFiles)
	addSender(t.newRandom("ruled-policies"), t.setPolicy)
	addSender(t.newRandom("aged-files"), t.ageFile)
	for _, s := range t.subscribers {
		addSender(s.random, s.changeRules)
	}
	return senders, nil
}

func (t *ruledTree) saveFile(ctx context.Context, remotePath string) error {
	content := generateContent(remotePath, t.lastSize.Add(1))
	_, err := t.owner.PutStream(ctx, bytes.NewReader(content), remotePath, client.PutStreamOptions{})
	return err
}

// changeFiles ignores the result. Only the files outside directory 0 move, and those in a directory named "skipped" match no rule.
func (t *ruledTree) changeFiles(ctx context.Context, random *rand.Rand) {
	chooseDirectory := func(firstIndex int) string {
		index := firstIndex + random.IntN(ruledDirectoryCount-firstIndex)
		return fmt.Sprint(t.root, []string{"/", "/skipped/"}[random.IntN(2)*min(1, index)], index)
	}
	chooseFile := func(firstIndex int) string {
		return fmt.Sprint(chooseDirectory(firstIndex), []string{"/plt-", "/chk-"}[random.IntN(2)], random.IntN(len(t.options.SiteConfigs)))
	}
	switch random.IntN(8) {
	case 0:
		_, _ = t.owner.Move(ctx, chooseDirectory(1), chooseDirectory(1))
	case 1:
		_, _ = t.owner.Move(ctx, chooseFile(1), chooseFile(1))
	case 2:
		_, _ = t.owner.Remove(ctx, chooseDirectory(1), client.RemoveOptions{Recursive: true})
	default:
		_ = t.saveFile(ctx, chooseFile(0))
	}
}

// setPolicy raises or lowers the k of files that never move, and ignores the result. The observer requires the cluster's k throughout.
func (t *ruledTree) setPolicy(ctx context.Context, random *rand.Rand) {
	time.Sleep(maxRuleRequestDelay)
	_, _ = t.owner.SetPolicy(ctx, t.root+"/0", client.SetPolicyOptions{Replicas: t.history.MinReplicas + random.IntN(2), NoWait: true})
}

// ageFile gives a new file a retention, and perhaps takes it back. The file must exist until the retention has passed, or else for good.
func (t *ruledTree) ageFile(ctx context.Context, random *rand.Rand) {
	remotePath := fmt.Sprint(t.root, "-aged/", t.lastSize.Add(1))
	if t.saveFile(ctx, remotePath) != nil {
		return
	}
	retention := time.Second + time.Duration(random.Int64N(int64(maxRuleLifetime)))
	keptUntil := time.Now().Add(retention)
	if _, err := t.owner.SetPolicy(ctx, remotePath, client.SetPolicyOptions{Retention: &retention}); err == nil && random.IntN(3) == 0 {
		if _, err := t.owner.SetPolicy(ctx, remotePath, client.SetPolicyOptions{Retention: new(time.Duration)}); err == nil {
			keptUntil = time.Time{}
			t.permanentPaths = append(t.permanentPaths, remotePath)
		}
	} else if err == nil {
		t.expiringPaths = append(t.expiringPaths, remotePath)
	}
	for time.Now().Before(keptUntil) {
		if _, err := t.owner.Stat(ctx, remotePath); time.Now().Before(keptUntil) && (err == nil || errors.Is(err, client.ErrNotFound)) {
			t.history.Assert(history.NothingExpiresEarly, err)
		}
		time.Sleep(history.ObservationInterval / 5)
	}
}

// addRule gives each rule an exclusion of its own, so that it does not merely extend an earlier one.
func (s *subscriber) addRule(ctx context.Context, options client.RuleOptions) error {
	s.addedCount++
	options.Exclude, options.NoWait = []string{"skipped", fmt.Sprint("unused-", s.addedCount)}, true
	sentAt := time.Now()
	rule, err := s.client.AddRule(ctx, s.root, options)
	if err == nil && options.Lifetime > 0 {
		s.keptUntil[rule.ID] = sentAt.Add(options.Lifetime)
	} else if err == nil {
		s.keptUntil[rule.ID] = time.Time{}
	}
	return err
}

// changeRules adds or removes a rule for all plt files, which overlaps the lasting ones.
func (s *subscriber) changeRules(ctx context.Context, random *rand.Rand) {
	rules, err := s.listLiveRules(ctx)
	rules = slices.DeleteFunc(rules, func(rule client.Rule) bool { return rule.Include[0] != "plt-*" })
	if err == nil && len(rules) < maxChangingRules {
		site := s.options.SiteConfigs[random.IntN(len(s.options.SiteConfigs))].Site
		lifetime := time.Duration(random.Int64N(int64(maxRuleLifetime)))
		_ = s.addRule(ctx, client.RuleOptions{Site: site, Include: []string{"plt-*"}, Lifetime: lifetime * time.Duration(random.IntN(2))})
	} else if err == nil && random.IntN(4) == 0 {
		id := rules[random.IntN(len(rules))].ID
		delete(s.keptUntil, id)
		if _, err := s.client.RemoveRule(ctx, id); err == nil {
			s.removedIDs = append(s.removedIDs, id)
		}
	}
}

// listLiveRules asserts that no rule has ended early, and that none has outlived its removal.
func (s *subscriber) listLiveRules(ctx context.Context) ([]client.Rule, error) {
	rules, err := s.client.ListRules(ctx)
	if err != nil {
		return nil, err
	}
	rules = slices.DeleteFunc(rules, func(rule client.Rule) bool { return rule.State == "ending" })
	isLive := func(id uint64) bool {
		return slices.ContainsFunc(rules, func(rule client.Rule) bool { return rule.ID == id })
	}
	var violation error
	for id, expiry := range s.keptUntil {
		if !isLive(id) && (expiry.IsZero() || time.Now().Before(expiry)) {
			violation = fmt.Errorf("rule %d has ended, but its expiry is %v", id, expiry)
		}
	}
	s.history.Assert(history.NothingExpiresEarly, violation)
	if index := slices.IndexFunc(s.removedIDs, isLive); index >= 0 {
		s.history.Assert(history.RulesAreKept, fmt.Errorf("rule %d has outlived its removal", s.removedIDs[index]))
	}
	return rules, nil
}

// CheckRules is called once the load has ended and the faults have healed. It allows the managers timeout to catch up.
func (w *Workload) CheckRules(ctx context.Context, timeout time.Duration) error {
	if _, err := w.Client.Verify(ctx, w.ruled.root, nil); err != nil {
		return fmt.Errorf("verify the files of the rules: %w", err)
	}
	for deadline := time.Now().Add(maxRuleLifetime + timeout); ; time.Sleep(history.ObservationInterval) {
		results, err := w.ruled.compareFilesWithRules(ctx)
		if errors.Join(err, errors.Join(results...)) == nil || time.Now().After(deadline) {
			for _, result := range results {
				w.history.Assert(history.RulesAreKept, result)
			}
			for _, remotePath := range w.ruled.permanentPaths {
				_, statErr := w.Client.Stat(ctx, remotePath)
				w.history.Assert(history.NothingExpiresEarly, statErr)
			}
			w.ruled.checkExpiredFiles(ctx, deadline)
			return err
		}
	}
}

// checkExpiredFiles requires that no file of expiringPaths is left at deadline. A full pool may have purged it from the trash.
func (t *ruledTree) checkExpiredFiles(ctx context.Context, deadline time.Time) {
	for _, remotePath := range t.expiringPaths {
		_, err := t.Client.Stat(ctx, remotePath)
		for !errors.Is(err, client.ErrNotFound) && time.Now().Before(deadline) {
			time.Sleep(history.ObservationInterval)
			_, err = t.Client.Stat(ctx, remotePath)
		}
		if err == nil {
			err = fmt.Errorf("%s has outlived its retention", remotePath)
		} else if errors.Is(err, client.ErrNotFound) {
			err = nil
		}
		t.history.Assert(history.RetentionsEnd, err)
	}
}

// compareFilesWithRules returns a result for each file. It must be pinned to exactly the sites of its live rules, and each of those that
// has a depot left must hold it. Only in a shortage, or if its site is gone, may a rule say instead that it lacks space.
func (t *ruledTree) compareFilesWithRules(ctx context.Context) (results []error, _ error) {
	var rules []client.Rule
	for _, s := range t.subscribers {
		live, err := s.listLiveRules(ctx)
		if err != nil {
			return nil, err
		}
		rules = append(rules, live...)
	}
	if index := slices.IndexFunc(rules, func(rule client.Rule) bool { return !rule.ExpiresAt.IsZero() }); index >= 0 {
		return []error{fmt.Errorf("rule %d has not expired", rules[index].ID)}, nil
	}
	depots, depotsErr := t.Client.ListDepots(ctx)
	files, filesErr := t.readExNodes(ctx, t.root)
	observations, err := t.observeTree(ctx, t.root, history.ForRules)
	if err := errors.Join(depotsErr, filesErr, err); err != nil || len(files) != len(observations) {
		return []error{errors.New("the files could not be observed")}, err
	}
	for index, file := range files {
		var required, permitted []exnode.Site
		for _, rule := range rules {
			isMatch, _ := path.Match(rule.Include[0], path.Base(file.Path))
			hasDepot := slices.ContainsFunc(depots, func(depot client.DepotStatus) bool { return depot.Site == rule.Site })
			lacksSpace := (len(t.history.Shortages) > 0 || !hasDepot) &&
				slices.ContainsFunc(rule.Gaps, func(gap client.RuleGap) bool { return gap.Reason == "space" })
			if isMatch && !strings.Contains(file.Path, "/skipped/") {
				if permitted = append(permitted, rule.Site); !lacksSpace || slices.Contains(file.Policy.PinnedSites, rule.Site) {
					required = append(required, rule.Site)
				}
			}
		}
		results = append(results, checkRuledFile(file, observations[index], required, permitted, depots))
	}
	return results, nil
}

func checkRuledFile(file exNode, observation history.Observation, required, permitted []exnode.Site, depots []client.DepotStatus) error {
	policy := file.Policy
	if len(exnode.SubtractSites(required, policy.PinnedSites))+len(exnode.SubtractSites(policy.PinnedSites, permitted)) > 0 ||
		policy.TargetReplicas > policy.MinReplicas+len(policy.PinnedSites) {
		return fmt.Errorf("%s has the policy %+v, but its rules name %v", file.Path, policy, required)
	}
	for _, extent := range observation.Extents {
		if countRemovableReplicas(extent.Replicas, policy.TargetReplicas, depots) > policy.TargetReplicas {
			return fmt.Errorf("%s has more replicas than the policy %+v: %+v", file.Path, policy, extent)
		}
		for _, site := range required {
			isUp := slices.ContainsFunc(depots, func(depot client.DepotStatus) bool { return depot.Site == site && depot.Online })
			isHeld := slices.ContainsFunc(extent.Replicas, func(replica history.ObservedReplica) bool {
				return replica.Site == site && replica.Answer == history.Present
			})
			if isUp && !isHeld {
				return fmt.Errorf("%s has no intact replica at %s: %+v", file.Path, site, extent)
			}
		}
	}
	return nil
}

// countRemovableReplicas counts all of replicas, unless fewer than targetCount sites are online.
// That count then cannot be met, so those at the other sites stay listed, in case they return.
func countRemovableReplicas(replicas []history.ObservedReplica, targetCount int, depots []client.DepotStatus) (count int) {
	onlineSites := map[exnode.Site]bool{}
	for _, depot := range depots {
		if depot.Online {
			onlineSites[depot.Site] = true
		}
	}
	for _, replica := range replicas {
		if onlineSites[replica.Site] || len(onlineSites) >= targetCount {
			count++
		}
	}
	return count
}
