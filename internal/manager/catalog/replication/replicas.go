package replication

import (
	"bytes"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

func (t *Transaction) decodeReplicaReference(reference *pb.ReplicaReference) (Replica, error) {
	depot, found := t.depots.Get(core.DepotNumber(reference.GetDepotNumber()))
	if !found {
		return Replica{}, core.Reject(connect.CodeInvalidArgument, "depot %d is not registered", reference.GetDepotNumber())
	}
	manageKey, err := exnode.ParseBytes[exnode.ManageKey](reference.GetManageKey())
	return Replica{Depot: depot.Number, Key: manageKey, State: exnode.StateVerified}, err
}

// GetLiveExtent returns an extent with its content. It is not found once the file is replaced or removed.
func (r *Reader) GetLiveExtent(id core.ExtentID) (content Content, extent Extent, found bool, err error) {
	if content, found, err = r.GetContent(id.Content); found {
		extent, found, err = r.GetExtent(id)
	}
	return content, extent, found, err
}

// GetLapsedLeaseCount returns how many listed replicas have ever been lost to an expired lease.
func (r *Reader) GetLapsedLeaseCount() (int64, error) {
	count, _, err := rowstore.Get(&r.Rows, core.NewKey(core.TableLapsedLeases), core.DecodeInt64Value)
	return count, err
}

// replicaEditor changes the replicas of many extents. It reads and writes a
// content's record once for each run of its extents, and must be flushed at the end.
type replicaEditor struct {
	t       *Transaction
	content Content
}

// newReplicaEditor prefetches the rows that editing the extents of items looks up.
func newReplicaEditor[T any](t *Transaction, items []T, getExtent func(T) *pb.ExtentReference) (*replicaEditor, error) {
	if len(items) < MinPrefetchCount {
		return &replicaEditor{t: t}, nil
	}
	keys := make([][]byte, 0, 3*len(items))
	for _, item := range items {
		id := core.DecodeExtentReference(getExtent(item))
		keys = append(keys, core.NewKey(core.TableContent).WithContent(id.Content),
			core.NewKey(core.TableExtent).WithExtent(id), core.NewKey(core.TableUnsettled).WithExtent(id))
	}
	return &replicaEditor{t: t}, t.Rows.Prefetch(keys)
}

// editReplicas replaces the replicas of an extent by the result of edit, which
// may modify the list that it is given. It does nothing if the extent does not exist.
func (e *replicaEditor) editReplicas(reference *pb.ExtentReference, edit func(Content, Extent) []Replica) error {
	id := core.DecodeExtentReference(reference)
	if id.Content != e.content.ID {
		e.flush()
		content, found, err := e.t.GetContent(id.Content)
		e.content = content
		if !found {
			return err
		}
	}
	extent, found, err := e.t.GetExtent(id)
	if !found {
		return err
	}
	draft := extent
	draft.Replicas = slices.Clone(extent.Replicas)
	if replicas := edit(e.content, draft); !slices.Equal(replicas, extent.Replicas) {
		e.t.WriteReplicas(&e.content, extent, replicas)
	}
	return nil
}

func (e *replicaEditor) flush() {
	if e.content.Version == e.t.Revision() {
		e.t.WriteContent(&e.content)
	}
}

// MarkReplicas executes the command that records what depots have said of replicas. It delists the absent ones.
func (t *Transaction) MarkReplicas(command *pb.MarkReplicasCommand) error {
	lapseCount, err := t.GetLapsedLeaseCount()
	if err != nil {
		return err
	}
	editor := replicaEditor{t: t}
	defer editor.flush()
	for _, mark := range command.GetMarks() {
		replica, err := t.decodeReplicaReference(mark.GetReplica())
		if err != nil {
			return err
		}
		err = editor.editReplicas(mark.GetReplica().GetExtent(), func(_ Content, extent Extent) []Replica {
			index := extent.FindReplica(replica.Depot, replica.Key)
			if index < 0 {
				return extent.Replicas
			}
			if mark.GetLapsed() {
				lapseCount++
			}
			return setReplicaState(extent.Replicas, index, pbconv.DecodeReplicaState(mark.GetState()))
		})
		if err != nil {
			return err
		}
	}
	t.SetRow(core.NewKey(core.TableLapsedLeases), core.AppendInt64(nil, lapseCount))
	return nil
}

func setReplicaState(replicas []Replica, index int, state exnode.ReplicaState) []Replica {
	switch state {
	case exnode.StateAbsent:
		return slices.Delete(replicas, index, index+1)
	case exnode.StateVerified, exnode.StateCorrupt:
		replicas[index].State = state
	case exnode.StateUnknown:
		// A read error may be transient, so it never disqualifies the last source for repair.
		if slices.ContainsFunc(replicas, func(other Replica) bool { return other != replicas[index] && other.State == exnode.StateVerified }) {
			replicas[index].State = state
		}
	}
	return replicas
}

// AddReplicas executes the command that lists new copies. One that is no longer needed is queued to be freed.
func (t *Transaction) AddReplicas(command *pb.AddReplicasCommand) error {
	// A duplicate older than ResultPeriod would not be recognised, and could list a freed allocation again.
	validity := min(time.Duration(command.GetValidityNanos()), time.Duration(core.ResultPeriod))
	if age := t.Time().Sub(core.Time(command.GetTime())); age > validity {
		return core.Reject(connect.CodeAborted, "the new replicas were confirmed %v ago, the limit is %v", age, validity)
	}
	t.Confirmation = command.GetConfirmation()
	editor, err := newReplicaEditor(t, command.GetAdditions(), func(addition *pb.AddReplicasCommand_Addition) *pb.ExtentReference {
		return addition.GetReplica().GetExtent()
	})
	if err != nil {
		return err
	}
	defer editor.flush()
	for _, addition := range command.GetAdditions() {
		replica, err := t.decodeReplicaReference(addition.GetReplica())
		if err != nil {
			return err
		}
		isListed := false
		err = editor.editReplicas(addition.GetReplica().GetExtent(), func(content Content, extent Extent) []Replica {
			isListed = extent.FindReplica(replica.Depot, replica.Key) >= 0
			if isListed || !bytes.Equal(extent.Digest[:], addition.GetDigest()) || t.refusesNewReplicas(replica.Depot) {
				return extent.Replicas
			}
			if depot, _ := t.depots.Get(replica.Depot); addition.GetUnlessExcluded() && slices.Contains(content.Policy.ExcludedSites, depot.Site) && !t.PredatesFormat(4) {
				return extent.Replicas
			}
			isListed = true
			return append(extent.Replicas, replica)
		})
		if err != nil {
			return err
		}
		if !isListed {
			t.enqueueFree(replica)
		}
	}
	return nil
}

// RemoveReplicas executes the command that delists replicas, where the policy is unchanged and the survivors pass the health rule.
func (t *Transaction) RemoveReplicas(command *pb.RemoveReplicasCommand) error {
	if expiry := core.Time(command.GetExpiryTime()); expiry != 0 && t.Time() > expiry && !t.PredatesFormat(4) {
		return core.Reject(connect.CodeAborted, "the confirmation of the surviving replicas expired %v ago", t.Time().Sub(expiry))
	}
	editor, err := newReplicaEditor(t, command.GetRemovals(), (*pb.RemoveReplicasCommand_Removal).GetExtent)
	if err != nil {
		return err
	}
	defer editor.flush()
	for _, removal := range command.GetRemovals() {
		err := editor.editReplicas(removal.GetExtent(), func(content Content, extent Extent) []Replica {
			remaining := slices.DeleteFunc(slices.Clone(extent.Replicas), func(replica Replica) bool {
				return containsKey(removal.GetRemovedKeys(), replica.Key)
			})
			health := t.assessSurvivors(remaining, removal.GetSurvivorKeys())
			if uint64(content.PolicyVersion) != removal.GetPolicyVersion() || !health.Satisfies(content.Policy.MinReplicas) {
				return extent.Replicas
			}
			return remaining
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// assessSurvivors applies the health rule to those of replicas that survivorKeys names.
func (t *Transaction) assessSurvivors(replicas []Replica, survivorKeys [][]byte) exnode.Health {
	var survivors []exnode.Replica
	for _, replica := range replicas {
		if containsKey(survivorKeys, replica.Key) {
			depot, _ := t.depots.Get(replica.Depot)
			survivors = append(survivors, exnode.Replica{Depot: depot.Depot, State: replica.State})
		}
	}
	return exnode.AssessHealth(survivors, 0)
}

func containsKey(keys [][]byte, manageKey exnode.ManageKey) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, manageKey[:]) })
}

// MinPrefetchCount is the number of files and extents from which a prefetch is cheaper than their lookups.
const MinPrefetchCount = 32
