package replication

import (
	"fmt"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Extent is the stored form of an [exnode.Extent].
type Extent struct {
	core.ExtentID
	Length   int64
	Digest   exnode.Digest
	Replicas []Replica
}

// Replica is the stored form of an [exnode.Replica].
type Replica struct {
	Depot core.DepotNumber
	Key   exnode.ManageKey
	// State is what was last committed: verified, corrupt, absent, or unknown
	// if the depot never confirmed the digest. Reachability and leases are not stored.
	State exnode.ReplicaState
	Added core.Revision // at which the allocation was first listed
}

// End returns the offset of the first byte after the extent.
func (e Extent) End() int64 { return e.Offset + e.Length }

// HasSameBytes reports whether two extents have the same range and digest.
func (e Extent) HasSameBytes(other Extent) bool {
	return e.Offset == other.Offset && e.Length == other.Length && e.Digest == other.Digest
}

// FindReplica returns the index in e.Replicas of an allocation, or -1.
func (e Extent) FindReplica(depot core.DepotNumber, manageKey exnode.ManageKey) int {
	return slices.IndexFunc(e.Replicas, func(replica Replica) bool { return replica.Depot == depot && replica.Key == manageKey })
}

// Extents outnumber all other records, so they have a fixed binary layout:
// length and digest, then the depot, key, revision and state of each replica.
const (
	ExtentHeaderSize = 8 + exnode.HashSize
	ReplicaSize      = core.DepotNumberSize + exnode.KeySize + 8 + 1
)

// storedStates maps the state byte of a replica to its meaning.
var storedStates = []exnode.ReplicaState{exnode.StateUnknown, exnode.StateVerified, exnode.StateCorrupt, exnode.StateAbsent}

func (e Extent) encode() []byte {
	value := make([]byte, 0, ExtentHeaderSize+len(e.Replicas)*ReplicaSize)
	value = append(core.AppendInt64(value, e.Length), e.Digest[:]...)
	for _, replica := range e.Replicas {
		value = core.Key(value).WithDepot(replica.Depot).WithBytes(replica.Key[:]).WithUint64(uint64(replica.Added))
		value = append(value, byte(max(0, slices.Index(storedStates, replica.State))))
	}
	return value
}

func decodeExtent(suffix, value []byte) (Extent, error) {
	id := core.DecodeExtentID(suffix)
	if len(value) < ExtentHeaderSize || (len(value)-ExtentHeaderSize)%ReplicaSize != 0 {
		return Extent{}, fmt.Errorf("record of extent %+v has invalid length %d", id, len(value))
	}
	extent := Extent{ExtentID: id, Length: core.DecodeInt64(value), Digest: exnode.Digest(value[8:])}
	extent.Replicas = make([]Replica, 0, (len(value)-ExtentHeaderSize)/ReplicaSize)
	for field := range slices.Chunk(value[ExtentHeaderSize:], ReplicaSize) {
		stateIndex := int(field[ReplicaSize-1])
		if stateIndex >= len(storedStates) {
			return Extent{}, fmt.Errorf("record of extent %+v has invalid replica state %d", id, stateIndex)
		}
		extent.Replicas = append(extent.Replicas, Replica{
			Depot: core.DecodeDepotNumber(field),
			Key:   exnode.ManageKey(field[core.DepotNumberSize:]),
			Added: core.Revision(core.DecodeInt64(field[core.DepotNumberSize+exnode.KeySize:])),
			State: storedStates[stateIndex],
		})
	}
	return extent, nil
}

// GetExtent returns an extent. Extents outlive their content until they are
// collected, so only GetContent tells whether the file still exists.
func (r *Reader) GetExtent(id core.ExtentID) (Extent, bool, error) {
	return rowstore.Get(&r.Rows, core.NewKey(core.TableExtent).WithExtent(id), decodeExtent)
}

// ScanExtents iterates in order over the extents of a content that start at or after offset.
func (r *Reader) ScanExtents(content exnode.ContentID, offset int64) core.Scan[Extent] {
	start := core.NewKey(core.TableExtent).WithExtent(core.ExtentID{Content: content, Offset: offset})
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableExtent).WithContent(content)).StartAt(start), decodeExtent)
}

// GetExtentBefore returns the last extent of a content that starts before offset.
func (r *Reader) GetExtentBefore(content exnode.ContentID, offset int64) (Extent, bool, error) {
	end := core.NewKey(core.TableExtent).WithExtent(core.ExtentID{Content: content, Offset: offset})
	return rowstore.GetFirst(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableExtent).WithContent(content)).EndBefore(end).InReverse(), decodeExtent)
}

