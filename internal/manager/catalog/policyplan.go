package catalog

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// policyBatchSize bounds the files and extents that one command reads.
const policyBatchSize = 4096

// PolicyEditor applies one caller's change to the policies of files. It writes nothing.
type PolicyEditor struct {
	reader *reader
	caller *pb.Caller
	access *Access
	change PolicyChange

	ifVersion *uint64
}

// NewPolicyEditor returns the editor for a change. A nil caller is a manager, which may change any file.
func (r *reader) NewPolicyEditor(caller *pb.Caller, change *pb.PolicyChange) PolicyEditor {
	ifVersion := cmp.Or(change, &pb.PolicyChange{}).IfVersion
	return PolicyEditor{reader: r, caller: caller, access: r.NewAccess(caller), change: DecodePolicyChange(change), ifVersion: ifVersion}
}

func (e PolicyEditor) mayWrite(file File) bool {
	return e.access.MayWrite(file.Entry)
}

// IsInEffect reports whether a file's policy still includes the change.
func (e PolicyEditor) IsInEffect(file File) bool {
	file.Content = file.withoutRulePins()
	return e.change.IsInEffect(file.Policy) || e.change.IsTrim && !e.mayWrite(file) && e.change.isWithdrawn(file.Content, e.caller.GetName())
}

