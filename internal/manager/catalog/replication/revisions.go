package replication

import (
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// RequestRevisions orders the requests that have decided a content's policy with a task that reaches it later.
// A task's request has the task's start revision. All fields are zero before format 6.
type RequestRevisions struct {
	// Creation is the save of the content, or of the first of its predecessors. Save is the last one, or zero if that is the same.
	Creation, Save core.Revision
	// These are the last requests of each kind. Retention and MinReplicas also count a later save that has chosen them.
	Retention, MinReplicas, Augment, Trim core.Revision
	// IsPermanent means that the last request for a retention was "never". A save without a retention keeps it.
	IsPermanent bool
}

// GetLastSave returns the revision at which the content, or its attributes, were last saved.
func (r RequestRevisions) GetLastSave() core.Revision { return max(r.Creation, r.Save) }

// Inherit returns the revisions of a content that takes the place, and so the policy, of one with replaced.
func (r RequestRevisions) Inherit(replaced RequestRevisions) RequestRevisions {
	r.Save, r.Creation = r.GetLastSave(), max(1, min(r.Creation, replaced.Creation))
	r.MinReplicas, r.Augment, r.Trim = max(r.MinReplicas, replaced.MinReplicas), max(r.Augment, replaced.Augment), max(r.Trim, replaced.Trim)
	r.IsPermanent = r.IsPermanent || replaced.IsPermanent
	return r
}

func (r RequestRevisions) encode() *pb.RequestRevisions {
	if r == (RequestRevisions{}) {
		return nil
	}
	return &pb.RequestRevisions{
		Creation: uint64(r.Creation), Save: uint64(r.Save), Retention: uint64(r.Retention),
		MinReplicas: uint64(r.MinReplicas), Augment: uint64(r.Augment), Trim: uint64(r.Trim), IsPermanent: r.IsPermanent,
	}
}

func decodeRequestRevisions(message *pb.RequestRevisions) RequestRevisions {
	return RequestRevisions{
		Creation: core.Revision(message.GetCreation()), Save: core.Revision(message.GetSave()), Retention: core.Revision(message.GetRetention()),
		MinReplicas: core.Revision(message.GetMinReplicas()), Augment: core.Revision(message.GetAugment()), Trim: core.Revision(message.GetTrim()),
		IsPermanent: message.GetIsPermanent(),
	}
}
