package catalog

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// What a record costs its owner, roughly in bytes of a manager's disk. These
// are part of the stored format: a record is refunded at the cost that it was charged.
const (
	entryCost  = 256 // in addition to its name and attributes
	extentCost = 256
)

// catalogAllowance is the catalog space that counts against no quota, so that a file as large as the quota fits.
const catalogAllowance = 1 << 20

// account is what one user is charged for, or a change to that.
type account struct {
	dataBytes    int64 // files before replication, and each replica above k that the user asked for
	catalogBytes int64
}

func (a account) add(other account) account {
	return account{a.dataBytes + other.dataBytes, a.catalogBytes + other.catalogBytes}
}

// getUsage returns the bytes that count against the user's quota.
func (a account) getUsage() int64 { return a.dataBytes + max(0, a.catalogBytes-catalogAllowance) }

func encodeAccountKey(user string) key { return newKey(tableUsage).withString(user) }

func (r *reader) getAccount(user string) (account, error) {
	stored, _, err := rowstore.Get(&r.rows, encodeAccountKey(user), func(_, value []byte) (account, error) {
		return account{decodeInt64(value), decodeInt64(value[8:])}, nil
	})
	return stored, err
}

// GetOwnerUsage returns the bytes that count against a user's quota.
func (r *reader) GetOwnerUsage(user string) (int64, error) {
	stored, err := r.getAccount(user)
	return stored.getUsage(), err
}

// ledger is the depot space that the catalog's contents are entitled to, or a change to that.
type ledger struct {
	live, trash admission.Demand
}

func (l ledger) encode() *pb.Ledger {
	return &pb.Ledger{Live: encodeDemand(l.live), Trash: encodeDemand(l.trash)}
}

func decodeLedger(message *pb.Ledger) ledger {
	return ledger{decodeDemand(message.GetLive()), decodeDemand(message.GetTrash())}
}

