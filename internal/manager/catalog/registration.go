package catalog

import (
	"bytes"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// An allocation may be listed only once: if it were listed again after being
// delisted, the free that is already queued would destroy a counted replica.
//
// A manage key is derived from an upload generation, a path and an offset, and its
// allocation has one digest. So only a registration that repeats all four can
// name it again, and a record per such tuple, kept until the generation ends, does the
// work of a table of all allocations. The record is a list of key prefixes.
const keyPrefixSize = 8

func encodeGenerationKey(generation uint64) key {
	return newKey(tableRegistration).withUint64(generation)
}

func encodeRegistrationPrefix(generation uint64, path string, offset int64) key {
	return encodeGenerationKey(generation).withString(path).withString("\x00").withUint64(uint64(offset))
}

// deleteRegistrations deletes the records of a generation that has ended.
func (t *transaction) deleteRegistrations(generation uint64) error {
	keys := rowstore.WithPrefix(encodeGenerationKey(generation))
	suffixes, more, err := Collect(rowstore.ScanRange(&t.rows, keys, rowstore.DecodeKeySuffix), BatchLimit)
	if more {
		t.deleteRange(keys)
		return nil
	}
	for _, suffix := range suffixes {
		t.deleteRow(newKey(tableRegistration).withString(suffix))
	}
	return err
}

// registration is a validated change to one extent of a pending content.
type registration struct {
	listed    *Extent // nil if the extent is new
	updated   Extent
	refused   []Replica // new replicas on draining depots, which are freed
	recordKey key
	record    []byte
}

// prepareRegistrations checks extents, which are in order of offset, against
// those already registered for content. It writes nothing.
func (t *transaction) prepareRegistrations(generation uint64, content *Content, extents []Extent, confirmed *confirmation) ([]registration, error) {
	registrations := make([]registration, len(extents))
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
		change.recordKey = encodeRegistrationPrefix(generation, content.Path, extent.Offset).withBytes(extent.Digest[:keyPrefixSize])
		if hasPrevious && previous.End() > extent.Offset {
			if !previous.hasSameBytes(extent) {
				return nil, reject(connect.CodeFailedPrecondition, "extent at offset %d overlaps a different one, registered at offset %d", extent.Offset, previous.Offset)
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
func (t *transaction) mergeReplicas(change *registration, extent Extent, confirmed *confirmation) (err error) {
	change.record, _, err = rowstore.Get(&t.rows, change.recordKey, func(_, value []byte) ([]byte, error) { return bytes.Clone(value), nil })
	if err != nil {
		return err
	}
	earlierRecord := change.record
	change.updated = extent
	change.updated.Replicas = make([]Replica, 0, len(extent.Replicas))
	if change.listed != nil {
		change.updated.Replicas = append(change.updated.Replicas, change.listed.Replicas...)
	}
	for _, replica := range extent.Replicas {
		if _, known := t.depots.Get(replica.Depot); !known {
			return reject(connect.CodeInvalidArgument, "extent at offset %d names unknown depot %d", extent.Offset, replica.Depot)
		}
		replica.Added = t.revision
		state := confirmed.getState(extent.Content, replica)
		if state == exnode.StateAbsent || bytes.Contains(earlierRecord, replica.Key[:keyPrefixSize]) {
			continue
		}
		change.record = append(change.record, replica.Key[:keyPrefixSize]...)
		if t.refusesNewReplicas(replica.Depot) {
			change.refused = append(change.refused, replica)
			confirmed.refused[extent.ExtentID] = change.refused
			continue
		}
		if state == exnode.StateVerified {
			replica.State = state
		}
		change.updated.Replicas = append(change.updated.Replicas, replica)
	}
	if count := len(change.updated.Replicas); count > maxReplicas {
		return reject(connect.CodeInvalidArgument, "extent at offset %d would have %d replicas, the limit is %d", extent.Offset, count, maxReplicas)
	}
	return nil
}

func (t *transaction) writeRegistration(content *Content, change registration) {
	t.setRow(change.recordKey, change.record)
	for _, replica := range change.refused {
		t.enqueueFree(replica)
	}
	if change.listed == nil {
		t.insertExtent(content, change.updated)
	} else {
		t.writeReplicas(content, *change.listed, change.updated.Replicas)
	}
}
