package tasks

import (
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/pattern"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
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

// Rule is a decoded row. The state's rules are replaced, never modified, because views share them.
type Rule struct {
	*pb.RuleRecord
	path   string
	site   exnode.Site
	filter *pattern.Filter
}

func encodeRuleKey(id uint64) core.Key { return core.NewKey(core.TableRule).WithUint64(id) }

func compileRule(record *pb.RuleRecord) (Rule, error) {
	scope := record.GetScope()
	path := string(scope.GetPath())
	includes, excludes := pbconv.ConvertStrings[string](scope.GetIncludes()), pbconv.ConvertStrings[string](scope.GetExcludes())
	filter, err := pattern.NewFilter(includes, excludes, path)
	return Rule{record, path, exnode.Site(scope.GetSite()), filter}, err
}

// LoadRules reads all rules into memory.
func (r *Reader) LoadRules() (err error) {
	r.Rules, _, err = core.Collect(rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableRule)), func(suffix, value []byte) (Rule, error) {
		record, err := rowstore.DecodeMessage[pb.RuleRecord](suffix, value)
		if err != nil {
			return Rule{}, err
		}
		return compileRule(record)
	}), -1)
	return err
}

func (r *Reader) findRule(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(r.Rules, id, func(other Rule, id uint64) int { return cmp.Compare(other.GetId(), id) })
}

// clone returns a rule whose record may be modified.
func (r Rule) clone() Rule {
	r.RuleRecord = proto.CloneOf(r.RuleRecord)
	return r
}

func (r Rule) getOwner() *pb.Caller { return &pb.Caller{Name: r.GetOwner(), Admin: r.GetIsAdmin()} }

// overlaps reports whether the rule may select a file at or below path. Each command asks every rule, so the first test is the cheapest.
func (r Rule) overlaps(path string) bool {
	length := min(len(path), len(r.path))
	return path[:length] == r.path[:length] && !r.GetHasEnded() && (exnode.IsWithin(path, r.path) || exnode.IsWithin(r.path, path))
}

// writeRule stores a rule whose record may be modified, and starts a task for its next scan if that has none.
func (t *Transaction) writeRule(updated Rule) {
	if len(updated.GetScans()) > 0 && updated.GetScanTaskId() == 0 {
		t.WriteErr = cmp.Or(t.WriteErr, t.startScanTask(updated, true))
	}
	index, found := t.findRule(updated.GetId())
	later := t.Rules[index:]
	if found && proto.Equal(later[0].RuleRecord, updated.RuleRecord) {
		return
	} else if found {
		later = later[1:]
	}
	t.Rules = slices.Concat(t.Rules[:index], []Rule{updated}, later)
	t.SetMessage(encodeRuleKey(updated.GetId()), updated.RuleRecord)
}

// AddRule executes the command that adds a rule, or renews an identical one.
func (t *Transaction) AddRule(request *pb.AddRuleRequest) (*pb.RuleInfo, error) {
	principal, _, principalErr := t.GetPrincipal(t.Caller.GetName())
	added, err := compileRule(&pb.RuleRecord{
		Id: uint64(t.Revision()), Owner: t.Caller.GetName(), IsAdmin: t.Access.IsAdmin, Scope: request.GetScope(),
		OwnerGroups: principal.GetGroups(), OwnerQuotaBytes: principal.GetQuotaBytes(),
	})
	if err := cmp.Or(principalErr, err); err != nil {
		return nil, err
	} else if err := t.checkNewRule(added, request); err != nil {
		return nil, err
	}
	sameIndex := slices.IndexFunc(t.Rules, func(other Rule) bool {
		isStanding := !other.GetHasEnded() && other.LastContentId == nil
		return isStanding && other.GetOwner() == added.GetOwner() && proto.Equal(other.GetScope(), added.GetScope())
	})
	if request.GetOmitsFutureFiles() {
		added.LastContentId, sameIndex = new(uint64(t.LastContent)), -1
	}
	if sameIndex >= 0 {
		added = t.Rules[sameIndex].clone()
	} else if err := t.checkRuleCount(added.GetOwner()); err != nil {
		return nil, err
	}
	if added.ExpiryTime = 0; request.GetLifetimeNanos() > 0 {
		added.ExpiryTime = int64(t.ComputeExpiryTime(time.Duration(request.GetLifetimeNanos())))
	}
	if err := t.restartScans(added, added.path); err != nil {
		return nil, err
	}
	return t.describeRule(added)
}

