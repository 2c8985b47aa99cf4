package destination

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/shard"
)

// ShardLog is a hidden directory in the root, which exists while shards are filling the tree. It has an empty
// file INDEX-of-COUNT.VERSION for each shard that has delivered its share of a version of the source, and a file
// begun-INDEX-of-COUNT.REVISION for each start of a shard. One goroutine uses it.
type ShardLog struct {
	tree      *Tree
	directory entry
	shard     shard.Shard
	isCreated bool
}

// The log has newCopyName if the destination had no file when it was created. Otherwise a shard that has left no trace may
// have found the tree complete and succeeded, so only those that have begun are awaited.
const newCopyName, begunPrefix = "new", "begun-"

// OpenShardLog takes back what the shard has recorded before. transferKey tells apart the downloads into one root.
func (t *Tree) OpenShardLog(transferKey string, own shard.Shard) *ShardLog {
	name := fmt.Sprintf("%s%sshards-%.8x", formatPartialPrefix(RootName), temporarySuffix, sha256.Sum256([]byte(transferKey)))
	l := &ShardLog{tree: t, directory: t.getRootEntry(name), shard: own}
	if t.shardLog = l; !own.IsDivided() {
		return l
	}
	children, _ := t.readChildren(name) // RecordShare meets the same error
	for _, child := range children {
		if strings.HasPrefix(child.Name(), formatShardPrefix(own)) {
			_ = l.directory.getChild(child.Name()).remove() // the last shard may have removed it
		}
	}
	return l
}

// Create makes the log exist. A shard calls it when it finds that the copy at rootName lacks something of the source at revision.
func (l *ShardLog) Create(rootName string, revision exnode.Version) error {
	if l.isCreated {
		return nil
	}
	isNewCopy := !l.exists() && !l.tree.hasFileAt(rootName)
	err := l.tree.changeParent(l.directory, func() error { return l.directory.makeDirectory(ownerAccess) })
	if l.isCreated = err == nil || errors.Is(err, fs.ErrExist); !l.isCreated {
		return err
	} else if err == nil && isNewCopy {
		_ = l.directory.getChild(newCopyName).createMarker() // without either marker, another shard only does more work
	}
	_ = l.directory.getChild(fmt.Sprintf("%s%s%d", begunPrefix, formatShardPrefix(l.shard), revision)).createMarker()
	return nil
}

// GetFirstRevision returns the lowest revision that any shard has passed to Create, other than zero.
func (l *ShardLog) GetFirstRevision() (first exnode.Version) {
	children, _ := l.tree.readChildren(l.directory.name) // there is usually no log
	for _, child := range children {
		prefix, text, _ := strings.Cut(child.Name(), ".")
		if revision, _ := strconv.ParseUint(text, 10, 64); strings.HasPrefix(prefix, begunPrefix) && revision != 0 {
			first = min(cmp.Or(first, exnode.Version(revision)), exnode.Version(revision))
		}
	}
	return first
}

// hasFileAt reports whether anything but a directory is at or below name.
func (t *Tree) hasFileAt(name string) (hasFile bool) {
	if exists, isDirectory := t.CompareState(name, exnode.File{Attributes: exnode.Attributes{Type: exnode.TypeDirectory}}); !isDirectory {
		return exists
	}
	t.ListExtraEntries(name, func(_ string, isDirectory bool) bool {
		hasFile = hasFile || !isDirectory
		return hasFile
	})
	return hasFile
}

func formatShardPrefix(s shard.Shard) string {
	return strconv.Itoa(s.Index) + "-of-" + strconv.Itoa(s.Count) + "."
}

// RecordShare returns the shards that are awaited, and whether any other may have delivered another version or none.
// If there is no log, no shard has found anything to deliver, or one has taken itself for the last before this one began.
func (l *ShardLog) RecordShare(version string) (absentIndexes []int, hasOtherVersion bool, _ error) {
	err := l.directory.getChild(formatShardPrefix(l.shard) + version).createMarker()
	if isGone(err) {
		return nil, l.isCreated, nil
	} else if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, false, err
	}
	children, err := l.tree.readChildren(l.directory.name)
	if isGone(err) { // the last shard has seen this record
		return nil, false, nil
	}
	versions := map[string][]string{} // by prefix
	for _, child := range children {
		prefix, recorded, _ := strings.Cut(child.Name(), ".")
		versions[prefix+"."] = append(versions[prefix+"."], recorded)
	}
	for index := range l.shard.Count {
		prefix := formatShardPrefix(shard.Shard{Index: index, Count: l.shard.Count})
		recorded := versions[prefix]
		if len(recorded) == 0 && len(versions[newCopyName+"."])+len(versions[begunPrefix+prefix]) > 0 {
			absentIndexes = append(absentIndexes, index)
		}
		hasOtherVersion = hasOtherVersion || len(recorded) != 1 || recorded[0] != version
	}
	return absentIndexes, hasOtherVersion, err
}

// Remove follows the delivery of the whole tree. An undivided download calls it too, for the shards that it has replaced.
func (l *ShardLog) Remove() {
	if l.exists() {
		l.tree.removeFlatDirectory(l.directory)
	}
}

func (l *ShardLog) exists() bool {
	if l == nil {
		return false
	}
	_, err := l.directory.stat()
	return err == nil
}
