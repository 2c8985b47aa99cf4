package catalog

import (
	"fmt"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// ExtentID names an extent.
type ExtentID struct {
	Content exnode.ContentID
	Offset  int64
}

// Extent is the stored form of an [exnode.Extent].
type Extent struct {
	ExtentID
	Length   int64
	Digest   exnode.Digest
	Replicas []Replica
}

// Replica is the stored form of an [exnode.Replica].
type Replica struct {
	Depot DepotNumber
	Key   exnode.ManageKey
	// State is what was last committed: verified, corrupt, absent, or unknown
	// if the depot never confirmed the digest. Reachability and leases are not stored.
	State exnode.ReplicaState
	Added Revision // at which the allocation was first listed
}

// End returns the offset of the first byte after the extent.
func (e Extent) End() int64 { return e.Offset + e.Length }

// hasSameBytes reports whether two extents have the same range and digest.
func (e Extent) hasSameBytes(other Extent) bool {
	return e.Offset == other.Offset && e.Length == other.Length && e.Digest == other.Digest
}

// FindReplica returns the index in e.Replicas of an allocation, or -1.
func (e Extent) FindReplica(depot DepotNumber, manageKey exnode.ManageKey) int {
	return slices.IndexFunc(e.Replicas, func(replica Replica) bool { return replica.Depot == depot && replica.Key == manageKey })
}

// Extents outnumber all other records, so they have a fixed binary layout:
// length and digest, then the depot, key, revision and state of each replica.
const (
	extentHeaderSize = 8 + exnode.HashSize
	replicaSize      = depotNumberSize + exnode.KeySize + 8 + 1
)

// storedStates maps the state byte of a replica to its meaning.
var storedStates = []exnode.ReplicaState{exnode.StateUnknown, exnode.StateVerified, exnode.StateCorrupt, exnode.StateAbsent}

func (e Extent) encode() []byte {
	value := make([]byte, 0, extentHeaderSize+len(e.Replicas)*replicaSize)
	value = append(appendInt64(value, e.Length), e.Digest[:]...)
	for _, replica := range e.Replicas {
		value = key(value).withDepot(replica.Depot).withBytes(replica.Key[:]).withUint64(uint64(replica.Added))
		value = append(value, byte(max(0, slices.Index(storedStates, replica.State))))
	}
	return value
}

func decodeExtent(suffix, value []byte) (Extent, error) {
	id := decodeExtentID(suffix)
	if len(value) < extentHeaderSize || (len(value)-extentHeaderSize)%replicaSize != 0 {
		return Extent{}, fmt.Errorf("record of extent %+v has invalid length %d", id, len(value))
	}
	extent := Extent{ExtentID: id, Length: decodeInt64(value), Digest: exnode.Digest(value[8:])}
	extent.Replicas = make([]Replica, 0, (len(value)-extentHeaderSize)/replicaSize)
	for field := range slices.Chunk(value[extentHeaderSize:], replicaSize) {
		stateIndex := int(field[replicaSize-1])
		if stateIndex >= len(storedStates) {
			return Extent{}, fmt.Errorf("record of extent %+v has invalid replica state %d", id, stateIndex)
		}
		extent.Replicas = append(extent.Replicas, Replica{
			Depot: decodeDepotNumber(field),
			Key:   exnode.ManageKey(field[depotNumberSize:]),
			Added: Revision(decodeInt64(field[depotNumberSize+exnode.KeySize:])),
			State: storedStates[stateIndex],
		})
	}
	return extent, nil
}

// GetExtent returns an extent. Extents outlive their content until they are
// collected, so only GetContent tells whether the file still exists.
func (r *reader) GetExtent(id ExtentID) (Extent, bool, error) {
	return rowstore.Get(&r.rows, newKey(tableExtent).withExtent(id), decodeExtent)
}

// ScanExtents iterates in order over the extents of a content that start at or after offset.
func (r *reader) ScanExtents(content exnode.ContentID, offset int64) Scan[Extent] {
	start := newKey(tableExtent).withExtent(ExtentID{content, offset})
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableExtent).withContent(content)).StartAt(start), decodeExtent)
}

// GetExtentBefore returns the last extent of a content that starts before offset.
func (r *reader) GetExtentBefore(content exnode.ContentID, offset int64) (Extent, bool, error) {
	end := newKey(tableExtent).withExtent(ExtentID{content, offset})
	return rowstore.GetFirst(&r.rows, rowstore.WithPrefix(newKey(tableExtent).withContent(content)).EndBefore(end).InReverse(), decodeExtent)
}

// writeReplicas gives a stored extent a new replica list, which must not share
// its array with extent.Replicas and must name only registered depots. It
// maintains the depot index, the counters and the unsettled set, and queues
// the delisted allocations to be freed. It also raises content.Version, so the
// caller must call writeContent after its last change to the content.
func (t *transaction) writeReplicas(content *Content, extent Extent, replicas []Replica) {
	updated := extent
	updated.Replicas = replicas
	for _, replica := range extent.Replicas {
		if updated.FindReplica(replica.Depot, replica.Key) < 0 {
			t.unindexReplica(extent, replica)
			t.enqueueFree(replica)
		}
	}
	for index, replica := range replicas {
		if extent.FindReplica(replica.Depot, replica.Key) < 0 {
			replicas[index].Added = t.revision
			t.indexReplica(extent, replicas[index])
		}
	}
	t.setRow(newKey(tableExtent).withExtent(extent.ExtentID), updated.encode())
	content.Version = t.revision
	if !content.IsPending() {
		t.updateUnsettled(content, updated)
	}
}

// insertExtent adds an extent to a content. The caller must call writeContent afterwards.
func (t *transaction) insertExtent(content *Content, extent Extent) {
	for _, replica := range extent.Replicas {
		t.indexReplica(extent, replica)
	}
	t.setNewRow(newKey(tableExtent).withExtent(extent.ExtentID), extent.encode())
	t.counters.Extents++
	t.insertedBytes += extent.Length
	content.Size += extent.Length
	content.ExtentCount++
	content.Version = t.revision
}

// deleteExtent deletes an extent of a removed content, without freeing its allocations.
func (t *transaction) deleteExtent(extent Extent) {
	for _, replica := range extent.Replicas {
		t.unindexReplica(extent, replica)
	}
	t.deleteRow(newKey(tableExtent).withExtent(extent.ExtentID))
	t.deleteRow(newKey(tableUnsettled).withExtent(extent.ExtentID))
	t.counters.Extents--
}

func (t *transaction) indexReplica(extent Extent, replica Replica) {
	t.setNewRow(encodeIndexKey(replica.Depot, IndexRow{extent.ExtentID, replica.Key}), nil)
	t.countReplica(replica, extent.Length, 1)
}

func (t *transaction) unindexReplica(extent Extent, replica Replica) {
	t.deleteKnownRow(encodeIndexKey(replica.Depot, IndexRow{extent.ExtentID, replica.Key}))
	t.countReplica(replica, extent.Length, -1)
}
