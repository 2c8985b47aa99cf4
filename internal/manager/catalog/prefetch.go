package catalog

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Saving a new file looks up four keys that do not exist, and each lookup
// visits every level of the database. The keys of one batch are usually close
// together, so one scan of their range answers them all.
const (
	// minPrefetchLookups is the number of lookups from which a scan is cheaper.
	minPrefetchLookups = 32
	// prefetchRowsPerLookup abandons the scan of a range that holds many other keys.
	prefetchRowsPerLookup = 4
)

// prefetchKeys prepares for lookupCount lookups of keys from first up to those
// that start with last. It changes only their speed, never their results.
func (t *transaction) prefetchKeys(first, last key, lookupCount int) error {
	if lookupCount < minPrefetchLookups {
		return nil
	}
	return t.rows.Prefetch(rowstore.Range{Start: first, End: rowstore.WithPrefix(last).End}, prefetchRowsPerLookup*lookupCount)
}

// prefetchFileKeys prefetches the keys that saving the updates looks up.
func (t *transaction) prefetchFileKeys(upload Upload, updates []*pb.FileUpdate) error {
	if len(updates) == 0 {
		return nil
	}
	comparePaths := func(a, b *pb.FileUpdate) int { return bytes.Compare(a.GetPath(), b.GetPath()) }
	firstPath, lastPath := string(slices.MinFunc(updates, comparePaths).GetPath()), string(slices.MaxFunc(updates, comparePaths).GetPath())
	extentCount, firstOffset, lastOffset := 0, int64(math.MaxInt64), int64(0)
	for _, update := range updates {
		for _, extent := range update.GetExtents() {
			extentCount, firstOffset, lastOffset = extentCount+1, min(firstOffset, extent.GetOffset()), max(lastOffset, extent.GetOffset())
		}
	}
	return cmp.Or(
		t.prefetchEntryKeys(updates),
		t.prefetchKeys(encodePendingKey(upload.ID, firstPath), encodePendingKey(upload.ID, lastPath), len(updates)),
		t.prefetchKeys(encodeRegistrationPrefix(upload.Epoch, firstPath, firstOffset), encodeRegistrationPrefix(upload.Epoch, lastPath, lastOffset), extentCount),
	)
}

// prefetchEntryKeys covers the updates whose directories exist, and all directories and contents that the command creates.
func (t *transaction) prefetchEntryKeys(updates []*pb.FileUpdate) error {
	if len(updates) < minPrefetchLookups {
		return nil
	}
	var keys []key
	previousPath, parent := "", Entry{}
	for _, update := range updates {
		path := string(update.GetPath())
		if len(path) < 2 || path[0] != '/' {
			continue
		}
		parentPath, name := splitPath(path)
		if parentPath != previousPath {
			previousPath, parent = parentPath, Entry{}
			if ValidatePath(parentPath) == nil {
				parent, _, _ = t.access.GetEntry(parentPath) // saving the update repeats the lookup, and reports its error
			}
		}
		if parent.IsDirectory() {
			keys = append(keys, encodeEntryKey(parent.Directory, name))
		}
	}
	newKeys := rowstore.WithPrefix(newKey(tableEntry)).StartAt(encodeEntryKey(max(t.lastDirectory, lastReservedDirectory)+1, ""))
	t.rows.AssumeEmpty(newKeys)
	for _, table := range []byte{tableContent, tableUnsettled} {
		t.rows.AssumeEmpty(rowstore.WithPrefix(newKey(table)).StartAt(newKey(table).withContent(t.lastContent + 1)))
	}
	if len(keys) == 0 {
		return nil
	}
	compareKeys := func(a, b key) int { return bytes.Compare(a, b) }
	return t.prefetchKeys(slices.MinFunc(keys, compareKeys), slices.MaxFunc(keys, compareKeys), len(keys))
}
