package tasks

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// PolicyEditor applies one caller's change to the policies of files. It writes nothing.
type PolicyEditor struct {
	reader *Reader
	caller *pb.Caller
	access *namespace.Access
	change replication.PolicyChange

	ifVersion *uint64
	order     taskOrder
	quotas    *replication.QuotaLedger // of the page that is being planned
}

// NewPolicyEditor returns the editor for a change. A nil caller is a manager, which may change any file.
func (r *Reader) NewPolicyEditor(caller *pb.Caller, change *pb.PolicyChange) PolicyEditor {
	ifVersion := cmp.Or(change, &pb.PolicyChange{}).IfVersion
	return PolicyEditor{reader: r, caller: caller, access: r.NewAccess(caller), change: replication.DecodePolicyChange(change), ifVersion: ifVersion}
}

func (e PolicyEditor) mayWrite(file namespace.File) bool {
	return e.access.MayWrite(file.Entry)
}

// IsInEffect reports whether a file's policy still includes the change.
func (e PolicyEditor) IsInEffect(file namespace.File) bool {
	file.Content = file.WithoutRulePins()
	return e.change.IsInEffect(file.Policy) || e.change.IsTrim && !e.mayWrite(file) && e.change.IsWithdrawn(file.Content, e.caller.GetName())
}

// editFile returns a file's content with the change applied. The file is without its rules' pins, which add ruleSites.
func (e PolicyEditor) editFile(file namespace.File, onlineSites, ruleSites []exnode.Site) (_ replication.Content, err error) {
	if e.change.IsPolicySet() {
		return e.setFilePolicy(file, onlineSites)
	} else if e.order.isOverridden(e.change, file.Content) && (!e.change.IsTrim || e.mayWrite(file)) {
		return file.Content, nil
	}
	var usedSites, completeSites []exnode.Site
	if len(e.change.Sites) > 0 {
		if usedSites, completeSites, err = e.reader.sampleSites(file.ID); err != nil {
			return replication.Content{}, err
		}
		usedSites, completeSites = exnode.SubtractSites(usedSites, ruleSites), append(completeSites, ruleSites...)
	}
	var policy exnode.Policy
	switch isWriter, user := e.mayWrite(file), e.caller.GetName(); {
	case e.change.IsTrim && isWriter:
		var awaitedSites []exnode.Site
		if offlineSites := exnode.SubtractSites(usedSites, onlineSites); len(offlineSites) > 0 && !e.reader.PredatesFormat(4) {
			depotCounts := e.reader.Depots().CountUndrainedBySite()
			awaitedSites = slices.DeleteFunc(offlineSites, func(site exnode.Site) bool { return depotCounts[site] == 0 })
		}
		policy, err = e.change.TrimPolicy(file.Policy, usedSites, onlineSites, awaitedSites)
		if len(e.change.Sites) == 0 && e.order.precedes(file.Revisions.Augment) {
			policy = e.order.keepLaterAdditions(policy, file.Content)
		}
	case e.change.IsTrim:
		policy, err = e.change.WithdrawAddition(file.Content, user)
	case isWriter:
		policy, err = e.change.AugmentPolicy(file.Policy, completeSites, onlineSites)
	default:
		policy, err = e.change.AugmentAsReader(file.Content, user, completeSites, onlineSites)
	}
	content := file.Content
	if e.reader.PredatesFormat(4) || e.change.IsTrim && e.mayWrite(file) {
		content.SetPolicy(policy, e.caller.GetName())
		content.Revisions.Trim = max(content.Revisions.Trim, e.order.start)
	} else {
		content.SetSharedPolicy(policy, e.caller.GetName(), e.change, e.quotas)
	}
	if user := e.caller.GetName(); !e.change.IsTrim && e.order.start != 0 {
		coveredSites := exnode.SubtractSites(slices.Concat(completeSites, file.Policy.PinnedSites), file.GetAddition(user).PinnedSites)
		content.RecordAugment(user, e.order.start, e.change, coveredSites)
	}
	return content, err
}

// policyCost is what a change of policy adds to the ledger and to its caller's usage.
type policyCost struct {
	space      admission.Demand
	quotaBytes int64
}

