package namecache

import (
	"maps"
	"path"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const (
	// maxLeaseScopes is the manager's limit for one request.
	maxLeaseScopes = 64
	// A lease is renewed along with the others until it has been unused for maxLeaseIdleTime.
	maxLeaseIdleTime = 10 * time.Second
	// leaseSafetyPercent of a lease is used, in case the manager's clock runs faster than this one.
	leaseSafetyPercent = 95
	// A lease that is in use is renewed after 1/renewalDivisor of its length.
	renewalDivisor = 3

	watchDuration      = 3 * time.Second
	watchRetryInterval = 200 * time.Millisecond
)

// lease says until when the cached directories of one scope are current.
type lease struct {
	renewAt, validUntil time.Time
	usedAt              time.Time
	renewal             *request // nil unless one is in flight
}

// isValidAt also reads the wall clock, because the monotonic one stops while the computer sleeps.
func (l *lease) isValidAt(instant time.Time) bool {
	return instant.Before(l.validUntil) && instant.Round(0).Before(l.validUntil.Round(0))
}

// getLease records a use of a scope's lease. Without leases, one revalidation covers the whole tree. The caller holds the mutex.
func (c *Cache) getLease(s scope) *lease {
	if c.config.MaxStaleness > 0 {
		s = scope{c.config.Root, true}
	}
	if c.leases[s] == nil {
		c.leases[s] = &lease{}
	}
	c.leases[s].usedAt = time.Now()
	return c.leases[s]
}

// useLease reports whether a scope has been valid at some time since startedAt, and renews it early. The caller holds the mutex.
func (c *Cache) useLease(s scope, startedAt time.Time) bool {
	l := c.getLease(s)
	isValid := l.isValidAt(startedAt)
	if isValid && startedAt.After(l.renewAt) {
		c.requestLease(s)
	}
	return isValid
}

// requestLease returns a request that renews a scope's lease, and the others that are in use. The caller holds the mutex.
func (c *Cache) requestLease(s scope) *request {
	if renewal := c.getLease(s).renewal; renewal != nil {
		return renewal
	}
	maps.DeleteFunc(c.leases, func(_ scope, l *lease) bool { return l.renewal == nil && time.Since(l.usedAt) > maxLeaseIdleTime })
	scopes := slices.SortedFunc(maps.Keys(c.leases), func(a, b scope) int { return c.leases[b].usedAt.Compare(c.leases[a].usedAt) })
	message, renewed := c.newRevalidation(), []*lease(nil)
	for _, s := range scopes[:min(len(scopes), maxLeaseScopes)] {
		renewed = append(renewed, c.leases[s])
		if c.config.MaxStaleness == 0 {
			message.Scopes = append(message.Scopes, &pb.CacheScope{Path: []byte(s.path), IsTree: s.isTree})
		}
	}
	renewal := c.startRequest(func() error { return c.renewLeases(message, renewed) })
	for _, l := range renewed {
		l.renewal = renewal
	}
	if c.config.MaxStaleness == 0 && !c.isWatching {
		c.isWatching = true
		c.workers.Go(c.watchRecalls)
	}
	return renewal
}

func (c *Cache) newRevalidation() *pb.RevalidateRequest {
	return &pb.RevalidateRequest{Path: []byte(c.config.Root), AfterRevision: c.revision, CacheId: c.cacheID}
}

// waitUntilAcknowledgeable must precede the sending of a result of newRevalidation.
func (c *Cache) waitUntilAcknowledgeable() {
	c.mutex.Lock()
	acknowledgeAt := c.acknowledgeAt
	c.mutex.Unlock()
	time.Sleep(time.Until(acknowledgeAt))
}

func (c *Cache) renewLeases(message *pb.RevalidateRequest, renewed []*lease) error {
	c.waitUntilAcknowledgeable()
	sentAt := time.Now()
	response, err := c.config.Files.Revalidate(c.ctx, message)
	length := c.config.MaxStaleness
	if length == 0 {
		length = time.Duration(response.GetLeaseNanos()) * leaseSafetyPercent / 100
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dropOutdated(message, response)
	for _, l := range renewed {
		l.renewal = nil
		if err == nil && sentAt.Add(length).After(l.validUntil) {
			l.renewAt, l.validUntil = sentAt.Add(length/renewalDivisor), sentAt.Add(length)
		}
	}
	return err
}

// dropOutdated ignores a nil response. Responses may arrive in any order, because each covers all since an earlier value of c.revision.
// A response from before its own request's revision shows that a restore has chosen a lower epoch, and outdates the whole tree.
func (c *Cache) dropOutdated(request *pb.RevalidateRequest, response *pb.RevalidateResponse) {
	if response == nil || response.GetRevision() <= c.revision && response.GetRevision() >= request.GetAfterRevision() {
		return
	}
	outdated := scopeSet{}
	for _, message := range response.GetOutdated() {
		outdated[scope{string(message.GetPath()), message.GetIsTree()}] = true
		if message.GetIsTree() { // no other change takes a directory from its path
			c.acknowledgeAt = c.subleasedUntil
		}
	}
	c.directories.removeOutdated(outdated)
	for _, running := range c.loads {
		maps.Copy(running.outdated, outdated)
	}
	c.revision = response.GetRevision()
}

// watchRecalls long-polls while a lease may be held. Each request acknowledges what the previous one reported, which lets the writers go on.
// Correctness does not depend on it: a change that is never acknowledged waits for the end of the lease.
func (c *Cache) watchRecalls() {
	for message := c.continueWatch(); message != nil; message = c.continueWatch() {
		c.waitUntilAcknowledgeable()
		response, err := c.config.Files.Revalidate(managerclient.WithServerTime(c.ctx, watchDuration), message)
		c.mutex.Lock()
		c.dropOutdated(message, response)
		c.mutex.Unlock()
		if err != nil && wait.Sleep(c.ctx, watchRetryInterval) != nil {
			return
		}
	}
}

// continueWatch returns the next request of watchRecalls, or nil if it should end.
func (c *Cache) continueWatch() *pb.RevalidateRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range c.leases {
		// The manager's count of a lease ends later than this one.
		if l.renewal != nil || time.Since(l.validUntil) < watchDuration {
			message := c.newRevalidation()
			message.WaitNanos = int64(watchDuration)
			return message
		}
	}
	c.isWatching = false
	return nil
}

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
