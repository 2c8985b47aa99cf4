package catalog

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// DepotNumber is the short name by which replicas refer to a depot. Numbers
// start at 1 and are never reused.
type DepotNumber uint32

// Depot is a row of the depot table.
type Depot struct {
	exnode.Depot
	Number   DepotNumber
	MaxLease time.Duration // L
	Draining bool
	NodeName string // in its certificate
	// Forgotten means that the depot is gone and lists no replica. Its row stays, so that its number is not reused.
	Forgotten      bool
	forgottenEpoch uint64
}

// Encode converts the depot's identity to a message.
func (d Depot) Encode() *pb.Depot {
	return &pb.Depot{Number: uint32(d.Number), Id: d.ID[:], Site: string(d.Site), Address: d.Address}
}

// EncodeRecord converts the whole row to a message.
func (d Depot) EncodeRecord() *pb.DepotRecord {
	return &pb.DepotRecord{Depot: d.Encode(), MaxLeaseNanos: int64(d.MaxLease), Draining: d.Draining, NodeName: d.NodeName, Forgotten: d.Forgotten, ForgottenEpoch: d.forgottenEpoch}
}

func decodeDepotRecord(record *pb.DepotRecord) (Depot, error) {
	depot, err := pbconv.DecodeDepot(record.GetDepot())
	return Depot{
		Depot:          depot,
		Number:         DepotNumber(record.GetDepot().GetNumber()),
		MaxLease:       time.Duration(record.GetMaxLeaseNanos()),
		Draining:       record.GetDraining(),
		NodeName:       record.GetNodeName(),
		Forgotten:      record.GetForgotten(),
		forgottenEpoch: record.GetForgottenEpoch(),
	}, err
}

// DepotTable is an immutable list of every depot that ever registered. Views
// return the same pointer until the table changes.
type DepotTable struct {
	rows    []Depot // at the depot's number minus one
	numbers map[exnode.DepotID]DepotNumber
	listed  atomic.Pointer[[]Depot] // caches List
}

func newDepotTable() *DepotTable { return &DepotTable{numbers: map[exnode.DepotID]DepotNumber{}} }

// List returns the depots that are not forgotten, in order of number. The caller must not modify the slice.
func (t *DepotTable) List() []Depot {
	listed := t.listed.Load()
	if listed == nil {
		listed = new(slices.Clip(slices.DeleteFunc(slices.Clone(t.rows), func(depot Depot) bool { return depot.Forgotten })))
		t.listed.Store(listed)
	}
	return *listed
}

// HasHadSite reports whether any depot is at site, forgotten ones included.
func (t *DepotTable) HasHadSite(site exnode.Site) bool {
	return slices.ContainsFunc(t.rows, func(depot Depot) bool { return depot.Site == site })
}

// Get returns the depot with the given number.
func (t *DepotTable) Get(number DepotNumber) (Depot, bool) {
	if number < 1 || int(number) > len(t.rows) {
		return Depot{}, false
	}
	return t.rows[number-1], true
}

// GetByID returns the depot with the given ID.
func (t *DepotTable) GetByID(id exnode.DepotID) (Depot, bool) { return t.Get(t.numbers[id]) }

// EncodeReferenced returns the depots that hold a replica of any of the extents.
func (t *DepotTable) EncodeReferenced(extents []*pb.Extent) []*pb.Depot {
	var messages []*pb.Depot
	seen := map[uint32]bool{}
	for _, extent := range extents {
		for _, replica := range extent.GetReplicas() {
			if number := replica.GetDepotNumber(); !seen[number] {
				seen[number] = true
				messages = append(messages, t.rows[number-1].Encode())
			}
		}
	}
	return messages
}

func (r *reader) loadDepots() error {
	for record, err := range rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableDepot)), rowstore.DecodeMessage[pb.DepotRecord]) {
		if err != nil {
			return err
		}
		depot, err := decodeDepotRecord(record)
		if err != nil {
			return err
		}
		usage, _, err := rowstore.Get(&r.rows, newKey(tableDepotUsage).withDepot(depot.Number), decodeDepotUsage)
		if err != nil {
			return err
		}
		r.depots.rows = append(r.depots.rows, depot)
		r.depots.numbers[depot.ID] = depot.Number
		r.depotUsage = r.depotUsage.withUsages(map[DepotNumber]DepotUsage{depot.Number: usage})
		r.counters.Allocations += usage.Replicas
	}
	return nil
}

func (t *transaction) registerDepots(command *pb.RegisterDepotsCommand) error {
	for _, record := range command.GetDepots() {
		depot, err := decodeDepotRecord(record)
		if err != nil {
			return err
		}
		previous, known := t.depots.GetByID(depot.ID)
		depot.Number, depot.Draining = previous.Number, previous.Draining
		if !known {
			depot.Number = DepotNumber(len(t.depots.rows) + 1)
			if err := t.enrollUnknownDepot(depot); err != nil {
				return err
			}
		}
		isAbsentFromInventories := (!known || previous.Forgotten) && previous.forgottenEpoch < t.getEpoch()
		if isAbsentFromInventories && slices.ContainsFunc(command.GetNonemptyDepotIds(), func(id []byte) bool { return bytes.Equal(id, depot.ID[:]) }) {
			t.restartHold() // it may have received the only copies in the lost interval
		}
		t.writeDepot(depot)
		if known && depot.Site != previous.Site {
			// Any of its extents may now have two replicas at one site.
			if err := t.markDepotUnsettled(depot.Number); err != nil {
				return err
			}
		}
	}
	return nil
}

// forgetDepots also drops the depots' clean-up work. What they still hold expires with its leases.
func (t *transaction) forgetDepots(command *pb.ForgetDepotsCommand) {
	for _, number := range command.GetDepotNumbers() {
		if depot, found := t.depots.Get(DepotNumber(number)); found && t.GetDepotUsage(depot.Number).Replicas == 0 {
			if depot.Forgotten = true; !t.predatesFormat(4) {
				depot.forgottenEpoch = t.getEpoch()
			}
			t.writeDepot(depot)
			t.deleteRange(rowstore.WithPrefix(newKey(tableFreeQueue).withDepot(depot.Number)))
			t.deleteRange(rowstore.WithPrefix(newKey(tableOrphanQueue).withDepot(depot.Number)))
		}
	}
}

// rememberDepot undoes forgetDepots for a depot on which a late command lists a replica, so that the replica is renewed.
func (t *transaction) rememberDepot(number DepotNumber) {
	if depot, _ := t.depots.Get(number); depot.Forgotten {
		depot.Forgotten = false
		t.writeDepot(depot)
	}
}

// writeDepot replaces a row of the depot table, or appends the next one.
func (t *transaction) writeDepot(depot Depot) {
	if !t.ownsDepots {
		t.depots = &DepotTable{rows: slices.Clone(t.depots.rows), numbers: maps.Clone(t.depots.numbers)}
		t.ownsDepots = true
	}
	if int(depot.Number) > len(t.depots.rows) {
		t.depots.rows = append(t.depots.rows, depot)
		t.depots.numbers[depot.ID] = depot.Number
	}
	t.depots.rows[depot.Number-1] = depot
	t.depots.listed.Store(nil)
	t.setMessage(newKey(tableDepot).withDepot(depot.Number), depot.EncodeRecord())
}