func (c policyCost) add(other policyCost) policyCost {
	return policyCost{admission.SumDemands(c.space, other.space), c.quotaBytes + other.quotaBytes}
}

func (c policyCost) encode() *pb.PolicyCost {
	return &pb.PolicyCost{Space: accounting.EncodeDemand(c.space), QuotaBytes: c.quotaBytes}
}

func decodePolicyCost(message *pb.PolicyCost) policyCost {
	return policyCost{accounting.DecodeDemand(message.GetSpace()), message.GetQuotaBytes()}
}

// admitPolicyCost fails unless cost fits space and the quota of user.
func (r *Reader) admitPolicyCost(user string, space *pb.ClusterSpace, cost policyCost) error {
	return cmp.Or(r.CheckQuota(user, accounting.Account{DataBytes: cost.quotaBytes}), r.AdmitChange(space, cost.space))
}

// policyEdit is a change as applied to one file.
type policyEdit struct {
	before, after         replication.Content
	isChanged, isInOutput bool
}

// policyPage is a change as applied to the files that one command can take.
type policyPage struct {
	edits      []policyEdit
	cost       policyCost
	nextCursor string // empty on the last page
}

func (p policyPage) listChanged() (contents []replication.Content) {
	for _, edit := range p.edits {
		if edit.isChanged {
			contents = append(contents, edit.after)
		}
	}
	return contents
}

func (e PolicyEditor) planPage(files core.Scan[namespace.File], onlineSiteNames []string) (page policyPage, _ error) {
	onlineSites := pbconv.ConvertStrings[exnode.Site](onlineSiteNames)
	e.quotas = e.reader.NewQuotaLedger(nil)
	var rowCount int64
	for file, err := range files {
		if err != nil {
			return page, err
		}
		if rowCount >= int64(e.reader.ShrinkBatch(replication.PolicyBatchSize)) {
			page.nextCursor = file.Path
			break
		}
		edit, err := e.planFile(file, onlineSites)
		if err != nil {
			return page, err
		}
		if edit.isChanged || !e.order.precedes(getSaveRevision(file)) { // a later save that keeps its policy does not override the task
			rowCount, page.edits = rowCount+1+file.ExtentCount, append(page.edits, edit)
		}
	}
	var pageCharges accounting.Charges
	for _, content := range page.listChanged() {
		replication.ReplaceCharge(&pageCharges, &content, content.GetCharge())
	}
	page.cost = policyCost{pageCharges.Space.Live, pageCharges.Accounts[e.caller.GetName()].DataBytes}
	return page, e.quotas.Err
}

func (e PolicyEditor) planFile(file namespace.File, onlineSites []exnode.Site) (policyEdit, error) {
	if e.ifVersion != nil {
		if err := e.reader.CheckVersionCondition(file.Path, file.PolicyVersion, exnode.Version(*e.ifVersion)); err != nil {
			return policyEdit{}, err
		}
	}
	content, err := e.editFile(namespace.File{Content: file.WithoutRulePins(), Entry: file.Entry}, onlineSites, file.Policy.RuleSites)
	if err != nil && !e.access.Permits(namespace.RightReach, file.Entry) { // the message has its path
		err = e.access.CheckRead(file.Entry)
	}
	user := e.caller.GetName()
	hasSamePins := len(content.GetAddition(user).PinnedSites) == len(file.GetAddition(user).PinnedSites)
	isChanged := !replication.IsSamePlacement(content.Policy, file.Policy.WithoutRules()) || !hasSamePins && !e.reader.PredatesFormat(4)
	isChanged = isChanged || content.Policy.MinReplicas != file.Policy.MinReplicas || content.ExpiresAt != file.ExpiresAt
	isChanged = isChanged || e.order.start != 0 && !content.GetCharge().HasSameAdditions(file.GetCharge())
	return policyEdit{before: file.Content, after: e.reader.RestoreRulePins(content, file.Content), isChanged: isChanged, isInOutput: file.Entry.GetOutputPath() != ""}, err
}