// checkNewRule accepts a path that does not exist yet, unless the rule omits future files.
func (t *Transaction) checkNewRule(added Rule, request *pb.AddRuleRequest) error {
	switch err := core.ValidatePath(added.path); {
	case err != nil:
		return err
	case t.IsStagedPath(added.path):
		return privacy.NewReservedPathError(added.path)
	case request.GetLifetimeNanos() < 0:
		return core.Reject(connect.CodeInvalidArgument, "the lifetime %v is negative", time.Duration(request.GetLifetimeNanos()))
	case max(added.filter.GetExpandedBytes(), proto.Size(added.GetScope())-len(added.path)) > maxRulePatternBytes:
		return core.Reject(connect.CodeInvalidArgument, "a rule's patterns may have %d bytes, with their alternatives expanded", maxRulePatternBytes)
	case t.Depots().CountUndrainedBySite()[added.site] == 0:
		return core.Reject(connect.CodeNotFound, "site %q %s", added.site, t.Depots().ExplainUnusableSite(added.site))
	}
	root, err := t.Access.RequireEntry(added.path)
	if connect.CodeOf(err) == connect.CodeNotFound && !request.GetOmitsFutureFiles() {
		return nil
	} else if err != nil {
		return err
	}
	return t.Access.CheckRead(root)
}

func (t *Transaction) checkRuleCount(owner string) error {
	ownCount := len(slices.DeleteFunc(slices.Clone(t.Rules), func(other Rule) bool { return other.GetOwner() != owner }))
	limit := maxRulesPerUser
	if len(t.Rules) >= maxRules {
		limit = minRulesPerUser
	}
	if ownCount >= limit {
		return core.Reject(connect.CodeResourceExhausted,
			"%s has %d rules, including any that are still ending; the limit is %d while the cluster has %d",
			owner, ownCount, limit, len(t.Rules))
	}
	return nil
}

// RemoveRule executes the command that ends a rule, and returns the task that withdraws its pins.
func (t *Transaction) RemoveRule(id uint64) (taskID uint64, _ error) {
	index, found := t.findRule(id)
	if !found {
		return 0, core.Reject(connect.CodeNotFound, "there is no rule %d", id)
	} else if owner := t.Rules[index].GetOwner(); !t.Access.IsOwner(owner) {
		return 0, core.Reject(connect.CodePermissionDenied, "%s may not remove rule %d, which belongs to %s", t.Caller.GetName(), id, owner)
	}
	err := t.endRule(t.Rules[index])
	return t.Rules[index].GetTaskId(), err
}

// endRule starts the withdrawal of a rule's pins, after which its row is deleted.
func (t *Transaction) endRule(ending Rule) error {
	if ending.GetHasEnded() {
		return nil
	}
	ending = ending.clone()
	ending.HasEnded, ending.Gaps, ending.Scans = true, nil, nil
	return cmp.Or(t.stopTask(ending.GetDeliveryTaskId()), t.restartScans(ending, core.RootPath))
}

// ReviewRules is part of a tick. It ends the rules that have expired or whose owner is revoked, and starts the scans that are due.
func (t *Transaction) ReviewRules() error {
	owners := map[string]*pb.Principal{}
	for _, current := range t.Rules {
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
		case current.GetHasEnded() || t.IsBatchFull():
		case owner.GetRevoked() || current.GetExpiryTime() != 0 && core.Time(current.GetExpiryTime()) <= t.Time():
			if err := t.endRule(current); err != nil {
				return err
			}
		case hasNewGroups || owner.GetQuotaBytes() != current.GetOwnerQuotaBytes() || current.isRetryDue(t.Time()):
			updated := current.clone()
			updated.OwnerGroups, updated.OwnerQuotaBytes = owner.GetGroups(), owner.GetQuotaBytes()
			if updated.requestScan(updated.path, 0); hasNewGroups && updated.LastContentId != nil {
				updated.requestScan(core.RootPath, 0) // its files may have been moved anywhere
			}
			t.writeRule(updated)
		}
	}
	return nil
}

// ListRules describes the rules of a caller, or all of them for an admin.
func (r *Reader) ListRules(caller *pb.Caller) (infos []*pb.RuleInfo, _ error) {
	access := r.NewAccess(caller)
	for _, listed := range r.Rules {
		if listed.GetOwner() != "" && access.IsOwner(listed.GetOwner()) {
			info, err := r.describeRule(listed)
			_, _, refusal := r.NewAccess(listed.getOwner()).GetEntry(listed.path)
			if err := cmp.Or(err, core.IgnoreRefusal(refusal)); err != nil {
				return nil, err
			} else if refusal != nil { // the recorded gaps would tell what is saved behind that directory
				info.Gaps, info.IsScanning = []*pb.RuleGap{{Reason: pb.RuleGap_REASON_PERMISSION, Entries: 1, FirstPath: []byte(listed.path)}}, false
				_, info.Gaps[0].Message = core.EncodeRejection(refusal)
			}
			infos = append(infos, info)
		}
	}
	return infos, nil
}

