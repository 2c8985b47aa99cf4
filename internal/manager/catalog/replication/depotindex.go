package replication

import (
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// IndexRow is one replica in the depot index.
type IndexRow struct {
	core.ExtentID
	Key exnode.ManageKey
}

func encodeIndexKey(depot core.DepotNumber, row IndexRow) core.Key {
	return core.NewKey(core.TableDepotIndex).WithDepot(depot).WithExtent(row.ExtentID).WithBytes(row.Key[:])
}

// ScanDepotIndex iterates over the replicas listed on a depot, in order of
// extent, starting after the given row. The zero row starts at the first. It
// includes replicas of pending contents and of removed ones not yet collected.
func (r *Reader) ScanDepotIndex(depot core.DepotNumber, after IndexRow) core.Scan[IndexRow] {
	keys := rowstore.WithPrefix(core.NewKey(core.TableDepotIndex).WithDepot(depot)).StartAfter(encodeIndexKey(depot, after))
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, _ []byte) (IndexRow, error) {
		row := suffix[core.DepotNumberSize:]
		return IndexRow{ExtentID: core.DecodeExtentID(row), Key: exnode.ManageKey(row[core.ExtentIDSize:])}, nil
	})
}

// DepotUsage summarises one depot's range of the depot index.
type DepotUsage struct {
	Replicas  int64
	Bytes     int64
	LastAdded core.Revision // the latest Replica.Added of any replica ever listed there
}

func (u DepotUsage) encode() []byte {
	return core.AppendInt64(core.AppendInt64(core.AppendInt64(nil, u.Replicas), u.Bytes), int64(u.LastAdded))
}

func decodeDepotUsage(_, value []byte) (DepotUsage, error) {
	return DepotUsage{Replicas: core.DecodeInt64(value), Bytes: core.DecodeInt64(value[8:]), LastAdded: core.Revision(core.DecodeInt64(value[16:]))}, nil
}

const usagePageSize = 64

// usageTable has the usage of each depot, by number. A command copies only the pages that it changes, since most depots are forgotten in time.
type usageTable []*[usagePageSize]DepotUsage

// withUsages returns a table that shares its unchanged pages with u.
func (u usageTable) withUsages(usages map[core.DepotNumber]DepotUsage) usageTable {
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
func (r *Reader) GetDepotUsage(number core.DepotNumber) DepotUsage {
	if index := int(number / usagePageSize); index < len(r.depotUsage) && r.depotUsage[index] != nil {
		return r.depotUsage[index][number%usagePageSize]
	}
	return DepotUsage{}
}

// SumBytesBySite returns the bytes that the catalog lists at each site. It does no I/O.
func (r *Reader) SumBytesBySite() map[exnode.Site]int64 {
	byteCounts := map[exnode.Site]int64{}
	for _, depot := range r.depots.List() {
		byteCounts[depot.Site] += r.GetDepotUsage(depot.Number).Bytes
	}
	return byteCounts
}

// countReplica adds a replica to its depot's usage if sign is 1, or subtracts it if sign is -1.
func (t *Transaction) countReplica(replica Replica, length, sign int64) {
	usage, changed := t.changedDepotUsage[replica.Depot]
	if !changed {
		usage = t.GetDepotUsage(replica.Depot)
	}
	usage.Replicas += sign
	usage.Bytes += sign * length
	usage.LastAdded = max(usage.LastAdded, replica.Added)
	t.changedDepotUsage[replica.Depot] = usage
	t.Counts.Allocations += sign
	if sign > 0 && replica.Added == t.Revision() {
		t.AddedReplicas = append(t.AddedReplicas, replica)
	}
}

func (t *Transaction) flushDepotUsage() {
	if len(t.changedDepotUsage) == 0 {
		return
	}
	for number, usage := range t.changedDepotUsage {
		t.rememberDepot(number)
		t.SetRow(core.NewKey(core.TableDepotUsage).WithDepot(number), usage.encode())
	}
	t.depotUsage = t.depotUsage.withUsages(t.changedDepotUsage)
}

// SumDepotUsage counts the replicas that are listed on depots.
func (r *Reader) SumDepotUsage(depots []Depot) (replicaCount, byteCount int64) {
	for _, depot := range depots {
		usage := r.GetDepotUsage(depot.Number)
		replicaCount, byteCount = replicaCount+usage.Replicas, byteCount+usage.Bytes
	}
	return replicaCount, byteCount
}

// CheckDrainVerifiable refuses to report a listedCount of zero while the depots may hold needed copies that are unlisted.
func (r *Reader) CheckDrainVerifiable(listedCount int64) error {
	isHeld, err := r.IsHeld()
	if isHeld && listedCount == 0 && err == nil {
		return core.Reject(connect.CodeFailedPrecondition, `keep the disk for now: the catalog was restored or recovered, and may not list `+
			`all copies that files need; repeat this command after an admin has run "depotfs catalog release"`)
	}
	return err
}
