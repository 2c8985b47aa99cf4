package gateway

import (
	"time"

	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// S3 clients move an object by a copy and a deletion. A copy onto its own source is a valid change of metadata, so
// only the deletion shows a move onto the same key: it is the next request about the key, and follows at once.

const (
	// maxMoveInterval is the longest time between the two requests of a move.
	maxMoveInterval = 10 * time.Second
	// maxReconnectionTime replaces it once the connection of the copy has closed, since a later deletion is another program's.
	maxReconnectionTime = 200 * time.Millisecond
	maxSelfCopies       = 1 << 15
)

func (c *call) recordSelfCopy() { c.server.selfCopies.Add(c.name, getConnectionState(c.ctx)) }

// forgetSelfCopy follows any request that names or lists key.
func (c *call) forgetSelfCopy(key string) {
	c.server.selfCopies.Remove(objectstore.Name{Bucket: c.name.Bucket, Key: key})
}

// checkNotSelfMove refuses the deletion that ends a move of key onto itself. It accepts a repeated one.
func (c *call) checkNotSelfMove(key string) error {
	connection, found := c.server.selfCopies.Get(objectstore.Name{Bucket: c.name.Bucket, Key: key})
	if c.forgetSelfCopy(key); !found || connection.hasBeenClosedFor(maxReconnectionTime) {
		return nil
	}
	return s3error.InvalidRequest.Errorf("key %q is kept, because it has just been copied onto itself, as in a move onto the same key; "+
		"to delete it, repeat the deletion", key)
}
