package accounting

import (
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ReplicaAddition is what one user's augments added to a content's policy. The
// user is charged for the replicas, and may remove them without write permission.
type ReplicaAddition struct {
	User        string
	Replicas    int
	PinnedSites []exnode.Site
	// UnchargedSites are the pins that added no replica.
	UnchargedSites []exnode.Site
	// These describe the user's last augment. What it has asked for outlasts the withdrawal of any other.
	RequestRevision core.Revision
	RequestedTarget int
	RequestedSites  []exnode.Site
}

// What a record costs its owner, roughly in bytes of a manager's disk. These
// are part of the stored format: a record is refunded at the cost that it was charged.
const (
	EntryCost  = 256 // in addition to its name and attributes
	extentCost = 256
)

// catalogAllowance is the catalog space that counts against no quota, so that a file as large as the quota fits.
const catalogAllowance = 1 << 20

// Account is what one user is charged for, or a change to that.
type Account struct {
	DataBytes    int64 // files before replication, and each replica above k that the user asked for
	CatalogBytes int64
}

// Add returns the sum of two accounts.
func (a Account) Add(other Account) Account {
	return Account{a.DataBytes + other.DataBytes, a.CatalogBytes + other.CatalogBytes}
}

// GetUsage returns the bytes that count against the user's quota.
func (a Account) GetUsage() int64 { return a.DataBytes + max(0, a.CatalogBytes-catalogAllowance) }

func encodeAccountKey(user string) core.Key { return core.NewKey(core.TableUsage).WithString(user) }

// GetAccount returns what a user is charged, without the Charges of the current command.
func (r *Reader) GetAccount(user string) (Account, error) {
	stored, _, err := rowstore.Get(&r.Rows, encodeAccountKey(user), func(_, value []byte) (Account, error) {
		return Account{core.DecodeInt64(value), core.DecodeInt64(value[8:])}, nil
	})
	return stored, err
}

// GetOwnerUsage returns the bytes that count against a user's quota.
func (r *Reader) GetOwnerUsage(user string) (int64, error) {
	stored, err := r.GetAccount(user)
	return stored.GetUsage(), err
}

// Ledger is the depot space that the catalog's contents are entitled to, or a change to that.
type Ledger struct {
	Live, Trash admission.Demand
}

// Encode converts the ledger to a message.
func (l Ledger) Encode() *pb.Ledger {
	return &pb.Ledger{Live: EncodeDemand(l.Live), Trash: EncodeDemand(l.Trash)}
}

// DecodeLedger reverses [Ledger.Encode].
func DecodeLedger(message *pb.Ledger) Ledger {
	return Ledger{DecodeDemand(message.GetLive()), DecodeDemand(message.GetTrash())}
}

// EncodeDemand converts a demand to a message, in a deterministic order.
func EncodeDemand(demand admission.Demand) *pb.Demand {
	message := &pb.Demand{}
	for _, class := range demand.ListClasses() {
		message.Classes = append(message.Classes,
			&pb.Demand_Class{MinReplicas: uint32(class.MinReplicas), TargetReplicas: uint32(class.TargetReplicas), Bytes: demand.Classes[class]})
	}
	for _, site := range slices.Sorted(maps.Keys(demand.Pins)) {
		message.Pins = append(message.Pins, &pb.Demand_Pin{Site: string(site), Bytes: demand.Pins[site]})
	}
	return message
}

// DecodeDemand reverses EncodeDemand.
func DecodeDemand(message *pb.Demand) admission.Demand {
	demand := admission.Demand{Classes: map[admission.Class]int64{}, Pins: map[exnode.Site]int64{}}
	for _, class := range message.GetClasses() {
		demand.Classes[admission.Class{MinReplicas: int(class.GetMinReplicas()), TargetReplicas: int(class.GetTargetReplicas())}] = class.GetBytes()
	}
	for _, pin := range message.GetPins() {
		demand.Pins[exnode.Site(pin.GetSite())] = pin.GetBytes()
	}
	return demand
}

// ContentCharge is the part of a content that decides what it costs, and whom.
type ContentCharge struct {
	Owner             string
	Size, ExtentCount int64
	Policy            exnode.Policy
	Additions         []ReplicaAddition
	RulePins          []*pb.RulePin
	Directory         core.DirectoryID // of its entry; zero for a pending content
}

// Equals lets a change that keeps the charge, such as a repair, skip rewriting every ancestor's summary.
func (c ContentCharge) Equals(other ContentCharge) bool {
	return c.Owner == other.Owner && c.Size == other.Size && c.ExtentCount == other.ExtentCount && c.Directory == other.Directory &&
		c.Policy.MinReplicas == other.Policy.MinReplicas && c.Policy.TargetReplicas == other.Policy.TargetReplicas &&
		slices.Equal(c.Policy.PinnedSites, other.Policy.PinnedSites) && c.HasSameAdditions(other) &&
		c.Policy.RuleReplicas == other.Policy.RuleReplicas && slices.Equal(c.RulePins, other.RulePins)
}

// HasSameAdditions reports whether the same users pay for the same numbers of added replicas.
func (c ContentCharge) HasSameAdditions(other ContentCharge) bool {
	return slices.EqualFunc(c.Additions, other.Additions, func(a, b ReplicaAddition) bool { return a.User == b.User && a.Replicas == b.Replicas })
}

// Charges collects changes to the accounts and to the ledger. The zero value is empty.
type Charges struct {
	Accounts map[string]Account // by user
	groups   GroupBytes
	Space    Ledger
}

// AddToAccount adds change to the account of user.
func (c *Charges) AddToAccount(user string, change Account) {
	if c.Accounts == nil {
		c.Accounts = map[string]Account{}
	}
	c.Accounts[user] = c.Accounts[user].Add(change)
}

// visitAccounts calls add with what a content costs each user if sign is 1, or with the refund if sign is -1.
func (c ContentCharge) visitAccounts(sign int64, add func(user string, change Account)) {
	byteCount := sign * c.Size
	if byteCount == 0 {
		return
	}
	for index, pin := range c.RulePins {
		isSame := func(other *pb.RulePin) bool {
			return other.GetUser() == pin.GetUser() && other.GetSite() == pin.GetSite()
		}
		if !slices.ContainsFunc(c.RulePins[:index], isSame) {
			add(pin.GetUser(), Account{DataBytes: byteCount})
		}
	}
	ownerCopies := 1 + c.Policy.TargetReplicas - c.Policy.RuleReplicas - c.Policy.MinReplicas
	for _, addition := range c.Additions {
		add(addition.User, Account{DataBytes: byteCount * int64(addition.Replicas)})
		ownerCopies -= addition.Replicas
	}
	add(c.Owner, Account{byteCount * int64(ownerCopies), sign * c.ExtentCount * extentCost})
}

// AddContent charges for a content outside the trash if sign is 1, or refunds it if sign is -1.
func (c *Charges) AddContent(charge ContentCharge, sign int64) {
	if charge.Size != 0 {
		c.Space.Live.AddBytes(charge.Policy, sign*charge.Size)
		charge.visitAccounts(sign, c.AddToAccount)
	}
}

// ChargeContent charges for a content if sign is 1, or refunds it if sign is -1.
func (t *Transaction) ChargeContent(charge ContentCharge, sign int64) {
	if charge.Directory == 0 {
		t.Charges.AddContent(charge, sign)
	} else {
		t.GetTreeChange(charge.Directory).Summary.AddContent(charge, sign)
	}
}

// chargeSummary accounts for a change below the root if isLive is set, and otherwise below a hidden directory.
func (t *Transaction) chargeSummary(change Summary, isLive bool) {
	if !isLive {
		t.Charges.Space.Trash = admission.SumDemands(t.Charges.Space.Trash, change.space)
		return
	}
	t.Charges.Space.Live = admission.SumDemands(t.Charges.Space.Live, change.space)
	t.Charges.groups.addAll(change.Groups, 1)
	for user, share := range change.Users {
		t.Charges.AddToAccount(user, share.Account)
	}
	if totals := change.SumTotals(); !t.IsMigrating {
		t.Counts.Files, t.Counts.Bytes = t.Counts.Files+totals.Files, t.Counts.Bytes+totals.Bytes
	}
}

// FlushCharges writes each changed account once, however often the command changed it.
func (t *Transaction) FlushCharges() error {
	for user, change := range t.Charges.Accounts {
		if change == (Account{}) {
			continue
		}
		stored, err := t.GetAccount(user)
		if err != nil {
			return err
		}
		stored = stored.Add(change)
		t.SetRow(encodeAccountKey(user), core.AppendInt64(core.AppendInt64(nil, stored.DataBytes), stored.CatalogBytes))
	}
	if change := t.Charges.Space; len(change.Live.Classes)+len(change.Live.Pins)+len(change.Trash.Classes)+len(change.Trash.Pins) > 0 {
		t.Ledger = Ledger{admission.SumDemands(t.Ledger.Live, change.Live), admission.SumDemands(t.Ledger.Trash, change.Trash)}
	}
	t.Charges = Charges{}
	return nil
}

// CheckQuota rejects a change that would raise a user's usage, as of the previous command, past the quota.
func (r *Reader) CheckQuota(user string, change Account) error {
	if change.DataBytes <= 0 && change.CatalogBytes <= 0 {
		return nil
	}
	principal, _, err := r.GetPrincipal(user)
	quota := principal.GetQuotaBytes()
	if err != nil || quota == 0 {
		return err
	}
	stored, err := r.GetAccount(user)
	before, after := stored.GetUsage(), stored.Add(change).GetUsage()
	if err == nil && after > before && after > quota {
		return core.Reject(connect.CodeResourceExhausted, "quota exceeded: %s uses %v of %v, and needs %v more for %s",
			user, units.Size(before), units.Size(quota), units.Size(after-before), describeCharge(change))
	}
	return err
}

func describeCharge(change Account) string {
	if change.CatalogBytes > change.DataBytes {
		return "names, attributes and extent records"
	}
	return "files and added replicas"
}
