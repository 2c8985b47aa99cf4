package replication

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Depot is a row of the depot table.
type Depot struct {
	exnode.Depot
	Number   core.DepotNumber
	MaxLease time.Duration // L
	Draining bool
	// DrainReasons is zero unless the depot is draining, and also if it began to before format 6.
	DrainReasons DrainReasons
	NodeName     string // in its certificate
	// Forgotten means that the depot is gone and lists no replica. Its row stays, so that its number is not reused.
	Forgotten      bool
	forgottenEpoch uint64
	// Absent means that the depot has been silent for long or is drained, so that it does not count toward a quorum of the depots.
	Absent bool
}

// DrainReasons is the set of requests that keep a depot draining.
type DrainReasons uint32

// The members of DrainReasons.
const (
	DrainOfSite DrainReasons = 1 << iota
	DrainOfDepot
	DrainForRetirement
)

// Encode converts the depot's identity to a message.
func (d Depot) Encode() *pb.Depot {
	return &pb.Depot{Number: uint32(d.Number), Id: d.ID[:], Site: string(d.Site), Address: d.Address}
}

// EncodeRecord converts the whole row to a message.
func (d Depot) EncodeRecord() *pb.DepotRecord {
	return &pb.DepotRecord{
		Depot: d.Encode(), MaxLeaseNanos: int64(d.MaxLease), Draining: d.Draining, NodeName: d.NodeName,
		Forgotten: d.Forgotten, ForgottenEpoch: d.forgottenEpoch, Absent: d.Absent, DrainReasons: uint32(d.DrainReasons),
	}
}

// DecodeDepotRecord reverses [Depot.EncodeRecord].
func DecodeDepotRecord(record *pb.DepotRecord) (Depot, error) {
	depot, err := pbconv.DecodeDepot(record.GetDepot())
	return Depot{
		Depot:          depot,
		Number:         core.DepotNumber(record.GetDepot().GetNumber()),
		MaxLease:       time.Duration(record.GetMaxLeaseNanos()),
		Draining:       record.GetDraining(),
		DrainReasons:   DrainReasons(record.GetDrainReasons()),
		NodeName:       record.GetNodeName(),
		Forgotten:      record.GetForgotten(),
		forgottenEpoch: record.GetForgottenEpoch(),
		Absent:         record.GetAbsent(),
	}, err
}

// DepotTable is an immutable list of every depot that ever registered. Views
// return the same pointer until the table changes.
type DepotTable struct {
	rows    []Depot // at the depot's number minus one
	numbers map[exnode.DepotID]core.DepotNumber
	listed  atomic.Pointer[[]Depot] // caches List
}

func newDepotTable() *DepotTable { return &DepotTable{numbers: map[exnode.DepotID]core.DepotNumber{}} }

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
func (t *DepotTable) Get(number core.DepotNumber) (Depot, bool) {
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

// LoadDepots reads the depot table and the depots' usage into memory.
func (r *Reader) LoadDepots() error {
	r.depots, r.lastUnsettled = newDepotTable(), r.Revision()
	for record, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableDepot)), rowstore.DecodeMessage[pb.DepotRecord]) {
		if err != nil {
			return err
		}
		depot, err := DecodeDepotRecord(record)
		if err != nil {
			return err
		}
		usage, _, err := rowstore.Get(&r.Rows, core.NewKey(core.TableDepotUsage).WithDepot(depot.Number), decodeDepotUsage)
		if err != nil {
			return err
		}
		r.depots.rows = append(r.depots.rows, depot)
		r.depots.numbers[depot.ID] = depot.Number
		r.depotUsage = r.depotUsage.withUsages(map[core.DepotNumber]DepotUsage{depot.Number: usage})
		r.Counts.Allocations += usage.Replicas
	}
	return nil
}

