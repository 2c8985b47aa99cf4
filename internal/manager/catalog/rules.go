package catalog

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// A rule pins each file that it selects and that its owner may read. A command pins or unpins the files that it has saved or moved
// (rulepins.go), and leaves whole trees to scans that the leader advances (rulescans.go). The reconciler sees only the policies.

const (
	// A user may always have minRulesPerUser rules, and up to maxRulesPerUser while the cluster has fewer than maxRules.
	minRulesPerUser, maxRulesPerUser, maxRules = 16, 128, 4096
	// maxRulePatternBytes bounds a rule's patterns, with their alternatives expanded.
	maxRulePatternBytes = 4096
	maxRuleHints        = 16
)

// rule is a decoded row. The state's rules are replaced, never modified, because views share them.
type rule struct {
	*pb.RuleRecord
	path   string
	site   exnode.Site
	filter *pattern.Filter
}

func encodeRuleKey(id uint64) key { return newKey(tableRule).withUint64(id) }

func compileRule(record *pb.RuleRecord) (rule, error) {
	scope := record.GetScope()
	path := string(scope.GetPath())
	includes, excludes := pbconv.ConvertStrings[string](scope.GetIncludes()), pbconv.ConvertStrings[string](scope.GetExcludes())
	filter, err := pattern.NewFilter(includes, excludes, path)
	return rule{record, path, exnode.Site(scope.GetSite()), filter}, err
}

func (r *reader) loadRules() (err error) {
	r.rules, _, err = Collect(rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableRule)), func(suffix, value []byte) (rule, error) {
		record, err := rowstore.DecodeMessage[pb.RuleRecord](suffix, value)
		if err != nil {
			return rule{}, err
		}
		return compileRule(record)
	}), -1)
	return err
}

func (s *state) findRule(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(s.rules, id, func(other rule, id uint64) int { return cmp.Compare(other.GetId(), id) })
}

// clone returns a rule whose record may be modified.
func (r rule) clone() rule {
	r.RuleRecord = proto.CloneOf(r.RuleRecord)
	return r
}

func (r rule) getOwner() *pb.Caller { return &pb.Caller{Name: r.GetOwner(), Admin: r.GetIsAdmin()} }

// overlaps reports whether the rule may select a file at or below path. Each command asks every rule, so the first test is the cheapest.
func (r rule) overlaps(path string) bool {
	length := min(len(path), len(r.path))
	return path[:length] == r.path[:length] && !r.GetHasEnded() && (exnode.IsWithin(path, r.path) || exnode.IsWithin(r.path, path))
}

// writeRule stores a rule whose record may be modified, and starts a task for its next scan if that has none.
func (t *transaction) writeRule(updated rule) {
	if len(updated.GetScans()) > 0 && updated.GetScanTaskId() == 0 {
		t.writeErr = cmp.Or(t.writeErr, t.startScanTask(updated, true))
	}
	index, found := t.findRule(updated.GetId())
	later := t.rules[index:]
	if found && proto.Equal(later[0].RuleRecord, updated.RuleRecord) {
		return
	} else if found {
		later = later[1:]
	}
	t.rules = slices.Concat(t.rules[:index], []rule{updated}, later)
	t.setMessage(encodeRuleKey(updated.GetId()), updated.RuleRecord)
}

