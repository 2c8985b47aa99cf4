package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A user's totals of a tree omit the entries of the directories that the user may not list. To avoid a walk, a directory's
// record sums its descendants by the guards between it and them.
//
// A guard is "OWNER:GROUP:CLASS", where CLASS says who besides the owner may list: nobody if it is empty, only the
// members of GROUP if it is "g", and only the others if it is "o". The guard "#ID" stands for those below a
// directory that has too many for its record. They are in rows of their own; see guardrows.go.

const (
	// A record's guarded totals may take minGuardedBytes, and guardedBytesPerUser more for each user in its summary.
	minGuardedBytes, guardedBytesPerUser = 1024, 256
	// encodedTotalsBytes is the estimated size of a [pb.GuardedTotals] without its guards.
	encodedTotalsBytes = 16
	// guardBackfillBatchSize is the number of directories that one tick visits.
	guardBackfillBatchSize = 2048
)

// guardedTotals is keyed by sorted guards that are separated by spaces. It has no empty key and no zero value.
type guardedTotals map[string]Totals

func (g *guardedTotals) add(guards string, totals Totals, sign int64) {
	if guards == "" || totals == (Totals{}) {
		return
	}
	if *g == nil {
		*g = guardedTotals{}
	}
	if sum := (*g)[guards].add(totals, sign); sum == (Totals{}) {
		delete(*g, guards)
	} else {
		(*g)[guards] = sum
	}
}

func (g guardedTotals) encode() (messages []*pb.GuardedTotals) {
	for _, guards := range slices.Sorted(maps.Keys(g)) {
		totals := g[guards]
		messages = append(messages, &pb.GuardedTotals{Guards: guards, Files: totals.Files, Symlinks: totals.Symlinks, Directories: totals.Directories, Bytes: totals.Bytes})
	}
	return messages
}

func decodeGuardedTotals(messages []*pb.GuardedTotals) (decoded guardedTotals) {
	for _, message := range messages {
		decoded.add(message.GetGuards(), Totals{message.GetFiles(), message.GetSymlinks(), message.GetDirectories(), message.GetBytes()}, 1)
	}
	return decoded
}

// encodeGuard returns "" for a directory that every user may list.
func encodeGuard(directory Entry) string {
	mode := directory.Attributes.GetMode()
	mayOthersList := mode&0o005 == 0o005
	switch mayMembersList := mode&0o050 == 0o050; {
	case directory.Group != "" && mayMembersList && !mayOthersList:
		return directory.Owner + ":" + directory.Group + ":g"
	case directory.Group != "" && !mayMembersList && mayOthersList:
		return directory.Owner + ":" + directory.Group + ":o"
	case mayOthersList:
		return ""
	default:
		return directory.Owner + "::"
	}
}

// joinGuards adds guard to a key of guardedTotals. A guard that admits only its owner replaces that owner's other guards.
func joinGuards(guards, guard string) string {
	if guard == "" || guards == "" || guards == guard {
		return cmp.Or(guards, guard)
	}
	owner, rest, _ := strings.Cut(guard, ":")
	joined := strings.Fields(guards)
	if slices.Contains(joined, guard) || slices.Contains(joined, owner+"::") {
		return guards
	} else if rest == ":" {
		joined = slices.DeleteFunc(joined, func(other string) bool { return strings.HasPrefix(other, owner+":") })
	}
	joined = append(joined, guard)
	slices.Sort(joined)
	return strings.Join(joined, " ")
}

// visitGuardedTotals yields the descendants of the directory with id, by the guards between its parent and them.
func (d *Directory) visitGuardedTotals(id DirectoryID, visit func(guards string, totals Totals)) {
	if d.hasTooManyGuards {
		visit(joinGuards(fmt.Sprintf("#%016x", uint64(id)), d.guard), d.summary.sumTotals())
		return
	}
	var guardedSum Totals
	for guards, totals := range d.guarded {
		visit(joinGuards(guards, d.guard), totals)
		guardedSum = guardedSum.add(totals, 1)
	}
	if d.guard != "" {
		visit(d.guard, d.summary.sumTotals().add(guardedSum, -1))
	}
}

// countGuardedTotals adds a directory's descendants to the guarded totals of its parent if sign is 1, and subtracts
// them if it is -1. Every change of the directory's parent, guard or totals lies between two such calls.
func (t *transaction) countGuardedTotals(id DirectoryID, directory *Directory, sign int64) {
	if id > lastReservedDirectory && directory.parent != trashDirectory && directory.parent != purgedDirectory {
		directory.visitGuardedTotals(id, func(guards string, totals Totals) {
			t.getTreeChange(directory.parent).guarded.add(guards, totals, sign)
		})
	}
}

// applyGuardedChange is called after the summary has been updated.
func (t *transaction) applyGuardedChange(id DirectoryID, directory *Directory, change guardedTotals) error {
	if len(change) == 0 {
		return nil
	}
	maxBytes := minGuardedBytes + guardedBytesPerUser*len(directory.summary.users)
	if directory.hasTooManyGuards {
		if hasDeletedRow, err := t.addToGuardRows(id, change); err != nil || !hasDeletedRow {
			return err
		}
		return t.inlineGuardRows(id, directory, maxBytes/2)
	}
	for guards, totals := range change {
		directory.guarded.add(guards, totals, 1)
	}
	byteCount := 0
	for guards := range directory.guarded {
		byteCount += len(guards) + encodedTotalsBytes
	}
	if byteCount <= maxBytes {
		return nil
	}
	_, err := t.addToGuardRows(id, directory.guarded)
	directory.guarded, directory.hasTooManyGuards = nil, true
	return err
}

