package namespace

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/manager/catalog/accounting"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// Tree describes the descendants of the directory at a path.
type Tree struct {
	accounting.Totals
	// Version is the last revision that changed a name, attribute, content or mark at or below the path.
	Version core.Revision
	// LastRemoval is the last revision that took anything away from the path.
	LastRemoval core.Revision
	// LastMove is the last revision after which a walk that began earlier may have missed an entry.
	LastMove core.Revision

	id        core.DirectoryID
	Directory *accounting.Directory
}

// GetNameChangeTime is as in [pb.Tree].
func (t Tree) GetNameChangeTime() (unixNanos int64) { return t.Directory.NameChangeTime }

// GetTree describes the descendants of a directory, in time that does not depend on their number.
func (r *Reader) GetTree(entry Entry) (Tree, error) {
	directory, err := r.GetDirectory(entry.Directory)
	if err != nil {
		return Tree{}, err
	}
	return Tree{
		Totals: directory.Summary.SumTotals(), Version: max(directory.Version, entry.Revision), id: entry.Directory, Directory: directory,
		LastRemoval: max(directory.LastRemoval, entry.LinkRevision), LastMove: max(directory.LastMove, entry.LinkRevision),
	}, nil
}

// CountTree counts an entry and its descendants.
func (r *Reader) CountTree(root Entry) (accounting.Totals, error) {
	if !root.IsDirectory() {
		return root.getOwnTotals(), nil
	}
	tree, err := r.GetTree(root)
	return tree.Add(root.getOwnTotals(), 1), err
}

// GetTreeVersion returns the last revision that changed an entry or anything below it.
func (t *Transaction) GetTreeVersion(entry Entry) (core.Revision, error) {
	if !entry.IsDirectory() {
		return entry.Revision, nil
	}
	directory, err := t.ReadDirectory(entry.Directory)
	if err != nil {
		return 0, err
	}
	return max(directory.Version, entry.Revision), nil
}

// CheckPathLengths rejects moving a tree to a path below which one of its entries could not be named.
func (r *Reader) CheckPathLengths(root Entry, destinationPath string) error {
	limit := exnode.MaxPathLength - len(destinationPath) + len(root.Path)
	mayExceedLimit := func(entry Entry) (bool, error) {
		directory, err := r.GetDirectory(entry.Directory)
		return err == nil && len(entry.Path)+directory.MaxPathLength > limit, err
	}
	for entry, err := range r.ScanDescendants(root, Walk{Descend: mayExceedLimit}) {
		if err != nil {
			return err
		}
		if excess := len(entry.Path) - limit; excess > 0 {
			return core.Reject(connect.CodeInvalidArgument, "a path below %q would have %d bytes, the limit is %d", destinationPath, exnode.MaxPathLength+excess, exnode.MaxPathLength)
		}
	}
	return nil
}

// IsCountedForGroup reports whether the summaries above an entry have its size in their groups.
func (r *Reader) IsCountedForGroup(entry Entry) bool {
	return entry.Group != "" && entry.IsFile() && string(EncodeEntryKey(entry.Parent, entry.Name)) < r.GroupCountCursor
}

// countEntry adds an entry's row to the summaries above it if sign is 1, or subtracts it if sign is -1.
func (t *Transaction) countEntry(entry Entry, sign int64) {
	change := &t.GetTreeChange(entry.Parent).Summary
	if AddEntry(change, entry, sign); t.IsCountedForGroup(entry) {
		change.Groups.Add(accounting.GroupShare{Group: entry.Group, Owner: entry.Owner}, sign*entry.Size)
	}
}

// BackfillGroups counts the next batch of entries in key order. Those behind the cursor are counted as they change.
func (t *Transaction) BackfillGroups() error {
	if t.PredatesFormat(5) || !t.IsCountingGroups() {
		return nil
	}
	keys, entryCount := rowstore.WithPrefix(core.NewKey(core.TableEntry)).StartAt([]byte(t.GroupCountCursor)), 0
	for entry, err := range rowstore.ScanRange(&t.Rows, keys, func(suffix, value []byte) (Entry, error) {
		entry, err := DecodeEntry(suffix, value)
		entry.Parent = core.DirectoryID(core.DecodeInt64(suffix))
		return entry, err
	}) {
		if entryCount++; err != nil || entryCount > accounting.GroupBackfillBatchSize {
			t.GroupCountCursor = string(EncodeEntryKey(entry.Parent, entry.GetSortName()))
			return err
		}
		if entry.Group != "" && entry.IsFile() {
			t.GetTreeChange(entry.Parent).Summary.Groups.Add(accounting.GroupShare{Group: entry.Group, Owner: entry.Owner}, entry.Size)
		}
	}
	t.GroupCountCursor = accounting.AllEntriesCounted
	return nil
}

// Reads are recorded by directory and day. People remove data by that day, so whatever is not known makes it later:
// an entry counts as read when it gets its path, and all count as read when the catalog is upgraded or restored.

// GetLastReadDay returns a day after which neither an entry nor a descendant has been read. The
// files of one directory share their reads, and so do all entries of a published output.
func (r *Reader) GetLastReadDay(entry Entry) (exnode.Day, error) {
	for outputPath := entry.GetOutputPath(); outputPath != "" && entry.Path != outputPath; {
		entry = *entry.Above
	}
	directory, err := r.GetDirectory(cmp.Or(entry.Directory, entry.Parent))
	if err != nil {
		return 0, err
	}
	day := directory.ReadDay
	if entry.IsDirectory() {
		day = directory.TreeReadDay
	}
	return max(day, exnode.GetDay(entry.ArrivalTimeUnixNanos), cmp.Or(r.FirstReadDay, exnode.GetDay(clock.Wall().UnixNano()))), nil
}

// MayListTree reports whether the caller may list each directory that holds an entry at or below a canonical path, and so may know its size.
func (a *Access) MayListTree(path string) (bool, error) {
	root, found, err := a.GetEntry(cmp.Or(path, core.RootPath)) // an upload whose marks have all been removed has no path
	if !found || !a.MayRead(root) {
		return false, core.IgnoreRefusal(err)
	}
	totals, err := a.Reader.CountTree(root)
	listable, listErr := a.countListableEntry(root)
	return listable == totals, cmp.Or(err, listErr)
}
