package catalog

import (
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// minPrefetchCount is the number of files and extents from which a prefetch is cheaper than their lookups.
const minPrefetchCount = 32

// prefetchFileKeys prefetches the rows that saving the updates looks up: five for a new file, and each lookup
// would visit every level of the database. It changes only their speed, never their results.
func (t *transaction) prefetchFileKeys(upload Upload, updates []*pb.FileUpdate) error {
	itemCount := len(updates)
	for _, update := range updates {
		itemCount += len(update.GetExtents())
	}
	if itemCount < minPrefetchCount {
		return nil
	}
	var keys [][]byte
	parents := map[string]Entry{}
	for _, update := range updates {
		path := string(update.GetPath())
		if len(path) < 2 || path[0] != '/' || update.GetDeclaration() != nil {
			continue
		}
		keys = append(keys, encodePendingKey(upload.ID, path))
		for _, extent := range update.GetExtents() {
			digest := extent.GetDigest()
			keys = append(keys, encodeRegistrationPrefix(upload.Generation, path, extent.GetOffset()).withBytes(digest[:min(len(digest), keyPrefixSize)]))
		}
		parentPath, name := splitPath(path)
		parent, isKnown := parents[parentPath]
		if !isKnown && ValidatePath(parentPath) == nil {
			parent, _, _ = t.access.GetEntry(parentPath) // saving the update repeats the lookup, and reports its error
			parents[parentPath] = parent
		}
		if parent.IsDirectory() {
			directoryKey := encodeEntryKey(parent.Directory, name).withString("/")
			keys = append(keys, directoryKey[:len(directoryKey)-1], directoryKey, t.encodeMissingKey(markID{upload.ID, parent.Directory}, name))
		}
	}
	// Only this command can create directories and contents beyond the last ones.
	return t.rows.Prefetch(keys,
		rowstore.WithPrefix(newKey(tableEntry)).StartAt(encodeEntryKey(max(t.lastDirectory, lastReservedDirectory)+1, "")),
		rowstore.WithPrefix(newKey(tableContent)).StartAt(newKey(tableContent).withContent(t.lastContent+1)),
		rowstore.WithPrefix(newKey(tableUnsettled)).StartAt(newKey(tableUnsettled).withContent(t.lastContent+1)))
}