// sampleSites returns the sites that hold any, and all, of a content's first extents.
func (r *Reader) sampleSites(content exnode.ContentID) (usedSites, completeSites []exnode.Site, err error) {
	extents, _, err := core.Collect(r.ScanExtents(content, 0), replication.PolicyBatchSize)
	replicaCounts := map[exnode.Site]int{}
	for _, extent := range extents {
		for _, replica := range extent.Replicas {
			depot, _ := r.Depots().Get(replica.Depot)
			replicaCounts[depot.Site]++
			if replicaCounts[depot.Site] == 1 {
				usedSites = append(usedSites, depot.Site)
			}
			if replicaCounts[depot.Site] == len(extents) {
				completeSites = append(completeSites, depot.Site)
			}
		}
	}
	return usedSites, completeSites, err
}

// ChangePolicy applies one page that a client has asked for. Only the logs of formats 1 to 4 have such commands; see taskpages.go.
func (t *Transaction) ChangePolicy(command *pb.ChangePolicyCommand) (*pb.CommandResult, error) {
	request, caller := command.GetRequest(), t.Caller
	if t.Space == nil {
		caller = nil // catalog format 1 had neither permissions nor charges for policies
	}
	editor := t.NewPolicyEditor(caller, request.GetChange())
	root, err := editor.access.RequireEntry(string(request.GetPath()))
	if err != nil {
		return nil, err
	}
	page, err := editor.planPage(editor.scanFilesToChange(root, namespace.Walk{Start: string(request.GetCursor().GetPath())}), command.GetOnlineSites())
	whole, user := decodePolicyCost(request.GetCost()), caller.GetName()
	if err := cmp.Or(err, t.admitPolicyCost(user, t.Space, whole), t.admitPolicyCost(user, t.Space, page.cost)); err != nil {
		return nil, err
	}
	totals, rest := page.addToTotals(nil), whole.add(policyCost{page.cost.space.Negate(), -page.cost.quotaBytes})
	response := &pb.ChangePolicyResponse{Revision: uint64(t.Revision()), Files: totals.GetFiles(), Bytes: totals.GetBytes(), Cost: rest.encode()}
	if page.nextCursor != "" {
		response.NextCursor = &pb.ExtentCursor{Path: []byte(page.nextCursor)}
	}
	return &pb.CommandResult{Value: &pb.CommandResult_ChangePolicy{ChangePolicy: response}}, t.WritePolicies(page.listChanged())
}

// A user who has lost access to a file still pays for their addition to it. A trim without a count or sites withdraws that too.

// withdrawsHiddenAdditions reports whether the change covers files that the caller may not read.
func (e PolicyEditor) withdrawsHiddenAdditions() bool {
	return e.change.IsTrim && e.change.Replicas == 0 && len(e.change.Sites) == 0 && !e.reader.PredatesFormat(4)
}

// scanFilesToChange is [Access.ScanFiles], but also yields the unreadable files that a trim changes.
// It enters an unreadable directory only if the caller is charged for data in it, and then skips the other files there.
func (e PolicyEditor) scanFilesToChange(root namespace.Entry, walk namespace.Walk) core.Scan[namespace.File] {
	if !e.withdrawsHiddenAdditions() {
		return e.reader.ScanSelectedFiles(root, walk, func(entry namespace.Entry) (bool, error) { return true, e.access.CheckRead(entry) })
	}
	var hiddenRoot namespace.Entry // the last unreadable entry in a directory that the caller can list
	return e.reader.ScanSelectedFiles(root, walk, func(entry namespace.Entry) (bool, error) {
		isHidden := hiddenRoot.IsDirectory() && exnode.IsWithin(entry.Path, hiddenRoot.Path)
		if !isHidden && e.access.MayRead(entry) {
			return true, nil
		}
		isCharged, err := e.IsChargedFor(entry)
		if isHidden || err != nil {
			return isCharged, err
		} else if !isCharged {
			return false, e.access.CheckRead(entry)
		}
		hiddenRoot = entry
		return true, nil
	})
}

// IsChargedFor reports whether the caller has added replicas to a file, or pays for any data below a directory.
func (e PolicyEditor) IsChargedFor(entry namespace.Entry) (bool, error) {
	if entry.IsDirectory() {
		directory, err := e.reader.GetDirectory(entry.Directory)
		return err == nil && directory.Summary.Users[e.caller.GetName()].Account.DataBytes > 0, err
	}
	content, err := e.reader.RequireContent(entry.Content)
	return content.GetAddition(e.caller.GetName()).Replicas > 0, err
}
