package saving

import (
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/pending"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Claim is a client's statement that an allocation holds an extent.
type Claim struct {
	Key    exnode.ManageKey
	Length int64
	Digest exnode.Digest
}

// DepotClaims is what one depot must confirm.
type DepotClaims struct {
	// Unverified allocations need their digest, length and lease confirmed.
	Unverified []Claim
	// Verified allocations are write-once, so they need only their lease confirmed again.
	Verified []exnode.ManageKey
}

// ConfirmationPlan lists the replicas that the state machine will look for in
// a command's confirmation. The proposer must ask each depot about all of its
// claims, or leave the depot out of the confirmation.
type ConfirmationPlan struct {
	Revision core.Revision
	Depots   *replication.DepotTable
	MinLease time.Duration
	Policy   exnode.Policy
	Contents []uint64
	Claims   map[core.DepotNumber]*DepotClaims
	// DepotSets has the depots of each extent, so that the proposer can stop
	// waiting once every extent has enough confirmed replicas.
	DepotSets [][]core.DepotNumber

	replicaCount int // an extent without any counts as one
}

// NewConfirmationPlan returns a plan with nothing to confirm, under the default policy.
func (r *Reader) NewConfirmationPlan() *ConfirmationPlan {
	return &ConfirmationPlan{
		Revision: r.Revision(), Depots: r.Depots(), MinLease: r.Settings().MinLease,
		Policy: exnode.Policy{MinReplicas: r.Settings().DefaultReplicas}, Claims: map[core.DepotNumber]*DepotClaims{},
	}
}

func (p *ConfirmationPlan) addExtent(extent replication.Extent) {
	depots := make([]core.DepotNumber, len(extent.Replicas))
	p.DepotSets, p.replicaCount = append(p.DepotSets, depots), p.replicaCount+max(1, len(depots))
	for index, replica := range extent.Replicas {
		depots[index] = replica.Depot
		claims := p.Claims[replica.Depot]
		if claims == nil {
			claims = &DepotClaims{}
			p.Claims[replica.Depot] = claims
		}
		switch replica.State {
		case exnode.StateUnknown:
			claims.Unverified = append(claims.Unverified, Claim{Key: replica.Key, Length: extent.Length, Digest: extent.Digest})
		case exnode.StateVerified:
			claims.Verified = append(claims.Verified, replica.Key)
		}
	}
}

// AddContent adds listed extents of a content, merged with the extents that
// the command registers for it. Both are in order of offset.
func (p *ConfirmationPlan) addContent(id exnode.ContentID, listed core.Scan[replication.Extent], registered []replication.Extent) error {
	p.Contents = append(p.Contents, uint64(id))
	for extent, err := range listed {
		if err != nil {
			return err
		}
		for ; len(registered) > 0 && registered[0].Offset <= extent.Offset; registered = registered[1:] {
			if registered[0].HasSameBytes(extent) {
				extent.Replicas = append(extent.Replicas, registered[0].Replicas...)
			} else {
				p.addExtent(registered[0])
			}
		}
		p.addExtent(extent)
	}
	for _, extent := range registered {
		p.addExtent(extent)
	}
	return nil
}

// PlanSaveFiles lists the replicas to confirm for a SaveFiles command: the new
// ones, those already listed for the same extents, and all those of each file to commit.
func (r *Reader) PlanSaveFiles(request *pb.SaveFilesRequest, user string) (*ConfirmationPlan, error) {
	upload, err := r.RequireUpload(request.GetToken(), user)
	if err != nil {
		return nil, err
	}
	plan := r.NewConfirmationPlan()
	plan.Policy = getStrictestPolicy(upload, request.GetFiles())
	largestCount := 0
	for _, update := range request.GetFiles() {
		previousCount := plan.replicaCount
		if err := r.planFileUpdate(plan, upload, update); err != nil {
			return nil, err
		}
		if largestCount = max(largestCount, plan.replicaCount-previousCount); plan.replicaCount-largestCount > core.MaxCommandRows/2 {
			return nil, core.Reject(connect.CodeInvalidArgument, "the request's files, without the largest, have more than %d replicas; split it", core.MaxCommandRows/2)
		}
	}
	for number := range plan.Claims {
		if _, known := r.Depots().Get(number); !known {
			return nil, core.Reject(connect.CodeInvalidArgument, "a replica names unknown depot %d", number)
		}
	}
	return plan, nil
}

// PlanRepeatedSaveFiles is the plan for a request whose upload has ended. The catalog rejects
// it, unless it repeats one that took effect, which must then be as durable as its files require.
func (r *Reader) PlanRepeatedSaveFiles(request *pb.SaveFilesRequest) *ConfirmationPlan {
	plan := r.NewConfirmationPlan()
	if stated := getStrictestPolicy((pending.Upload{}), request.GetFiles()); stated.MinReplicas > 0 {
		plan.Policy = stated
	}
	return plan
}

func (r *Reader) planFileUpdate(plan *ConfirmationPlan, upload pending.Upload, update *pb.FileUpdate) error {
	extents, _ := replication.DecodeStoredExtents(update, upload.Generation) // the state machine reports invalid extents
	if commit := update.GetCommit(); commit.GetPrefixLength() > 0 {
		if err := plan.addContent(exnode.ContentID(commit.GetPrefixContentId()), r.scanPrefix(commit), nil); err != nil {
			return err
		}
	}
	content, found, err := r.GetPendingContent(upload.ID, string(update.GetPath()))
	switch {
	case !found || update.GetRestart():
		for _, extent := range extents {
			plan.addExtent(extent)
		}
		return err
	case update.GetCommit() != nil:
		return plan.addContent(content.ID, r.ScanExtents(content.ID, 0), extents)
	default:
		return plan.addContent(content.ID, r.scanSameOffsets(content.ID, extents), extents)
	}
}

// scanSameOffsets iterates over the extents of a content that start where one of others does.
func (r *Reader) scanSameOffsets(content exnode.ContentID, others []replication.Extent) core.Scan[replication.Extent] {
	return func(yield func(replication.Extent, error) bool) {
		for _, other := range others {
			extent, found, err := r.GetExtent(core.ExtentID{Content: content, Offset: other.Offset})
			if (found || err != nil) && !yield(extent, err) {
				return
			}
		}
	}
}

// PlanConcatenate lists the replicas to confirm for a Concatenate command.
func (r *Reader) PlanConcatenate(request *pb.ConcatenateRequest) (*ConfirmationPlan, error) {
	plan := r.NewConfirmationPlan()
	var extentCount int64
	for index, source := range request.GetSources() {
		content, found, err := r.GetContent(exnode.ContentID(source.GetContentId()))
		if index == 0 && found {
			plan.Policy = content.Policy
		}
		extentCount += content.ExtentCount
		if found && extentCount <= replication.MaxConcatenatedExtents {
			err = plan.addContent(content.ID, r.ScanExtents(content.ID, 0), nil)
		}
		if err != nil {
			return nil, err
		}
	}
	return plan, nil
}
