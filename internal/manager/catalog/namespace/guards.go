package namespace

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// This file derives the guards of directories from their entries, and sums what a user may list. See accounting/guards.go.

// EncodeGuard returns "" for a directory that every user may list.
func EncodeGuard(directory Entry) string {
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

// updateGuard makes a directory's record agree with its entry.
func (t *Transaction) updateGuard(entry Entry) error {
	if !entry.IsDirectory() || t.PredatesFormat(4) {
		return nil
	}
	directory, err := t.GetDirectory(entry.Directory)
	if guard := EncodeGuard(entry); err == nil && guard != directory.Guard {
		t.CountGuardedTotals(entry.Directory, directory, -1)
		directory.Guard, t.ChangedDirectories[entry.Directory] = guard, directory
		t.CountGuardedTotals(entry.Directory, directory, 1)
	}
	return cmp.Or(err, t.SetProtectionHash(entry.Directory, HashProtection(entry.GetProtection())))
}

// BackfillGuards calls updateGuard for the next batch of the directories that were created before the catalog's format.
func (t *Transaction) BackfillGuards() error {
	if t.PredatesFormat(4) || t.LastGuarded == math.MaxUint64 {
		return nil
	}
	keys := rowstore.WithPrefix(core.NewKey(core.TableDirectory)).StartAfter(accounting.EncodeDirectoryKey(max(t.LastGuarded, core.LastReservedDirectory)))
	ids, hasMore, err := core.Collect(rowstore.ScanRange(&t.Rows, keys, func(suffix, _ []byte) (core.DirectoryID, error) {
		return core.DirectoryID(core.DecodeInt64(suffix)), nil
	}), accounting.GuardBackfillBatchSize)
	if err != nil {
		return err
	}
	for _, id := range ids {
		entry, found, err := t.FindDirectoryEntry(id)
		if found {
			err = t.updateGuard(entry)
		}
		if err != nil {
			return err
		}
		t.LastGuarded = id
	}
	if !hasMore {
		t.LastGuarded = math.MaxUint64
	}
	return nil
}

// FindDirectoryEntry returns a directory's entry without its path or ancestors, also from the trash. It finds none after its deletion.
func (r *Reader) FindDirectoryEntry(id core.DirectoryID) (Entry, bool, error) {
	directory, found, err := rowstore.Get(&r.Rows, accounting.EncodeDirectoryKey(id), accounting.DecodeDirectory)
	if !found {
		return Entry{}, false, err
	}
	entry, found, err := r.GetChild(Entry{Directory: directory.Parent}, directory.Name, true)
	return entry, found && entry.Directory == id, err
}

// SumListableTotals counts the entries that a recursive listing by the caller would show, in a tree whose root the caller may list.
func (a *Access) SumListableTotals(tree Tree) (accounting.Totals, error) {
	if a.IsAdmin || tree.Totals == tree.Directory.Summary.Users[a.User].Totals {
		return tree.Totals, nil
	}
	if a.hasUnconfirmedOwner(tree.Directory.Summary) { // the guards describe modes that do not apply yet
		return tree.Directory.Summary.Users[a.User].Totals, a.GroupsErr
	}
	guarded, err := a.Reader.ReadGuardedTotals(tree.id, tree.Directory)
	if err != nil {
		return accounting.Totals{}, err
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
				return accounting.Totals{}, rowstore.WrapError(err)
			}
			below, err := a.sumReferencedTotals(core.DirectoryID(id))
			if err != nil {
				return accounting.Totals{}, err
			}
			hidden = hidden.Add(below, -1)
		}
		listable = listable.Add(hidden, -1)
	}
	return listable, a.GroupsErr
}

func (a *Access) isExcludedByGuard(guard string) bool {
	owner, rest, hasOwner := strings.Cut(guard, ":")
	group, class, _ := strings.Cut(rest, ":")
	return hasOwner && owner != a.User && (class == "" || a.IsMember(group) != (class == "g"))
}

// sumReferencedTotals is SumListableTotals for the directory of a guard "#ID".
func (a *Access) sumReferencedTotals(id core.DirectoryID) (accounting.Totals, error) {
	listable, isCached := a.listableTotals[id]
	if isCached {
		return listable, nil
	}
	tree, err := a.Reader.GetTree(Entry{Directory: id})
	if err == nil {
		listable, err = a.SumListableTotals(tree)
	}
	if err != nil {
		return accounting.Totals{}, err
	}
	a.listableTotals[id] = listable
	return listable, a.GroupsErr
}

// countListableEntry counts an entry and the descendants that the caller could list. It ignores the entry's ancestors.
func (a *Access) countListableEntry(entry Entry) (accounting.Totals, error) {
	if !entry.IsDirectory() || !a.HasPermission(&entry, PermitRead|PermitSearch) {
		return entry.getOwnTotals(), a.GroupsErr
	}
	tree, err := a.Reader.GetTree(entry)
	if err != nil {
		return accounting.Totals{}, err
	}
	totals, err := a.SumListableTotals(tree)
	return totals.Add(entry.getOwnTotals(), 1), err
}

// CountListableTree is CountTree for the response to a command. It must precede the command's changes.
func (t *Transaction) CountListableTree(root Entry) (accounting.Totals, error) {
	if t.PredatesFormat(4) {
		return t.CountTree(root)
	}
	return t.Access.countListableEntry(root)
}
