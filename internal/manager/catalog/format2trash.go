package catalog

import (
	"strings"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Of the ancestors of an item of the trash, format 2 recorded only the path of one, which a restore created with mode 0700.

// findFormat2PrivateAncestor returns the outermost directory above an entry that others may not read, or "".
func findFormat2PrivateAncestor(entry Entry) (outermost string) {
	const publicBits = uint32(permitRead | permitSearch)
	for directory := entry.above; directory != nil; directory = directory.above {
		if directory.Attributes.GetMode()&publicBits != publicBits {
			outermost = directory.Path
		}
	}
	return outermost
}

// listFormat2Ancestors returns the directories down to privateAncestor, which may be empty. Their owners are unknown.
func listFormat2Ancestors(privateAncestor string) (ancestors []*pb.Ancestor) {
	for range strings.Count(privateAncestor, "/") {
		ancestors = append(ancestors, &pb.Ancestor{Mode: sharedDirectoryMode})
	}
	if len(ancestors) > 0 {
		ancestors[len(ancestors)-1].Mode = privateDirectoryMode
	}
	return ancestors
}

// inferFormat2Ancestors is listFormat2Ancestors for an item. Only the user who removed it is known to have reached it.
// Its owner may have left the group since, so a tree with other users' entries gets that user as its private ancestor's owner.
func (r *reader) inferFormat2Ancestors(record *pb.TrashRecord, entry Entry) ([]*pb.Ancestor, error) {
	ancestors := listFormat2Ancestors(string(record.GetPrivateAncestor()))
	if !entry.IsDirectory() {
		return ancestors, nil
	}
	directory, err := r.getDirectory(entry.Directory)
	if err == nil && directory.summary.hasOtherOwner(entry.Owner) {
		ancestors[len(ancestors)-1].Owner = record.GetRemovedBy()
	}
	return ancestors, err
}
