package namecache

import (
	"path"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// A sublease is a lease for a second cache that cannot be recalled, such as the kernel's. While one lasts, this
// cache does not acknowledge a move or a removal, so the writer's command has not returned (journal/small-files.md).
const (
	subleaseDuration = 50 * time.Millisecond
	// subleaseMargin allows for the second cache's starting its timer late, and for its coarse clock.
	subleaseMargin = 150 * time.Millisecond
)

// SubleaseDirectory returns for how long the caller may assume that remotePath is a directory. It sends no request, and
// returns zero unless the cache is exact and has a lease on the directory's entry.
func (c *Cache) SubleaseDirectory(remotePath string) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	parent, endsAt := c.directories.byPath[path.Dir(remotePath)], time.Now().Add(subleaseDuration+subleaseMargin)
	if c.config.MaxStaleness > 0 || c.ctx.Err() != nil || parent == nil || !c.getLease(parent.scope).isValidAt(endsAt) {
		return 0
	}
	if child, _ := parent.findChild(remotePath); child.Type != exnode.TypeDirectory {
		return 0
	}
	c.subleasedUntil = endsAt
	return subleaseDuration
}
