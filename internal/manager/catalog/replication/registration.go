package replication

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// An allocation may be listed only once: if it were listed again after being
// delisted, the free that is already queued would destroy a counted replica.
//
// A manage key is derived from an upload generation, a path and an offset, and its
// allocation has one digest. So only a registration that repeats all four can
// name it again, and a record per such tuple, kept until the generation ends, does the
// work of a table of all allocations. The record is a list of key prefixes.

// KeyPrefixSize is the length of those prefixes, and of that of the digest in a record's key.
const KeyPrefixSize = 8

func encodeGenerationKey(generation uint64) core.Key {
	return core.NewKey(core.TableRegistration).WithUint64(generation)
}

// EncodeRegistrationPrefix returns the key of a registration's record, without the digest that ends it.
func EncodeRegistrationPrefix(generation uint64, path string, offset int64) core.Key {
	return encodeGenerationKey(generation).WithString(path).WithString("\x00").WithUint64(uint64(offset))
}

// DeleteRegistrations deletes the records of a generation that has ended.
func (t *Transaction) DeleteRegistrations(generation uint64) error {
	keys := rowstore.WithPrefix(encodeGenerationKey(generation))
	suffixes, more, err := core.Collect(rowstore.ScanRange(&t.Rows, keys, rowstore.DecodeKeySuffix), core.BatchLimit)
	if more {
		t.DeleteRange(keys)
		return nil
	}
	for _, suffix := range suffixes {
		t.DeleteRow(core.NewKey(core.TableRegistration).WithString(suffix))
	}
	return err
}

// Registration is a validated change to one extent of a pending content.
type Registration struct {
	listed    *Extent // nil if the extent is new
	Updated   Extent
	refused   []Replica // new replicas on draining depots, which are freed
	recordKey core.Key
	record    []byte
}

// PrepareRegistrations checks extents, which are in order of offset, against
// those already registered for content. It writes nothing.
func (t *Transaction) PrepareRegistrations(generation uint64, content *Content, extents []Extent, confirmed *Confirmation) ([]Registration, error) {
	registrations := make([]Registration, len(extents))
	// Going backwards, the last registered extent that starts before the end of
	// this one stays the same for a whole run of new extents.
	var previous Extent
	hasPrevious := content.ExtentCount > 0
	for index, extent := range slices.Backward(extents) {
		var err error
		if hasPrevious && (index == len(extents)-1 || previous.Offset >= extent.End()) {
			if previous, hasPrevious, err = t.GetExtentBefore(content.ID, extent.End()); err != nil {
				return nil, err
			}
		}
		extent.Content = content.ID
		change := &registrations[index]
		change.recordKey = EncodeRegistrationPrefix(generation, content.Path, extent.Offset).WithBytes(extent.Digest[:KeyPrefixSize])
		if hasPrevious && previous.End() > extent.Offset {
			if !previous.HasSameBytes(extent) {
				return nil, core.Reject(connect.CodeFailedPrecondition, "extent at offset %d overlaps a different one, registered at offset %d", extent.Offset, previous.Offset)
			}
			change.listed = new(previous)
		}
		if err := t.mergeReplicas(change, extent, confirmed); err != nil {
			return nil, err
		}
	}
	return registrations, nil
}