func (r *Reader) describeRule(described Rule) (*pb.RuleInfo, error) {
	pinned, err := r.CountRulePins(described.GetId(), core.RootDirectory)
	info := &pb.RuleInfo{
		Id: described.GetId(), Owner: described.GetOwner(), Scope: described.GetScope(), OmitsFutureFiles: described.LastContentId != nil,
		HasEnded: described.GetHasEnded(), IsScanning: len(described.GetScans()) > 0, Gaps: described.GetGaps(), TaskId: described.GetTaskId(),
		PinnedFiles: pinned.Files, PinnedBytes: pinned.Bytes,
	}
	if described.GetExpiryTime() != 0 {
		info.RemainingNanos = new(max(0, described.GetExpiryTime()-int64(r.Time())))
	}
	return info, err
}

// ListRuleHints returns the rules that are likely to pin the new files of an upload.
func (r *Reader) ListRuleHints(upload pending.Upload) (hints []*pb.RuleHint) {
	for _, candidate := range r.Rules {
		if upload.Root == "" || len(hints) == maxRuleHints {
			break
		} else if !candidate.overlaps(upload.Root) || candidate.LastContentId != nil || candidate.lacksSpaceOrQuota() {
			continue
		}
		owner, path := r.NewAccess(candidate.getOwner()), max(candidate.path, upload.Root)
		nearest, found, err := owner.GetEntry(path)
		for err == nil && (!found || !nearest.IsDirectory()) {
			path, _ = core.SplitPath(path)
			nearest, found, err = owner.GetEntry(path)
		}
		if err != nil || !owner.Permits(namespace.RightSearch, nearest) {
			continue
		}
		hint := &pb.RuleHint{Scope: candidate.GetScope(), RequiredMode: uint32(namespace.PermitRead)}
		if owner.IsOwner(upload.Owner) {
			hint.RequiredMode = 0
		} else if owner.IsMember(nearest.Group) {
			hint.RequiredMode <<= 3
		}
		hints = append(hints, hint)
	}
	return hints
}

// A save pins its files without a task. The leader finds the missing copies in the unsettled set, and reports them in one delivery
// task for each rule. That has no rows for files.

// deliveryRetention is how long an ended delivery task is kept, so that a client which waits for it reads its result.
const deliveryRetention = time.Minute

// HasRules reports whether any rule exists.
func (r *Reader) HasRules() bool { return len(r.Rules) > 0 }

// ListDeliveryPins returns the pins of a live content whose rules have not ended, and do not follow it in their first task.
func (r *Reader) ListDeliveryPins(content replication.Content) (pins []*pb.RulePin, _ error) {
	for _, pin := range content.RulePins {
		index, found := r.findRule(pin.GetRuleId())
		if !found || r.Rules[index].GetHasEnded() {
			continue
		}
		isFollowed, err := r.Rows.HasRow(encodeTaskContentKey(r.Rules[index].GetTaskId(), content.ID))
		if err != nil {
			return nil, err
		} else if !isFollowed {
			pins = append(pins, pin)
		}
	}
	if len(pins) == 0 {
		return nil, nil
	}
	if _, isLive, err := r.GetContentPath(content); !isLive {
		return nil, err
	}
	return pins, nil
}

// GetDeliveryTask returns the open delivery task of a rule, if it has one.
func (r *Reader) GetDeliveryTask(ruleID uint64) (_ *pb.TaskRecord, isOpen bool, _ error) {
	index, found := r.findRule(ruleID)
	if !found {
		return nil, false, nil
	}
	id := r.Rules[index].GetDeliveryTaskId()
	if isOpen, err := r.IsTaskOpen(id); !isOpen {
		return nil, false, err
	}
	task, err := r.RequireTask(id)
	return task, err == nil, err
}

// startDeliveryTask does nothing if the rule has ended or has an open delivery task.
func (t *Transaction) startDeliveryTask(ruleID uint64, progress *pb.TaskProgress) error {
	index, found := t.findRule(ruleID)
	_, isOpen, err := t.GetDeliveryTask(ruleID)
	if err != nil || isOpen || !found || t.Rules[index].GetHasEnded() {
		return err
	}
	updated := t.Rules[index].clone()
	updated.DeliveryTaskId, err = t.startTask(&pb.TaskRecord{
		Kind: pb.TaskKind_TASK_KIND_RULE_DELIVERY, State: pb.TaskState_TASK_STATE_RUNNING, Progress: progress,
		Owner: updated.GetOwner(), IsOwnerAdmin: updated.GetIsAdmin(), RuleId: ruleID,
		Path: []byte(updated.path), Change: &pb.PolicyChange{Sites: []string{string(updated.site)}},
	})
	t.writeRule(updated)
	return err
}