// editFile returns a file's content with the change applied. The file is without its rules' pins, which add ruleSites.
func (e PolicyEditor) editFile(file File, onlineSites, ruleSites []exnode.Site) (_ Content, err error) {
	if e.change.isPolicySet() {
		return e.setFilePolicy(file, onlineSites)
	}
	var usedSites, completeSites []exnode.Site
	if len(e.change.Sites) > 0 {
		if usedSites, completeSites, err = e.reader.sampleSites(file.ID); err != nil {
			return Content{}, err
		}
		usedSites, completeSites = exnode.SubtractSites(usedSites, ruleSites), append(completeSites, ruleSites...)
	}
	var policy exnode.Policy
	switch isWriter, user := e.mayWrite(file), e.caller.GetName(); {
	case e.change.IsTrim && isWriter:
		var awaitedSites []exnode.Site
		if offlineSites := exnode.SubtractSites(usedSites, onlineSites); len(offlineSites) > 0 && !e.reader.predatesFormat(4) {
			depotCounts := e.reader.depots.CountUndrainedBySite()
			awaitedSites = slices.DeleteFunc(offlineSites, func(site exnode.Site) bool { return depotCounts[site] == 0 })
		}
		policy, err = e.change.trimPolicy(file.Policy, usedSites, onlineSites, awaitedSites)
	case e.change.IsTrim:
		policy, err = e.change.withdrawAddition(file.Content, user)
	case isWriter:
		policy, err = e.change.augmentPolicy(file.Policy, completeSites, onlineSites)
	default:
		policy, err = e.change.augmentAsReader(file.Content, user, completeSites, onlineSites)
	}
	content := file.Content
	if e.reader.predatesFormat(4) || e.change.IsTrim && e.mayWrite(file) {
		content.setPolicy(policy, e.caller.GetName())
	} else {
		content.setSharedPolicy(policy, e.caller.GetName(), e.change)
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
	return &pb.PolicyCost{Space: encodeDemand(c.space), QuotaBytes: c.quotaBytes}
}

func decodePolicyCost(message *pb.PolicyCost) policyCost {
	return policyCost{decodeDemand(message.GetSpace()), message.GetQuotaBytes()}
}

// admitPolicyCost fails unless cost fits space and the quota of user.
func (r *reader) admitPolicyCost(user string, space *pb.ClusterSpace, cost policyCost) error {
	return cmp.Or(r.checkQuota(user, account{dataBytes: cost.quotaBytes}), r.admitChange(space, cost.space))
}

// policyEdit is a change as applied to one file.
type policyEdit struct {
	before, after Content
	isChanged     bool
}

// policyPage is a change as applied to the files that one command can take.
type policyPage struct {
	edits      []policyEdit
	cost       policyCost
	nextCursor string // empty on the last page
}

func (p policyPage) listChanged() (contents []Content) {
	for _, edit := range p.edits {
		if edit.isChanged {
			contents = append(contents, edit.after)
		}
	}
	return contents
}

func (e PolicyEditor) planPage(files Scan[File], onlineSiteNames []string) (page policyPage, _ error) {
	onlineSites := pbconv.ConvertStrings[exnode.Site](onlineSiteNames)
	var rowCount int64
	for file, err := range files {
		if err != nil {
			return page, err
		}
		if rowCount >= int64(e.reader.shrinkBatch(policyBatchSize)) {
			page.nextCursor = file.Path
			break
		}
		edit, err := e.planFile(file, onlineSites)
		if err != nil {
			return page, err
		}
		rowCount, page.edits = rowCount+1+file.ExtentCount, append(page.edits, edit)
	}
	var pageCharges charges
	for _, content := range page.listChanged() {
		pageCharges.replaceCharge(&content, content.getCharge())
	}
	page.cost = policyCost{pageCharges.space.live, pageCharges.accounts[e.caller.GetName()].dataBytes}
	return page, nil
}

func (e PolicyEditor) planFile(file File, onlineSites []exnode.Site) (policyEdit, error) {
	if e.ifVersion != nil {
		if err := e.reader.checkVersionCondition(file.Path, file.PolicyVersion, exnode.Version(*e.ifVersion)); err != nil {
			return policyEdit{}, err
		}
	}
	content, err := e.editFile(File{file.withoutRulePins(), file.Entry}, onlineSites, file.Policy.RuleSites)
	if err != nil && !e.access.Permits(RightReach, file.Entry) { // the message has its path
		err = e.access.CheckRead(file.Entry)
	}
	user := e.caller.GetName()
	hasSamePins := len(content.getAddition(user).PinnedSites) == len(file.getAddition(user).PinnedSites)
	isChanged := !isSamePlacement(content.Policy, file.Policy.WithoutRules()) || !hasSamePins && !e.reader.predatesFormat(4)
	isChanged = isChanged || content.Policy.MinReplicas != file.Policy.MinReplicas || content.ExpiresAt != file.ExpiresAt
	return policyEdit{before: file.Content, after: e.reader.restoreRulePins(content, file.Content), isChanged: isChanged}, err
}

func isSamePlacement(a, b exnode.Policy) bool {
	return a.TargetReplicas == b.TargetReplicas && slices.Equal(a.PinnedSites, b.PinnedSites) && slices.Equal(a.ExcludedSites, b.ExcludedSites)
}

// sampleSites returns the sites that hold any, and all, of a content's first extents.
func (r *reader) sampleSites(content exnode.ContentID) (usedSites, completeSites []exnode.Site, err error) {
	extents, _, err := Collect(r.ScanExtents(content, 0), policyBatchSize)
	replicaCounts := map[exnode.Site]int{}
	for _, extent := range extents {
		for _, replica := range extent.Replicas {
			depot, _ := r.depots.Get(replica.Depot)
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

// changePolicy applies one page that a client has asked for. Only the logs of formats 1 to 4 have such commands; see taskpages.go.
func (t *transaction) changePolicy(command *pb.ChangePolicyCommand) (*pb.CommandResult, error) {
	request, caller := command.GetRequest(), t.caller
	if t.space == nil {
		caller = nil // catalog format 1 had neither permissions nor charges for policies
	}
	editor := t.NewPolicyEditor(caller, request.GetChange())
	root, err := editor.access.RequireEntry(string(request.GetPath()))
	if err != nil {
		return nil, err
	}
	page, err := editor.planPage(editor.scanFilesToChange(root, Walk{Start: string(request.GetCursor().GetPath())}), command.GetOnlineSites())
	whole, user := decodePolicyCost(request.GetCost()), caller.GetName()
	if err := cmp.Or(err, t.admitPolicyCost(user, t.space, whole), t.admitPolicyCost(user, t.space, page.cost)); err != nil {
		return nil, err
	}
	totals, rest := page.addToTotals(nil), whole.add(policyCost{page.cost.space.Negate(), -page.cost.quotaBytes})
	response := &pb.ChangePolicyResponse{Revision: uint64(t.revision), Files: totals.GetFiles(), Bytes: totals.GetBytes(), Cost: rest.encode()}
	if page.nextCursor != "" {
		response.NextCursor = &pb.ExtentCursor{Path: []byte(page.nextCursor)}
	}
	return &pb.CommandResult{Value: &pb.CommandResult_ChangePolicy{ChangePolicy: response}}, t.writePolicies(page.listChanged())
}

// writePolicies stores contents whose policy has changed.
func (t *transaction) writePolicies(contents []Content) error {
	for _, content := range contents {
		content.Version, content.PolicyVersion = t.revision, t.revision
		t.writeContent(&content)
	}
	return t.reassessChanged(contents)
}
