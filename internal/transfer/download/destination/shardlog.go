package destination

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/internal/base/shard"
)

// ShardLog is a hidden directory in the root, which exists while shards are filling the tree. It has an empty
// file INDEX-of-COUNT.VERSION for each shard that has delivered its share of a version of the source. One goroutine uses it.
type ShardLog struct {
	tree      *Tree
	directory entry
	shard     shard.Shard
	isCreated bool
}

// OpenShardLog takes back what the shard has recorded before. transferKey tells apart the downloads into one root.
func (t *Tree) OpenShardLog(transferKey string, own shard.Shard) *ShardLog {
	name := fmt.Sprintf("%s%sshards-%.8x", formatPartialPrefix(RootName), temporarySuffix, sha256.Sum256([]byte(transferKey)))
	l := &ShardLog{tree: t, directory: t.getRootMarker().getSibling(name), shard: own}
	if t.shardLog = l; !own.IsDivided() {
		return l
	}
	children, _ := t.readChildren(name) // RecordShare meets the same error
	for _, child := range children {
		if strings.HasPrefix(child.Name(), formatShardPrefix(own)) {
			_ = l.getChild(child.Name()).remove() // the last shard may have removed it
		}
	}
	return l
}

// Create makes the log exist. A shard calls it when it finds that the tree lacks something.
func (l *ShardLog) Create() error {
	if l.isCreated {
		return nil
	}
	err := l.tree.changeParent(l.directory, func() error { return l.directory.makeDirectory(ownerAccess) })
	if l.isCreated = err == nil || errors.Is(err, fs.ErrExist); l.isCreated {
		return nil
	}
	return err
}

func formatShardPrefix(s shard.Shard) string {
	return strconv.Itoa(s.Index) + "-of-" + strconv.Itoa(s.Count) + "."
}

func (l *ShardLog) getChild(name string) entry {
	return l.directory.getSibling(l.directory.name + "/" + name)
}

// RecordShare returns the shards that have recorded nothing, and whether any may have delivered another version.
// If there is no log, no shard has found anything to deliver, or one has taken itself for the last before this one began.
func (l *ShardLog) RecordShare(version string) (absentIndexes []int, hasOtherVersion bool, _ error) {
	err := l.getChild(formatShardPrefix(l.shard) + version).createMarker()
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
		recorded := versions[formatShardPrefix(shard.Shard{Index: index, Count: l.shard.Count})]
		if len(recorded) == 0 {
			absentIndexes = append(absentIndexes, index)
		}
		hasOtherVersion = hasOtherVersion || len(recorded) > 1 || len(recorded) == 1 && recorded[0] != version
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
