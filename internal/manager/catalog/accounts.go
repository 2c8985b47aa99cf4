package catalog

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/admission"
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
	stored, _, err := getRow(r, encodeAccountKey(user), func(_, value []byte) (account, error) {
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
	isTrashed         bool
}

func (c Content) getCharge() contentCharge {
	return contentCharge{c.Owner, c.Size, c.ExtentCount, c.Policy, c.Additions, c.Trashed}
}

// charges collects changes to the accounts and to the ledger. The zero value is empty.
type charges struct {
	accounts map[string]account // by user
	space    ledger
}

func (c *charges) addToAccount(user string, change account) {
	if c.accounts == nil {
		c.accounts = map[string]account{}
	}
	c.accounts[user] = c.accounts[user].add(change)
}

// addContent charges for a content if sign is 1, or refunds it if sign is -1.
func (c *charges) addContent(charge contentCharge, sign int64) {
	byteCount := sign * charge.size
	if charge.isTrashed {
		c.space.trash.AddBytes(charge.policy, byteCount)
		return
	}
	if byteCount == 0 {
		return
	}
	c.space.live.AddBytes(charge.policy, byteCount)
	ownerCopies := 1 + charge.policy.TargetReplicas - charge.policy.MinReplicas
	for _, addition := range charge.additions {
		c.addToAccount(addition.User, account{dataBytes: byteCount * int64(addition.Replicas)})
		ownerCopies -= addition.Replicas
	}
	c.addToAccount(charge.owner, account{byteCount * int64(ownerCopies), sign * charge.extentCount * extentCost})
}

// replaceCharge refunds what a content was last charged, and charges next instead.
func (c *charges) replaceCharge(content *Content, next contentCharge) {
	c.addContent(content.charged, -1)
	c.addContent(next, 1)
	content.charged = next
}

// chargeEntry charges owner for an entry of the namespace if sign is 1, or refunds it if sign is -1.
func (t *transaction) chargeEntry(owner, name string, attributes *pb.Attributes, sign int64) {
	t.charges.addToAccount(owner, account{catalogBytes: sign * int64(entryCost+len(name)+proto.Size(attributes))})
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

// rebuildAccounts computes the accounts and the ledger from the primary records.
func (t *transaction) rebuildAccounts() error {
	t.deleteRange(withPrefix(newKey(tableUsage)))
	t.ledger, t.charges = ledger{}, charges{}
	for content, err := range scanRows(&t.reader, withPrefix(newKey(tableContent)), decodeContent) {
		if err != nil {
			return err
		}
		t.charges.addContent(content.charged, 1)
	}
	return t.flushCharges()
}

// addMissingLedger upgrades a catalog that was written before the ledger existed.
func (s *Store) addMissingLedger() error {
	t := s.beginTransaction(s.state.revision, nil)
	defer t.close()
	record, found, err := getRow(&t.reader, newKey(tableState), decodeMessage[pb.StateRecord])
	if !found || record.GetLedger() != nil {
		return err
	}
	if err := t.rebuildAccounts(); err != nil {
		return err
	}
	return s.commitTransaction(t)
}
