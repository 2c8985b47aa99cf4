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