func (t *transaction) addRule(request *pb.AddRuleRequest) (*pb.RuleInfo, error) {
	principal, _, principalErr := t.GetPrincipal(t.caller.GetName())
	added, err := compileRule(&pb.RuleRecord{
		Id: uint64(t.revision), Owner: t.caller.GetName(), IsAdmin: t.access.isAdmin, Scope: request.GetScope(),
		OwnerGroups: principal.GetGroups(), OwnerQuotaBytes: principal.GetQuotaBytes(),
	})
	if err := cmp.Or(principalErr, err); err != nil {
		return nil, err
	} else if err := t.checkNewRule(added, request); err != nil {
		return nil, err
	}
	sameIndex := slices.IndexFunc(t.rules, func(other rule) bool {
		isStanding := !other.GetHasEnded() && other.LastContentId == nil
		return isStanding && other.GetOwner() == added.GetOwner() && proto.Equal(other.GetScope(), added.GetScope())
	})
	if request.GetOmitsFutureFiles() {
		added.LastContentId, sameIndex = new(uint64(t.lastContent)), -1
	}
	if sameIndex >= 0 {
		added = t.rules[sameIndex].clone()
	} else if err := t.checkRuleCount(added.GetOwner()); err != nil {
		return nil, err
	}
	if added.ExpiryTime = 0; request.GetLifetimeNanos() > 0 {
		added.ExpiryTime = int64(t.computeExpiryTime(time.Duration(request.GetLifetimeNanos())))
	}
	if err := t.restartScans(added, added.path); err != nil {
		return nil, err
	}
	return t.describeRule(added)
}

// checkNewRule accepts a path that does not exist yet, unless the rule omits future files.
func (t *transaction) checkNewRule(added rule, request *pb.AddRuleRequest) error {
	switch err := ValidatePath(added.path); {
	case err != nil:
		return err
	case t.isStagedPath(added.path):
		return newReservedPathError(added.path)
	case request.GetLifetimeNanos() < 0:
		return reject(connect.CodeInvalidArgument, "the lifetime %v is negative", time.Duration(request.GetLifetimeNanos()))
	case max(added.filter.GetExpandedBytes(), proto.Size(added.GetScope())-len(added.path)) > maxRulePatternBytes:
		return reject(connect.CodeInvalidArgument, "a rule's patterns may have %d bytes, with their alternatives expanded", maxRulePatternBytes)
	case t.depots.CountUndrainedBySite()[added.site] == 0:
		return reject(connect.CodeNotFound, "site %q %s", added.site, t.depots.explainUnusableSite(added.site))
	}
	root, err := t.access.RequireEntry(added.path)
	if connect.CodeOf(err) == connect.CodeNotFound && !request.GetOmitsFutureFiles() {
		return nil
	} else if err != nil {
		return err
	}
	return t.access.CheckRead(root)
}

// explainUnusableSite returns why a site has no undrained depot, as the predicate of a sentence.
func (t *DepotTable) explainUnusableSite(site exnode.Site) string {
	if slices.ContainsFunc(t.List(), func(depot Depot) bool { return depot.Site == site }) {
		return "is draining or drained, and takes no replicas"
	}
	return "has no depot"
}

func (t *transaction) checkRuleCount(owner string) error {
	ownCount := len(slices.DeleteFunc(slices.Clone(t.rules), func(other rule) bool { return other.GetOwner() != owner }))
	limit := maxRulesPerUser
	if len(t.rules) >= maxRules {
		limit = minRulesPerUser
	}
	if ownCount >= limit {
		return reject(connect.CodeResourceExhausted,
			"%s has %d rules, including any that are still ending; the limit is %d while the cluster has %d",
			owner, ownCount, limit, len(t.rules))
	}
	return nil
}

func (t *transaction) removeRule(id uint64) (taskID uint64, _ error) {
	index, found := t.findRule(id)
	if !found {
		return 0, reject(connect.CodeNotFound, "there is no rule %d", id)
	} else if owner := t.rules[index].GetOwner(); !t.access.IsOwner(owner) {
		return 0, reject(connect.CodePermissionDenied, "%s may not remove rule %d, which belongs to %s", t.caller.GetName(), id, owner)
	}
	err := t.endRule(t.rules[index])
	return t.rules[index].GetTaskId(), err
}

// endRule starts the withdrawal of a rule's pins, after which its row is deleted.
func (t *transaction) endRule(ending rule) error {
	if ending.GetHasEnded() {
		return nil
	}
	ending = ending.clone()
	ending.HasEnded, ending.Gaps, ending.Scans = true, nil, nil
	return cmp.Or(t.stopTask(ending.GetDeliveryTaskId()), t.restartScans(ending, rootPath))
}