// mergeReplicas sets change.updated and change.record. It lists each new
// replica of extent, unless the depot denied holding it or is draining, or it was listed before.
// One on a silent depot is listed as unknown, so that it is renewed and can
// count once the depot confirms it.
func (t *Transaction) mergeReplicas(change *Registration, extent Extent, confirmed *Confirmation) (err error) {
	change.record, _, err = rowstore.Get(&t.Rows, change.recordKey, func(_, value []byte) ([]byte, error) { return bytes.Clone(value), nil })
	if err != nil {
		return err
	}
	earlierRecord := change.record
	change.Updated = extent
	change.Updated.Replicas = make([]Replica, 0, len(extent.Replicas))
	if change.listed != nil {
		change.Updated.Replicas = append(change.Updated.Replicas, change.listed.Replicas...)
	}
	for _, replica := range extent.Replicas {
		if _, known := t.depots.Get(replica.Depot); !known {
			return core.Reject(connect.CodeInvalidArgument, "extent at offset %d names unknown depot %d", extent.Offset, replica.Depot)
		}
		replica.Added = t.Revision()
		state := confirmed.GetState(extent.Content, replica)
		if state == exnode.StateAbsent || bytes.Contains(earlierRecord, replica.Key[:KeyPrefixSize]) {
			continue
		}
		change.record = append(change.record, replica.Key[:KeyPrefixSize]...)
		if t.refusesNewReplicas(replica.Depot) {
			change.refused = append(change.refused, replica)
			confirmed.refused[extent.ExtentID] = change.refused
			continue
		}
		if state == exnode.StateVerified {
			replica.State = state
		}
		change.Updated.Replicas = append(change.Updated.Replicas, replica)
	}
	if count := len(change.Updated.Replicas); count > core.MaxReplicas {
		return core.Reject(connect.CodeInvalidArgument, "extent at offset %d would have %d replicas, the limit is %d", extent.Offset, count, core.MaxReplicas)
	}
	return nil
}

// WriteRegistration applies one result of PrepareRegistrations. The caller must call WriteContent afterwards.
func (t *Transaction) WriteRegistration(content *Content, change Registration) {
	t.SetRow(change.recordKey, change.record)
	for _, replica := range change.refused {
		t.enqueueFree(replica)
	}
	if change.listed == nil {
		t.InsertExtent(content, change.Updated)
	} else {
		t.WriteReplicas(content, *change.listed, change.Updated.Replicas)
	}
}

// DecodeStoredExtents validates the extents of an update and returns them in
// order of offset, with no content ID and with every replica's state unknown.
func DecodeStoredExtents(update *pb.FileUpdate, generation uint64) ([]Extent, error) {
	extents := make([]Extent, len(update.GetExtents()))
	path := string(update.GetPath())
	for index, message := range update.GetExtents() {
		var err error
		if extents[index], err = decodeStoredExtent(message, generation, path); err != nil {
			return nil, fmt.Errorf("extent at offset %d: %w", message.GetOffset(), err)
		}
	}
	slices.SortStableFunc(extents, func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	for index := 1; index < len(extents); index++ {
		if previous, extent := extents[index-1], extents[index]; previous.End() > extent.Offset {
			return nil, fmt.Errorf("extents at offsets %d and %d overlap", previous.Offset, extent.Offset)
		}
	}
	return extents, nil
}

func decodeStoredExtent(message *pb.StoredExtent, generation uint64, path string) (Extent, error) {
	offset, length, replicaCount := message.GetOffset(), message.GetLength(), len(message.GetReplicas())
	digest, err := exnode.ParseDigest(message.GetDigest())
	switch {
	case err != nil:
		return Extent{}, err
	case length < 1 || length > exnode.MaxExtentSize:
		return Extent{}, fmt.Errorf("length is %d, expected 1 to %d", length, exnode.MaxExtentSize)
	case offset < 0 || offset > math.MaxInt64-length:
		return Extent{}, fmt.Errorf("expected an offset from 0 to %d", math.MaxInt64-length)
	case replicaCount > core.MaxReplicas:
		return Extent{}, fmt.Errorf("%d replicas exceed the limit of %d", replicaCount, core.MaxReplicas)
	}
	extent := Extent{ExtentID: core.ExtentID{Offset: offset}, Length: length, Digest: digest, Replicas: make([]Replica, 0, replicaCount)}
	for _, stored := range message.GetReplicas() {
		seed, err := exnode.ParseBytes[exnode.KeySeed](stored.GetKeySeed())
		if err != nil {
			return Extent{}, fmt.Errorf("key_seed: %w", err)
		}
		replica := Replica{Depot: core.DepotNumber(stored.GetDepotNumber()), Key: seed.DeriveManageKey(generation, path, offset), State: exnode.StateUnknown}
		if extent.FindReplica(replica.Depot, replica.Key) < 0 {
			extent.Replicas = append(extent.Replicas, replica)
		}
	}
	return extent, nil
}