// RegisterDepots executes the command that adds depots, or updates their rows.
func (t *Transaction) RegisterDepots(command *pb.RegisterDepotsCommand) error {
	for _, record := range command.GetDepots() {
		depot, err := DecodeDepotRecord(record)
		if err != nil {
			return err
		}
		previous, known := t.depots.GetByID(depot.ID)
		depot.Number, depot.Draining, depot.DrainReasons, depot.Absent = previous.Number, previous.Draining, previous.DrainReasons, previous.Absent
		if !known {
			depot.Number = core.DepotNumber(len(t.depots.rows) + 1)
			if err := t.enrollUnknownDepot(depot); err != nil {
				return err
			}
		}
		isAbsentFromInventories := (!known || previous.Forgotten) && previous.forgottenEpoch < t.GetEpoch()
		if isAbsentFromInventories && slices.ContainsFunc(command.GetNonemptyDepotIds(), func(id []byte) bool { return bytes.Equal(id, depot.ID[:]) }) {
			t.RestartHold() // it may have received the only copies in the lost interval
		}
		t.WriteDepot(depot)
		if known && depot.Site != previous.Site {
			// Any of its extents may now have two replicas at one site.
			if err := t.markDepotUnsettled(depot.Number); err != nil {
				return err
			}
		}
	}
	return nil
}

// ForgetDepots also drops the depots' clean-up work. What they still hold expires with its leases.
func (t *Transaction) ForgetDepots(command *pb.ForgetDepotsCommand) {
	t.SetDepotsAbsent(command.GetAbsentDepotNumbers(), true)
	t.SetDepotsAbsent(command.GetReturnedDepotNumbers(), false)
	for _, number := range command.GetDepotNumbers() {
		if depot, found := t.depots.Get(core.DepotNumber(number)); found && t.GetDepotUsage(depot.Number).Replicas == 0 {
			if depot.Forgotten = true; !t.PredatesFormat(4) {
				depot.forgottenEpoch = t.GetEpoch()
			}
			t.WriteDepot(depot)
			t.DeleteRange(rowstore.WithPrefix(core.NewKey(core.TableFreeQueue).WithDepot(depot.Number)))
			t.DeleteRange(rowstore.WithPrefix(core.NewKey(core.TableOrphanQueue).WithDepot(depot.Number)))
		}
	}
}

// SetDepotsAbsent sets [Depot.Absent].
func (t *Transaction) SetDepotsAbsent(numbers []uint32, isAbsent bool) {
	for _, number := range numbers {
		if depot, found := t.depots.Get(core.DepotNumber(number)); found {
			depot.Absent = isAbsent
			t.WriteDepot(depot)
		}
	}
}

// MarkEmptyDepotsAbsent converts format 5, which did not record which depots have left. Repair has delisted
// the replicas of those. The others lose the mark with their next heartbeats.
func (t *Transaction) MarkEmptyDepotsAbsent() {
	for _, depot := range t.depots.List() {
		if depot.Absent = t.GetDepotUsage(depot.Number).Replicas == 0; depot.Absent {
			t.WriteDepot(depot)
		}
	}
}

// rememberDepot undoes ForgetDepots for a depot on which a late command lists a replica, so that the replica is renewed.
func (t *Transaction) rememberDepot(number core.DepotNumber) {
	if depot, _ := t.depots.Get(number); depot.Forgotten {
		depot.Forgotten = false
		t.WriteDepot(depot)
	}
}

// WriteDepot replaces a row of the depot table, or appends the next one.
func (t *Transaction) WriteDepot(depot Depot) {
	if !t.hasChangedDepots {
		t.depots = &DepotTable{rows: slices.Clone(t.depots.rows), numbers: maps.Clone(t.depots.numbers)}
		t.hasChangedDepots = true
	}
	if int(depot.Number) > len(t.depots.rows) {
		t.depots.rows = append(t.depots.rows, depot)
		t.depots.numbers[depot.ID] = depot.Number
	}
	t.depots.rows[depot.Number-1] = depot
	t.depots.listed.Store(nil)
	t.SetMessage(core.NewKey(core.TableDepot).WithDepot(depot.Number), depot.EncodeRecord())
}

// Depots returns the depot table, which stays valid after its view is closed.
func (r *Reader) Depots() *DepotTable { return r.depots }