func encodeDemand(demand admission.Demand) *pb.Demand {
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

func decodeDemand(message *pb.Demand) admission.Demand {
	demand := admission.Demand{Classes: map[admission.Class]int64{}, Pins: map[exnode.Site]int64{}}
	for _, class := range message.GetClasses() {
		demand.Classes[admission.Class{MinReplicas: int(class.GetMinReplicas()), TargetReplicas: int(class.GetTargetReplicas())}] = class.GetBytes()
	}
	for _, pin := range message.GetPins() {
		demand.Pins[exnode.Site(pin.GetSite())] = pin.GetBytes()
	}
	return demand
}

// contentCharge is the part of a content that decides what it costs, and whom.
type contentCharge struct {
	owner             string
	size, extentCount int64
	policy            exnode.Policy
	additions         []ReplicaAddition
	rulePins          []*pb.RulePin
	directory         DirectoryID // of its entry; zero for a pending content
}

func (c Content) getCharge() contentCharge {
	return contentCharge{c.Owner, c.Size, c.ExtentCount, c.Policy, c.Additions, c.rulePins, c.directory}
}

// equals lets a change that keeps the charge, such as a repair, skip rewriting every ancestor's summary.
func (c contentCharge) equals(other contentCharge) bool {
	isSameAddition := func(a, b ReplicaAddition) bool { return a.User == b.User && a.Replicas == b.Replicas }
	return c.owner == other.owner && c.size == other.size && c.extentCount == other.extentCount && c.directory == other.directory &&
		c.policy.MinReplicas == other.policy.MinReplicas && c.policy.TargetReplicas == other.policy.TargetReplicas &&
		slices.Equal(c.policy.PinnedSites, other.policy.PinnedSites) && slices.EqualFunc(c.additions, other.additions, isSameAddition) &&
		c.policy.RuleReplicas == other.policy.RuleReplicas && slices.Equal(c.rulePins, other.rulePins)
}

// charges collects changes to the accounts and to the ledger. The zero value is empty.
type charges struct {
	accounts map[string]account // by user
	groups   groupBytes
	space    ledger
}

func (c *charges) addToAccount(user string, change account) {
	if c.accounts == nil {
		c.accounts = map[string]account{}
	}
	c.accounts[user] = c.accounts[user].add(change)
}

// visitAccounts calls add with what a content costs each user if sign is 1, or with the refund if sign is -1.
func (c contentCharge) visitAccounts(sign int64, add func(user string, change account)) {
	byteCount := sign * c.size
	if byteCount == 0 {
		return
	}
	for index, pin := range c.rulePins {
		isSame := func(other *pb.RulePin) bool {
			return other.GetUser() == pin.GetUser() && other.GetSite() == pin.GetSite()
		}
		if !slices.ContainsFunc(c.rulePins[:index], isSame) {
			add(pin.GetUser(), account{dataBytes: byteCount})
		}
	}
	ownerCopies := 1 + c.policy.TargetReplicas - c.policy.RuleReplicas - c.policy.MinReplicas
	for _, addition := range c.additions {
		add(addition.User, account{dataBytes: byteCount * int64(addition.Replicas)})
		ownerCopies -= addition.Replicas
	}
	add(c.owner, account{byteCount * int64(ownerCopies), sign * c.extentCount * extentCost})
}

// getCharge returns what the entry's row costs its owner.
func (e Entry) getCharge() account {
	return account{catalogBytes: int64(entryCost + len(e.name) + proto.Size(e.Attributes))}
}

// addContent charges for a content outside the trash if sign is 1, or refunds it if sign is -1.
func (c *charges) addContent(charge contentCharge, sign int64) {
	if charge.size != 0 {
		c.space.live.AddBytes(charge.policy, sign*charge.size)
		charge.visitAccounts(sign, c.addToAccount)
	}
}

// replaceCharge refunds what a content outside the trash was last charged, and charges next instead.
func (c *charges) replaceCharge(content *Content, next contentCharge) {
	c.addContent(content.charged, -1)
	c.addContent(next, 1)
	content.charged = next
}

// rechargeContent refunds what a content was last charged, and charges next instead. A saved
// content is charged through its directory, so that its charges follow a tree into the trash.
func (t *transaction) rechargeContent(content *Content, next contentCharge) {
	if content.charged.equals(next) {
		return
	}
	t.chargeContent(content.charged, -1)
	t.chargeContent(next, 1)
	content.charged = next
}

func (t *transaction) chargeContent(charge contentCharge, sign int64) {
	if charge.directory == 0 {
		t.charges.addContent(charge, sign)
	} else {
		t.getTreeChange(charge.directory).summary.addContent(charge, sign)
	}
}

// chargeSummary accounts for a change below the root if isLive is set, and otherwise below a hidden directory.
func (t *transaction) chargeSummary(change summary, isLive bool) {
	if !isLive {
		t.charges.space.trash = admission.SumDemands(t.charges.space.trash, change.space)
		return
	}
	t.charges.space.live = admission.SumDemands(t.charges.space.live, change.space)
	t.charges.groups.addAll(change.groups, 1)
	for user, share := range change.users {
		t.charges.addToAccount(user, share.account)
	}
	if totals := change.sumTotals(); !t.isMigrating {
		t.counters.Files, t.counters.Bytes = t.counters.Files+totals.Files, t.counters.Bytes+totals.Bytes
	}
}

// flushCharges writes each changed account once, however often the command changed it.
func (t *transaction) flushCharges() error {
	for user, change := range t.charges.accounts {
		if change == (account{}) {
			continue
		}
		stored, err := t.getAccount(user)
		if err != nil {
			return err
		}
		stored = stored.add(change)
		t.setRow(encodeAccountKey(user), appendInt64(appendInt64(nil, stored.dataBytes), stored.catalogBytes))
	}
	if change := t.charges.space; len(change.live.Classes)+len(change.live.Pins)+len(change.trash.Classes)+len(change.trash.Pins) > 0 {
		t.ledger = ledger{admission.SumDemands(t.ledger.live, change.live), admission.SumDemands(t.ledger.trash, change.trash)}
	}
	t.charges = charges{}
	return nil
}