// reviewRules is part of a tick. It ends the rules that have expired or whose owner is revoked, and starts the scans that are due.
func (t *transaction) reviewRules() error {
	owners := map[string]*pb.Principal{}
	for _, current := range t.rules {
		owner, isCached := owners[current.GetOwner()]
		if !isCached {
			var err error
			if owner, _, err = t.GetPrincipal(current.GetOwner()); err != nil {
				return err
			}
			owners[current.GetOwner()] = owner
		}
		hasNewGroups := !slices.Equal(owner.GetGroups(), current.GetOwnerGroups())
		switch {
		case current.GetHasEnded() || t.isBatchFull():
		case owner.GetRevoked() || current.GetExpiryTime() != 0 && Time(current.GetExpiryTime()) <= t.time:
			if err := t.endRule(current); err != nil {
				return err
			}
		case hasNewGroups || owner.GetQuotaBytes() != current.GetOwnerQuotaBytes() || current.isRetryDue(t.time):
			updated := current.clone()
			updated.OwnerGroups, updated.OwnerQuotaBytes = owner.GetGroups(), owner.GetQuotaBytes()
			if updated.requestScan(updated.path, 0); hasNewGroups && updated.LastContentId != nil {
				updated.requestScan(rootPath, 0) // its files may have been moved anywhere
			}
			t.writeRule(updated)
		}
	}
	return nil
}

// ListRules describes the rules of a caller, or all of them for an admin.
func (r *reader) ListRules(caller *pb.Caller) (infos []*pb.RuleInfo, _ error) {
	access := r.NewAccess(caller)
	for _, listed := range r.rules {
		if listed.GetOwner() != "" && access.IsOwner(listed.GetOwner()) {
			info, err := r.describeRule(listed)
			if err != nil {
				return nil, err
			}
			infos = append(infos, info)
		}
	}
	return infos, nil
}

func (r *reader) describeRule(described rule) (*pb.RuleInfo, error) {
	pinned, err := r.countRulePins(described.GetId(), rootDirectory)
	info := &pb.RuleInfo{
		Id: described.GetId(), Owner: described.GetOwner(), Scope: described.GetScope(), OmitsFutureFiles: described.LastContentId != nil,
		HasEnded: described.GetHasEnded(), IsScanning: len(described.GetScans()) > 0, Gaps: described.GetGaps(), TaskId: described.GetTaskId(),
		PinnedFiles: pinned.Files, PinnedBytes: pinned.Bytes,
	}
	if described.GetExpiryTime() != 0 {
		info.RemainingNanos = new(max(0, described.GetExpiryTime()-int64(r.time)))
	}
	return info, err
}

// ListRuleHints returns the rules that are likely to pin the new files of an upload.
func (r *reader) ListRuleHints(upload Upload) (hints []*pb.RuleHint) {
	for _, candidate := range r.rules {
		if upload.Root == "" || len(hints) == maxRuleHints {
			break
		} else if !candidate.overlaps(upload.Root) || candidate.LastContentId != nil || candidate.lacksSpaceOrQuota() {
			continue
		}
		owner, path := r.NewAccess(candidate.getOwner()), max(candidate.path, upload.Root)
		nearest, found, err := owner.GetEntry(path)
		for err == nil && (!found || !nearest.IsDirectory()) {
			path, _ = splitPath(path)
			nearest, found, err = owner.GetEntry(path)
		}
		if err != nil || !owner.Permits(RightSearch, nearest) {
			continue
		}
		hint := &pb.RuleHint{Scope: candidate.GetScope(), RequiredMode: uint32(permitRead)}
		if owner.IsOwner(upload.Owner) {
			hint.RequiredMode = 0
		} else if owner.isMember(nearest.Group) {
			hint.RequiredMode <<= 3
		}
		hints = append(hints, hint)
	}
	return hints
}
