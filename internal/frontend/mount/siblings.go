package mount

import (
	"path"

	"github.com/suvela/depotfs/client"
)

// siblingPageSize limits the entries plus extents that one prefetch reads, so that it is normally one request.
const siblingPageSize = 1024

// prefetchSiblingExtents acts on a small file that is known only from a listing, and so has no extent. Its read
// would need a catalog request. This request also brings the extents of the small files after it, which a program
// such as tar opens next. Any failure is left for the read to report.
func (n *node) prefetchSiblingExtents() {
	entry := n.entry.Load()
	_, parent := n.Parent()
	if parent == nil || entry.ExtentCount != 1 || len(entry.FirstExtents)+len(entry.RangeExtents) > 0 {
		return
	}
	options := client.ListOptions{IncludeExtents: true, SkipLeaseWait: true, StartAfter: getKeyBefore(entry.Path), PageSize: siblingPageSize}
	remainingCount := siblingPageSize
	for sibling, err := range n.fileSystem.Client.List(n.fileSystem.ctx, path.Dir(entry.Path), options) {
		if err != nil {
			return
		}
		if sibling.ExtentCount == 1 {
			parent.Operations().(*node).updateChild(sibling)
		}
		if remainingCount -= 1 + len(sibling.FirstExtents); remainingCount <= 0 {
			return
		}
	}
}

// getKeyBefore returns a sort key just before remotePath, whose last byte cannot be zero.
func getKeyBefore(remotePath string) string {
	key := []byte(remotePath)
	key[len(key)-1]--
	return string(key) + "\xff"
}