// WriteReplicas gives a stored extent a new replica list, which must not share
// its array with extent.Replicas and must name only registered depots. It
// maintains the depot index, the counters and the unsettled set, and queues
// the delisted allocations to be freed. It also raises content.Version, so the
// caller must call WriteContent after its last change to the content.
func (t *Transaction) WriteReplicas(content *Content, extent Extent, replicas []Replica) {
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
			replicas[index].Added = t.Revision()
			t.indexReplica(extent, replicas[index])
		}
	}
	t.SetRow(core.NewKey(core.TableExtent).WithExtent(extent.ExtentID), updated.encode())
	content.Version = t.Revision()
	if !content.IsPending() {
		t.UpdateUnsettled(content, updated)
	}
}

// InsertExtent adds an extent to a content. The caller must call WriteContent afterwards.
func (t *Transaction) InsertExtent(content *Content, extent Extent) {
	for _, replica := range extent.Replicas {
		t.indexReplica(extent, replica)
	}
	t.SetNewRow(core.NewKey(core.TableExtent).WithExtent(extent.ExtentID), extent.encode())
	t.Counts.Extents++
	t.InsertedBytes += extent.Length
	content.Size += extent.Length
	content.ExtentCount++
	content.Version = t.Revision()
}

// DeleteExtent deletes an extent of a removed content, without freeing its allocations.
func (t *Transaction) DeleteExtent(extent Extent) {
	for _, replica := range extent.Replicas {
		t.unindexReplica(extent, replica)
	}
	t.DeleteRow(core.NewKey(core.TableExtent).WithExtent(extent.ExtentID))
	t.DeleteRow(core.NewKey(core.TableUnsettled).WithExtent(extent.ExtentID))
	t.Counts.Extents--
}

func (t *Transaction) indexReplica(extent Extent, replica Replica) {
	t.SetNewRow(encodeIndexKey(replica.Depot, IndexRow{extent.ExtentID, replica.Key}), nil)
	t.countReplica(replica, extent.Length, 1)
}

func (t *Transaction) unindexReplica(extent Extent, replica Replica) {
	t.DeleteKnownRow(encodeIndexKey(replica.Depot, IndexRow{extent.ExtentID, replica.Key}))
	t.countReplica(replica, extent.Length, -1)
}

// MoveExtents gives contiguous extents to content, with the first at offset zero.
func (t *Transaction) MoveExtents(extents []Extent, content *Content) {
	for _, extent := range extents {
		t.DeleteExtent(extent)
		extent.ExtentID = core.ExtentID{Content: content.ID, Offset: extent.Offset - extents[0].Offset}
		t.InsertExtent(content, extent)
		t.UpdateUnsettled(content, extent)
		t.InsertedBytes -= extent.Length // these bytes use none of the upload's reservation
	}
}

// MaxConcatenatedExtents bounds the work of one command. At 64 MiB each, it is 8 TiB.
const MaxConcatenatedExtents = 1 << 17

// ExtentReader looks up many contents and extents in one view. It keeps its last content and its position, so lookups in ascending
// order, as of files that were saved together, cost little more than a scan. It does not see later writes, and is not safe for concurrent use.
type ExtentReader struct {
	content  Content
	Contents *rowstore.Cursor[Content]
	extents  *rowstore.Cursor[Extent]
}

// NewExtentReader returns a reader, which must be closed before the view.
func (r *Reader) NewExtentReader() *ExtentReader {
	return &ExtentReader{
		Contents: rowstore.NewCursor(&r.Rows, DecodeContent),
		extents:  rowstore.NewCursor(&r.Rows, decodeExtent),
	}
}

// GetLiveExtent is like [View.GetLiveExtent].
func (r *ExtentReader) GetLiveExtent(id core.ExtentID) (content Content, extent Extent, found bool, err error) {
	if r.content.ID != id.Content {
		if r.content, found, err = r.Contents.Get(core.NewKey(core.TableContent).WithContent(id.Content)); !found {
			return content, extent, false, err
		}
	}
	extent, found, err = r.extents.Get(core.NewKey(core.TableExtent).WithExtent(id))
	return r.content, extent, found, err
}

// ScanSavedExtents is like [View.ScanExtents] for a content. It saves a seek past the last extent,
// unless the content is pending: that may have gaps, so its size is not its end.
func (r *ExtentReader) ScanSavedExtents(content Content, offset int64) core.Scan[Extent] {
	return func(yield func(Extent, error) bool) {
		prefix := core.NewKey(core.TableExtent).WithContent(content.ID)
		for next := offset; next < content.Size || content.IsPending(); {
			extent, found, err := r.extents.Seek(core.NewKey(core.TableExtent).WithExtent(core.ExtentID{Content: content.ID, Offset: next}), prefix)
			if err != nil {
				yield(extent, err)
			}
			if !found || !yield(extent, nil) {
				return
			}
			next = extent.End()
		}
	}
}

// Close releases the reader.
func (r *ExtentReader) Close() {
	r.Contents.Close()
	r.extents.Close()
}
