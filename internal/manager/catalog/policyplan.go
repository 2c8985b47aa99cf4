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
}

// NewPolicyEditor returns the editor for a change. A nil caller is a manager, which may change any file.
func (r *reader) NewPolicyEditor(caller *pb.Caller, change *pb.PolicyChange) PolicyEditor {
	return PolicyEditor{reader: r, caller: caller, access: r.NewAccess(caller), change: DecodePolicyChange(change)}
}

func (e PolicyEditor) mayWrite(file File) bool {
	return e.access.MayWrite(file.Entry)
}

// IsInEffect reports whether a file's policy still includes the change.
func (e PolicyEditor) IsInEffect(file File) bool {
	return e.change.IsInEffect(file.Policy) || e.change.IsTrim && !e.mayWrite(file) && e.change.isWithdrawn(file.Content, e.caller.GetName())
}

// editFile returns a file's content with the change applied.
func (e PolicyEditor) editFile(file File, onlineSites []exnode.Site) (_ Content, err error) {
	var usedSites, completeSites []exnode.Site
	if len(e.change.Sites) > 0 {
		if usedSites, completeSites, err = e.reader.sampleSites(file.ID); err != nil {
			return Content{}, err
		}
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

// PlanPolicyChange returns the result of a caller's command, and the contents that it would change,
// with their new policies. It fails unless the whole change fits space and the caller's quota.
func (r *reader) PlanPolicyChange(command *pb.ChangePolicyCommand, caller *pb.Caller, space *pb.ClusterSpace) (*pb.ChangePolicyResponse, []Content, error) {
	request := command.GetRequest()
	response, changed, err := r.planPolicyPage(command, caller)
	if err != nil {
		return nil, nil, err
	}
	var pageCharges charges
	for _, content := range changed {
		pageCharges.replaceCharge(&content, content.getCharge())
	}
	page := policyCost{pageCharges.space.live, pageCharges.accounts[caller.GetName()].dataBytes}
	whole := policyCost{decodeDemand(request.GetCost().GetSpace()), request.GetCost().GetQuotaBytes()}
	if request.GetDryRun() {
		whole = whole.add(page)
		response.Cost = whole.encode()
	} else {
		response.Cost = whole.add(policyCost{page.space.Negate(), -page.quotaBytes}).encode()
	}
	// The page is checked by itself too, because the cost of the whole comes from the client.
	for _, cost := range []policyCost{whole, page} {
		if err := cmp.Or(r.checkQuota(caller.GetName(), account{dataBytes: cost.quotaBytes}), r.admitChange(space, cost.space)); err != nil {
			return nil, nil, err
		}
	}
	return response, changed, nil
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

func (r *reader) planPolicyPage(command *pb.ChangePolicyCommand, caller *pb.Caller) (*pb.ChangePolicyResponse, []Content, error) {
	request := command.GetRequest()
	access := r.NewAccess(caller)
	root, err := access.RequireEntry(string(request.GetPath()))
	if err != nil {
		return nil, nil, err
	}
	editor, onlineSites := r.NewPolicyEditor(caller, request.GetChange()), pbconv.ConvertStrings[exnode.Site](command.GetOnlineSites())
	response := &pb.ChangePolicyResponse{Revision: uint64(r.revision)}
	var changed []Content
	var rowCount int64
	for file, err := range editor.scanFilesToChange(root, string(request.GetCursor().GetPath())) {
		if err != nil {
			return nil, nil, err
		}
		if rowCount >= policyBatchSize {
			response.NextCursor = &pb.ExtentCursor{Path: []byte(file.Path)}
			break
		}
		if change := request.GetChange(); change != nil && change.IfVersion != nil {
			if err := r.checkVersionCondition(file.Path, file.PolicyVersion, exnode.Version(change.GetIfVersion())); err != nil {
				return nil, nil, err
			}
		}
		content, err := editor.editFile(file, onlineSites)
		if err != nil && !access.Permits(RightReach, file.Entry) { // the message has its path
			err = access.CheckRead(file.Entry)
		}
		if err != nil {
			return nil, nil, err
		}
		rowCount += 1 + file.ExtentCount
		response.Files++
		response.Bytes += file.Size
		hasSamePins := len(content.getAddition(caller.GetName()).PinnedSites) == len(file.getAddition(caller.GetName()).PinnedSites)
		if !isSamePlacement(content.Policy, file.Policy) || !hasSamePins && !r.predatesFormat(4) {
			changed = append(changed, content)
		}
	}
	return response, changed, nil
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

func (t *transaction) changePolicy(command *pb.ChangePolicyCommand) (*pb.CommandResult, error) {
	caller := t.caller
	if t.space == nil {
		caller = nil // catalog format 1 had neither permissions nor charges for policies
	}
	response, changed, err := t.PlanPolicyChange(command, caller, t.space)
	if err != nil {
		return nil, err
	}
	for _, content := range changed {
		content.Version, content.PolicyVersion = t.revision, t.revision
		t.writeContent(&content)
	}
	return &pb.CommandResult{Value: &pb.CommandResult_ChangePolicy{ChangePolicy: response}}, t.reassessChanged(changed)
}
