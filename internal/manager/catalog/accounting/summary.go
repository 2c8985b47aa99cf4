package accounting

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Totals counts entries, and the bytes of the regular files among them.
type Totals struct {
	Files, Symlinks, Directories int64
	Bytes                        int64
}

// CountEntries returns the number of entries of all types.
func (t Totals) CountEntries() int64 { return t.Files + t.Symlinks + t.Directories }

// Add returns the sum if sign is 1, or the difference if sign is -1.
func (t Totals) Add(other Totals, sign int64) Totals {
	return Totals{t.Files + sign*other.Files, t.Symlinks + sign*other.Symlinks, t.Directories + sign*other.Directories, t.Bytes + sign*other.Bytes}
}

// UserShare is one user's part of a summary: the entries that the user owns, and what the user is charged.
type UserShare struct {
	Totals  Totals
	Account Account
}

// Summary is a sum over a set of entries, contents and marks, or a change to such
// a sum. Its maps have no zero values. The zero value is empty.
type Summary struct {
	Users  map[string]UserShare
	Groups GroupBytes
	space  admission.Demand
	Marks  map[core.UploadID]int64 // the number of directories that each upload has marked

	RulePins map[uint64]Totals // the files that each rule has pinned; a directory has them in rows instead, see rulecounts.go
}

// AddShare adds change to the share of user if sign is 1, or subtracts it if sign is -1.
func (s *Summary) AddShare(user string, change UserShare, sign int64) {
	share, charged := s.Users[user], Account{sign * change.Account.DataBytes, sign * change.Account.CatalogBytes}
	setNonzero(&s.Users, user, UserShare{share.Totals.Add(change.Totals, sign), share.Account.Add(charged)})
}

// AddMarks adds count, which may be negative, to the directories that upload has marked.
func (s *Summary) AddMarks(upload core.UploadID, count int64) {
	setNonzero(&s.Marks, upload, s.Marks[upload]+count)
}

func (s *Summary) addRulePins(ruleID uint64, pinned Totals, sign int64) {
	setNonzero(&s.RulePins, ruleID, s.RulePins[ruleID].Add(pinned, sign))
}

// Add adds other if sign is 1, or subtracts it if sign is -1.
func (s *Summary) Add(other Summary, sign int64) {
	for user, share := range other.Users {
		s.AddShare(user, share, sign)
	}
	s.Groups.addAll(other.Groups, sign)
	for upload, count := range other.Marks {
		s.AddMarks(upload, sign*count)
	}
	for ruleID, pinned := range other.RulePins {
		s.addRulePins(ruleID, pinned, sign)
	}
	if len(other.space.Classes)+len(other.space.Pins) == 0 {
		return
	}
	if sign < 0 {
		other.space = other.space.Negate()
	}
	s.space = admission.SumDemands(s.space, other.space)
}

// GetSpace returns the depot space that the contents are entitled to. The caller must not modify it.
func (s Summary) GetSpace() admission.Demand { return s.space }

// AddContent counts a content's space, pins and charges if sign is 1, or subtracts them if sign is -1.
func (s *Summary) AddContent(charge ContentCharge, sign int64) {
	s.space.AddBytes(charge.Policy, sign*charge.Size)
	for _, pin := range charge.RulePins {
		s.addRulePins(pin.GetRuleId(), Totals{Files: 1, Bytes: charge.Size}, sign)
	}
	charge.visitAccounts(sign, func(user string, change Account) { s.AddShare(user, UserShare{Account: change}, 1) })
}

// SumTotals counts the entries of all users.
func (s Summary) SumTotals() (totals Totals) {
	for _, share := range s.Users {
		totals = totals.Add(share.Totals, 1)
	}
	return totals
}

// HasOtherOwner reports whether any of the entries belongs to someone other than user.
func (s Summary) HasOtherOwner(user string) bool {
	return s.SumTotals() != s.Users[user].Totals
}

// Encode converts the summary, without its rule pins, to a message.
func (s Summary) Encode() *pb.Summary {
	message := &pb.Summary{Space: EncodeDemand(s.space)}
	for _, user := range slices.Sorted(maps.Keys(s.Users)) {
		totals, charged := s.Users[user].Totals, s.Users[user].Account
		message.Users = append(message.Users, &pb.Summary_User{
			Name: user, Files: totals.Files, Symlinks: totals.Symlinks, Directories: totals.Directories, Bytes: totals.Bytes,
			ChargedDataBytes: charged.DataBytes, ChargedCatalogBytes: charged.CatalogBytes,
		})
	}
	for _, share := range s.Groups.listShares() {
		message.Groups = append(message.Groups, &pb.Summary_Group{Name: share.Group, Owner: share.Owner, Bytes: s.Groups[share]})
	}
	for _, upload := range slices.Sorted(maps.Keys(s.Marks)) {
		message.Marks = append(message.Marks, &pb.Summary_Marks{UploadId: uint64(upload), Count: s.Marks[upload]})
	}
	return message
}

func decodeSummary(message *pb.Summary) Summary {
	decoded := Summary{space: DecodeDemand(message.GetSpace())}
	for _, user := range message.GetUsers() {
		decoded.AddShare(user.GetName(), UserShare{
			Totals:  Totals{user.GetFiles(), user.GetSymlinks(), user.GetDirectories(), user.GetBytes()},
			Account: Account{user.GetChargedDataBytes(), user.GetChargedCatalogBytes()},
		}, 1)
	}
	for _, group := range message.GetGroups() {
		decoded.Groups.Add(GroupShare{group.GetName(), group.GetOwner()}, group.GetBytes())
	}
	for _, marks := range message.GetMarks() {
		decoded.AddMarks(core.UploadID(marks.GetUploadId()), marks.GetCount())
	}
	return decoded
}

// setNonzero sets a value of a map, which may be nil, and which has no zero values.
func setNonzero[M ~map[K]V, K, V comparable](values *M, key K, value V) {
	switch {
	case value == *new(V):
		delete(*values, key)
	case *values == nil:
		*values = M{key: value}
	default:
		(*values)[key] = value
	}
}
