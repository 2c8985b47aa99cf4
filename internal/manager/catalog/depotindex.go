package catalog

import (
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// IndexRow is one replica in the depot index.
type IndexRow struct {
	ExtentID
	Key exnode.ManageKey
}

func encodeIndexKey(depot DepotNumber, row IndexRow) key {
	return newKey(tableDepotIndex).withDepot(depot).withExtent(row.ExtentID).withBytes(row.Key[:])
}

// ScanDepotIndex iterates over the replicas listed on a depot, in order of
// extent, starting after the given row. The zero row starts at the first. It
// includes replicas of pending contents and of removed ones not yet collected.
func (r *reader) ScanDepotIndex(depot DepotNumber, after IndexRow) Scan[IndexRow] {
	keys := rowstore.WithPrefix(newKey(tableDepotIndex).withDepot(depot)).StartAfter(encodeIndexKey(depot, after))
	return rowstore.ScanRange(&r.rows, keys, func(suffix, _ []byte) (IndexRow, error) {
		row := suffix[depotNumberSize:]
		return IndexRow{ExtentID: decodeExtentID(row), Key: exnode.ManageKey(row[extentIDSize:])}, nil
	})
}

// DepotUsage summarises one depot's range of the depot index.
type DepotUsage struct {
	Replicas  int64
	Bytes     int64
	LastAdded Revision // the latest Replica.Added of any replica ever listed there
}

func (u DepotUsage) encode() []byte {
	return appendInt64(appendInt64(appendInt64(nil, u.Replicas), u.Bytes), int64(u.LastAdded))
}

func decodeDepotUsage(_, value []byte) (DepotUsage, error) {
	return DepotUsage{Replicas: decodeInt64(value), Bytes: decodeInt64(value[8:]), LastAdded: Revision(decodeInt64(value[16:]))}, nil
}

const usagePageSize = 64

// usageTable has the usage of each depot, by number. A command copies only the pages that it changes, since most depots are forgotten in time.
type usageTable []*[usagePageSize]DepotUsage

// withUsages returns a table that shares its unchanged pages with u.
func (u usageTable) withUsages(usages map[DepotNumber]DepotUsage) usageTable {
	changed := slices.Clone(u)
	for number, usage := range usages {
		index := int(number / usagePageSize)
		changed = append(changed, make(usageTable, max(0, index+1-len(changed)))...)
		if changed[index] == nil {
			changed[index] = new([usagePageSize]DepotUsage)
		} else if index < len(u) && changed[index] == u[index] {
			changed[index] = new(*u[index])
		}
		changed[index][number%usagePageSize] = usage
	}
	return changed
}

// GetDepotUsage returns what the catalog lists on a depot. It does no I/O.
func (s *state) GetDepotUsage(number DepotNumber) DepotUsage {
	if index := int(number / usagePageSize); index < len(s.depotUsage) && s.depotUsage[index] != nil {
		return s.depotUsage[index][number%usagePageSize]
	}
	return DepotUsage{}
}

// SumBytesBySite returns the bytes that the catalog lists at each site. It does no I/O.
func (s *state) SumBytesBySite() map[exnode.Site]int64 {
	byteCounts := map[exnode.Site]int64{}
	for _, depot := range s.depots.List() {
		byteCounts[depot.Site] += s.GetDepotUsage(depot.Number).Bytes
	}
	return byteCounts
}

// countReplica adds a replica to its depot's usage if sign is 1, or subtracts it if sign is -1.
func (t *transaction) countReplica(replica Replica, length, sign int64) {
	usage, changed := t.changedDepotUsage[replica.Depot]
	if !changed {
		usage = t.GetDepotUsage(replica.Depot)
	}
	usage.Replicas += sign
	usage.Bytes += sign * length
	usage.LastAdded = max(usage.LastAdded, replica.Added)
	t.changedDepotUsage[replica.Depot] = usage
	t.counters.Allocations += sign
	if sign > 0 && replica.Added == t.revision {
		t.addedReplicas = append(t.addedReplicas, replica)
	}
}

func (t *transaction) flushDepotUsage() {
	if len(t.changedDepotUsage) == 0 {
		return
	}
	for number, usage := range t.changedDepotUsage {
		t.rememberDepot(number)
		t.setRow(newKey(tableDepotUsage).withDepot(number), usage.encode())
	}
	t.depotUsage = t.depotUsage.withUsages(t.changedDepotUsage)
}