// updateGuard makes a directory's record agree with its entry.
func (t *transaction) updateGuard(entry Entry) error {
	if !entry.IsDirectory() || t.predatesFormat(4) {
		return nil
	}
	directory, err := t.getDirectory(entry.Directory)
	if guard := encodeGuard(entry); err == nil && guard != directory.guard {
		t.countGuardedTotals(entry.Directory, directory, -1)
		directory.guard, t.changedDirectories[entry.Directory] = guard, directory
		t.countGuardedTotals(entry.Directory, directory, 1)
	}
	return cmp.Or(err, t.setProtectionHash(entry.Directory, hashProtection(entry.getProtection())))
}

// backfillGuards calls updateGuard for the next batch of the directories that were created before the catalog's format.
func (t *transaction) backfillGuards() error {
	if t.predatesFormat(4) || t.lastGuarded == math.MaxUint64 {
		return nil
	}
	keys := rowstore.WithPrefix(newKey(tableDirectory)).StartAfter(encodeDirectoryKey(max(t.lastGuarded, lastReservedDirectory)))
	ids, hasMore, err := Collect(rowstore.ScanRange(&t.rows, keys, func(suffix, _ []byte) (DirectoryID, error) { return DirectoryID(decodeInt64(suffix)), nil }), guardBackfillBatchSize)
	if err != nil {
		return err
	}
	for _, id := range ids {
		entry, found, err := t.findDirectoryEntry(id)
		if found {
			err = t.updateGuard(entry)
		}
		if err != nil {
			return err
		}
		t.lastGuarded = id
	}
	if !hasMore {
		t.lastGuarded = math.MaxUint64
	}
	return nil
}

// findDirectoryEntry returns a directory's entry without its path or ancestors, also from the trash. It finds none after its deletion.
func (r *reader) findDirectoryEntry(id DirectoryID) (Entry, bool, error) {
	directory, found, err := rowstore.Get(&r.rows, encodeDirectoryKey(id), decodeDirectory)
	if !found {
		return Entry{}, false, err
	}
	entry, found, err := r.getChild(Entry{Directory: directory.parent}, directory.name, true)
	return entry, found && entry.Directory == id, err
}

// SumListableTotals counts the entries that a recursive listing by the caller would show, in a tree whose root the caller may list.
func (a *Access) SumListableTotals(tree Tree) (Totals, error) {
	if a.isAdmin || tree.Totals == tree.directory.summary.users[a.user].totals {
		return tree.Totals, nil
	}
	if a.hasUnconfirmedOwner(tree.directory.summary) { // the guards describe modes that do not apply yet
		return tree.directory.summary.users[a.user].totals, a.groupsErr
	}
	guarded, err := a.reader.readGuardedTotals(tree.id, tree.directory)
	if err != nil {
		return Totals{}, err
	}
	listable := tree.Totals
	for _, guards := range slices.Sorted(maps.Keys(guarded)) { // the order decides a command's count of rows
		hidden := guarded[guards]
		if list := strings.Fields(guards); !slices.ContainsFunc(list, a.isExcludedByGuard) {
			encodedID, isReference := strings.CutPrefix(list[0], "#") // it sorts before every name
			if !isReference {
				continue
			}
			id, err := strconv.ParseUint(encodedID, 16, 64)
			if err != nil {
				return Totals{}, rowstore.WrapError(err)
			}
			below, err := a.sumReferencedTotals(DirectoryID(id))
			if err != nil {
				return Totals{}, err
			}
			hidden = hidden.add(below, -1)
		}
		listable = listable.add(hidden, -1)
	}
	return listable, a.groupsErr
}

func (a *Access) isExcludedByGuard(guard string) bool {
	owner, rest, hasOwner := strings.Cut(guard, ":")
	group, class, _ := strings.Cut(rest, ":")
	return hasOwner && owner != a.user && (class == "" || a.isMember(group) != (class == "g"))
}

// sumReferencedTotals is SumListableTotals for the directory of a guard "#ID".
func (a *Access) sumReferencedTotals(id DirectoryID) (Totals, error) {
	listable, isCached := a.listableTotals[id]
	if isCached {
		return listable, nil
	}
	tree, err := a.reader.GetTree(Entry{Directory: id})
	if err == nil {
		listable, err = a.SumListableTotals(tree)
	}
	if err != nil {
		return Totals{}, err
	}
	if a.listableTotals == nil {
		a.listableTotals = map[DirectoryID]Totals{}
	}
	a.listableTotals[id] = listable
	return listable, a.groupsErr
}

// countListableEntry counts an entry and the descendants that the caller could list. It ignores the entry's ancestors.
func (a *Access) countListableEntry(entry Entry) (Totals, error) {
	if !entry.IsDirectory() || !a.hasPermission(&entry, permitRead|permitSearch) {
		return entry.getOwnTotals(), a.groupsErr
	}
	tree, err := a.reader.GetTree(entry)
	if err != nil {
		return Totals{}, err
	}
	totals, err := a.SumListableTotals(tree)
	return totals.add(entry.getOwnTotals(), 1), err
}

// countListableTree is countTree for the response to a command. It must precede the command's changes.
func (t *transaction) countListableTree(root Entry) (Totals, error) {
	if t.predatesFormat(4) {
		return t.countTree(root)
	}
	return t.access.countListableEntry(root)
}