// Select returns the depots that selection names, or CodeNotFound if there are none.
func (t *DepotTable) Select(selection *pb.DepotSelection) ([]Depot, error) {
	depots := slices.DeleteFunc(slices.Clone(t.rows), func(depot Depot) bool {
		isNamed := depot.NodeName != "" && depot.NodeName == selection.GetNodeName()
		return !isNamed && string(depot.Site) != selection.GetSite() && !bytes.Equal(depot.ID[:], selection.GetDepotId())
	})
	switch {
	case len(depots) > 0:
		return depots, nil
	case len(selection.GetDepotId()) > 0:
		return nil, core.Reject(connect.CodeNotFound, "no depot has the ID %x", selection.GetDepotId())
	case selection.GetNodeName() != "":
		return nil, core.Reject(connect.CodeNotFound, "node %q has never run a depot", selection.GetNodeName())
	default:
		return nil, core.Reject(connect.CodeNotFound, "no depot is at site %q", selection.GetSite())
	}
}

// CountUndrainedBySite counts the depots of each site that are neither draining nor in omitted.
func (t *DepotTable) CountUndrainedBySite(omitted ...Depot) map[exnode.Site]int64 {
	counts := map[exnode.Site]int64{}
	for _, depot := range t.List() {
		if !depot.Draining && !slices.Contains(omitted, depot) {
			counts[depot.Site]++
		}
	}
	return counts
}

// ExplainUnusableSite returns why a site has no undrained depot, as the predicate of a sentence.
func (t *DepotTable) ExplainUnusableSite(site exnode.Site) string {
	if slices.ContainsFunc(t.List(), func(depot Depot) bool { return depot.Site == site }) {
		return "is draining or drained, and takes no replicas"
	}
	return "has no depot"
}

// refusesNewReplicas reports whether a depot is draining. A drain ends when its depots list
// no replica, so one that was still in transit must not be listed afterwards.
func (t *Transaction) refusesNewReplicas(number core.DepotNumber) bool {
	depot, _ := t.depots.Get(number)
	return depot.Draining && !t.PredatesFormat(4)
}

// enrollUnknownDepot gives a principal to a new depot that joined in the lost interval.
func (t *Transaction) enrollUnknownDepot(depot Depot) error {
	if t.GetEpoch() == 0 || t.PredatesFormat(4) {
		return nil
	}
	_, found, err := t.GetPrincipal(depot.NodeName)
	if !found && err == nil {
		t.WritePrincipal(&pb.Principal{Name: depot.NodeName, Role: string(identity.RoleDepot), Site: string(depot.Site), Enrolled: true})
	}
	return err
}

// GetAuditBacklogs returns the earliest period that has not been audited, for each depot whose audit is behind.
func (r *Reader) GetAuditBacklogs() (map[core.DepotNumber]uint64, error) {
	decodeBacklog := func(suffix, value []byte) (*pb.SetAuditBacklogsCommand_Backlog, error) {
		return &pb.SetAuditBacklogsCommand_Backlog{DepotNumber: uint32(core.DecodeDepotNumber(suffix)), FirstPeriod: uint64(core.DecodeInt64(value))}, nil
	}
	firstPeriods := map[core.DepotNumber]uint64{}
	for backlog, err := range rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableAuditBacklog)), decodeBacklog) {
		if err != nil {
			return nil, err
		}
		firstPeriods[core.DepotNumber(backlog.GetDepotNumber())] = backlog.GetFirstPeriod()
	}
	return firstPeriods, nil
}

// SetAuditBacklogs executes the command that records how far the audit of each depot is behind.
func (t *Transaction) SetAuditBacklogs(command *pb.SetAuditBacklogsCommand) {
	for _, backlog := range command.GetBacklogs() {
		if row := core.NewKey(core.TableAuditBacklog).WithDepot(core.DepotNumber(backlog.GetDepotNumber())); backlog.GetFirstPeriod() == 0 {
			t.DeleteRow(row)
		} else {
			t.SetRow(row, core.AppendInt64(nil, int64(backlog.GetFirstPeriod())))
		}
	}
}
