package catalog

import (
	"maps"
	"slices"

	"github.com/suvela/depotfs/internal/manager/admission"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Totals counts entries, and the bytes of the regular files among them.
type Totals struct {
	Files, Symlinks, Directories int64
	Bytes                        int64
}

// CountEntries returns the number of entries of all types.
func (t Totals) CountEntries() int64 { return t.Files + t.Symlinks + t.Directories }

func (t Totals) add(other Totals, sign int64) Totals {
	return Totals{t.Files + sign*other.Files, t.Symlinks + sign*other.Symlinks, t.Directories + sign*other.Directories, t.Bytes + sign*other.Bytes}
}

// getOwnTotals counts the entry itself, without its descendants.
func (e Entry) getOwnTotals() Totals {
	switch {
	case e.IsDirectory():
		return Totals{Directories: 1}
	case e.IsFile():
		return Totals{Files: 1, Bytes: e.Size}
	default:
		return Totals{Symlinks: 1}
	}
}

// userShare is one user's part of a summary: the entries that the user owns, and what the user is charged.
type userShare struct {
	totals  Totals
	account account
}

// summary is a sum over a set of entries, contents and marks, or a change to such
// a sum. Its maps have no zero values. The zero value is empty.
type summary struct {
	users  map[string]userShare
	groups groupBytes
	space  admission.Demand
	marks  map[UploadID]int64 // the number of directories that each upload has marked

	rulePins map[uint64]Totals // the files that each rule has pinned; a directory has them in rows instead, see rulecounts.go
}

func (s *summary) addShare(user string, change userShare, sign int64) {
	if s.users == nil {
		s.users = map[string]userShare{}
	}
	share := s.users[user]
	share.totals = share.totals.add(change.totals, sign)
	share.account = share.account.add(account{sign * change.account.dataBytes, sign * change.account.catalogBytes})
	s.users[user] = share
	if share == (userShare{}) {
		delete(s.users, user)
	}
}

func (s *summary) addMarks(upload UploadID, count int64) {
	if s.marks == nil {
		s.marks = map[UploadID]int64{}
	}
	s.marks[upload] += count
	if s.marks[upload] == 0 {
		delete(s.marks, upload)
	}
}

func (s *summary) addRulePins(ruleID uint64, pinned Totals, sign int64) {
	if s.rulePins == nil {
		s.rulePins = map[uint64]Totals{}
	}
	if s.rulePins[ruleID] = s.rulePins[ruleID].add(pinned, sign); s.rulePins[ruleID] == (Totals{}) {
		delete(s.rulePins, ruleID)
	}
}

// add adds other if sign is 1, or subtracts it if sign is -1.
func (s *summary) add(other summary, sign int64) {
	for user, share := range other.users {
		s.addShare(user, share, sign)
	}
	s.groups.addAll(other.groups, sign)
	for upload, count := range other.marks {
		s.addMarks(upload, sign*count)
	}
	for ruleID, pinned := range other.rulePins {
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

// addEntry counts an entry's row, without its content or descendants.
func (s *summary) addEntry(entry Entry, sign int64) {
	s.addShare(entry.Owner, userShare{entry.getOwnTotals(), entry.getCharge()}, sign)
}

func (s *summary) addContent(charge contentCharge, sign int64) {
	s.space.AddBytes(charge.policy, sign*charge.size)
	for _, pin := range charge.rulePins {
		s.addRulePins(pin.GetRuleId(), Totals{Files: 1, Bytes: charge.size}, sign)
	}
	charge.visitAccounts(sign, func(user string, change account) { s.addShare(user, userShare{account: change}, 1) })
}

func (s summary) sumTotals() (totals Totals) {
	for _, share := range s.users {
		totals = totals.add(share.totals, 1)
	}
	return totals
}

// hasOtherOwner reports whether any of the entries belongs to someone other than user.
func (s summary) hasOtherOwner(user string) bool {
	return s.sumTotals() != s.users[user].totals
}

func (s summary) encode() *pb.Summary {
	message := &pb.Summary{Space: encodeDemand(s.space)}
	for _, user := range slices.Sorted(maps.Keys(s.users)) {
		totals, charged := s.users[user].totals, s.users[user].account
		message.Users = append(message.Users, &pb.Summary_User{
			Name: user, Files: totals.Files, Symlinks: totals.Symlinks, Directories: totals.Directories, Bytes: totals.Bytes,
			ChargedDataBytes: charged.dataBytes, ChargedCatalogBytes: charged.catalogBytes,
		})
	}
	for _, share := range s.groups.listShares() {
		message.Groups = append(message.Groups, &pb.Summary_Group{Name: share.group, Owner: share.owner, Bytes: s.groups[share]})
	}
	for _, upload := range slices.Sorted(maps.Keys(s.marks)) {
		message.Marks = append(message.Marks, &pb.Summary_Marks{UploadId: uint64(upload), Count: s.marks[upload]})
	}
	return message
}

func decodeSummary(message *pb.Summary) summary {
	decoded := summary{space: decodeDemand(message.GetSpace())}
	for _, user := range message.GetUsers() {
		decoded.addShare(user.GetName(), userShare{
			totals:  Totals{user.GetFiles(), user.GetSymlinks(), user.GetDirectories(), user.GetBytes()},
			account: account{user.GetChargedDataBytes(), user.GetChargedCatalogBytes()},
		}, 1)
	}
	for _, group := range message.GetGroups() {
		decoded.groups.add(groupShare{group.GetName(), group.GetOwner()}, group.GetBytes())
	}
	for _, marks := range message.GetMarks() {
		decoded.addMarks(UploadID(marks.GetUploadId()), marks.GetCount())
	}
	return decoded
}
