package catalog

import (
	"bytes"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// EncodeReference names the extent in a command.
func (id ExtentID) EncodeReference() *pb.ExtentReference {
	return &pb.ExtentReference{ContentId: uint64(id.Content), Offset: id.Offset}
}

// EncodeReplicaReference names one replica of the extent in a command.
func (id ExtentID) EncodeReplicaReference(depot DepotNumber, manageKey exnode.ManageKey) *pb.ReplicaReference {
	return &pb.ReplicaReference{Extent: id.EncodeReference(), DepotNumber: uint32(depot), ManageKey: manageKey[:]}
}

func decodeExtentReference(reference *pb.ExtentReference) ExtentID {
	return ExtentID{Content: exnode.ContentID(reference.GetContentId()), Offset: reference.GetOffset()}
}

func (t *transaction) decodeReplicaReference(reference *pb.ReplicaReference) (Replica, error) {
	depot, found := t.depots.Get(DepotNumber(reference.GetDepotNumber()))
	if !found {
		return Replica{}, reject(connect.CodeInvalidArgument, "depot %d is not registered", reference.GetDepotNumber())
	}
	manageKey, err := exnode.ParseBytes[exnode.ManageKey](reference.GetManageKey())
	return Replica{Depot: depot.Number, Key: manageKey, State: exnode.StateVerified}, err
}

// GetLiveExtent returns an extent with its content. It is not found once the file is replaced or removed.
func (r *reader) GetLiveExtent(id ExtentID) (content Content, extent Extent, found bool, err error) {
	if content, found, err = r.GetContent(id.Content); found {
		extent, found, err = r.GetExtent(id)
	}
	return content, extent, found, err
}

// HasSameDirectory reports whether two contents are in one directory, and so are both live or both removed.
func (c Content) HasSameDirectory(other Content) bool { return c.directory == other.directory }

// GetLapsedLeaseCount returns how many listed replicas have ever been lost to an expired lease.
func (r *reader) GetLapsedLeaseCount() (int64, error) {
	count, _, err := rowstore.Get(&r.rows, newKey(tableLapsedLeases), decodeInt64Value)
	return count, err
}

// replicaEditor changes the replicas of many extents. It reads and writes a
// content's record once for each run of its extents, and must be flushed at the end.
type replicaEditor struct {
	t       *transaction
	content Content
}

// newReplicaEditor prefetches the rows that editing the extents of items looks up.
func newReplicaEditor[T any](t *transaction, items []T, getExtent func(T) *pb.ExtentReference) (*replicaEditor, error) {
	if len(items) < minPrefetchCount {
		return &replicaEditor{t: t}, nil
	}
	keys := make([][]byte, 0, 3*len(items))
	for _, item := range items {
		id := decodeExtentReference(getExtent(item))
		keys = append(keys, newKey(tableContent).withContent(id.Content),
			newKey(tableExtent).withExtent(id), newKey(tableUnsettled).withExtent(id))
	}
	return &replicaEditor{t: t}, t.rows.Prefetch(keys)
}

// editReplicas replaces the replicas of an extent by the result of edit, which
// may modify the list that it is given. It does nothing if the extent does not exist.
func (e *replicaEditor) editReplicas(reference *pb.ExtentReference, edit func(Content, Extent) []Replica) error {
	id := decodeExtentReference(reference)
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
		e.t.writeReplicas(&e.content, extent, replicas)
	}
	return nil
}

func (e *replicaEditor) flush() {
	if e.content.Version == e.t.revision {
		e.t.writeContent(&e.content)
	}
}

func (t *transaction) markReplicas(command *pb.MarkReplicasCommand) error {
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
	t.setRow(newKey(tableLapsedLeases), appendInt64(nil, lapseCount))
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

func (t *transaction) addReplicas(command *pb.AddReplicasCommand) error {
	// A duplicate older than resultPeriod would not be recognised, and could list a freed allocation again.
	validity := min(time.Duration(command.GetValidityNanos()), time.Duration(resultPeriod))
	if age := t.time.Sub(Time(command.GetTime())); age > validity {
		return reject(connect.CodeAborted, "the new replicas were confirmed %v ago, the limit is %v", age, validity)
	}
	t.confirmation = command.GetConfirmation()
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
			if depot, _ := t.depots.Get(replica.Depot); addition.GetUnlessExcluded() && slices.Contains(content.Policy.ExcludedSites, depot.Site) && !t.predatesFormat(4) {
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

func (t *transaction) removeReplicas(command *pb.RemoveReplicasCommand) error {
	if expiry := Time(command.GetExpiryTime()); expiry != 0 && t.time > expiry && !t.predatesFormat(4) {
		return reject(connect.CodeAborted, "the confirmation of the surviving replicas expired %v ago", t.time.Sub(expiry))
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
func (t *transaction) assessSurvivors(replicas []Replica, survivorKeys [][]byte) exnode.Health {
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
