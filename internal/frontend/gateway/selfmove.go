package gateway

import (
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/internal/frontend/gateway/objectstore"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// S3 clients move an object by a copy and a deletion. A copy onto its own source is a valid change of metadata, so
// only the deletion shows a move onto the same key: it is that client's next request about the key, and follows at once.

// maxMoveInterval is the longest time between the two requests of a move.
const maxMoveInterval = 10 * time.Second

// movingUserAgents occur in the User-Agent of "aws s3 mv" and of s5cmd, which do not always notice such a move.
// The requests of other programs cannot be told from a change of metadata and an intended deletion.
var movingUserAgents = []string{"md/command#s3.mv", "aws-sdk-go/"}

// selfCopy identifies a copy of an object onto itself.
type selfCopy struct {
	name           objectstore.Name
	userAgentIndex int // in movingUserAgents, or -1
}

func (c *call) newSelfCopy(key string) selfCopy {
	index := slices.IndexFunc(movingUserAgents, func(text string) bool { return strings.Contains(c.request.UserAgent(), text) })
	return selfCopy{objectstore.Name{Bucket: c.name.Bucket, Key: key}, index}
}

func (c *call) recordSelfCopy() {
	if record := c.newSelfCopy(c.name.Key); record.userAgentIndex >= 0 {
		c.server.selfCopies.addKey(record)
	}
}

// forgetSelfCopy follows any request that names or lists key.
func (c *call) forgetSelfCopy(key string) { c.server.selfCopies.removeKey(c.newSelfCopy(key)) }

// checkNotSelfMove refuses the deletion that ends a move of key onto itself. It accepts a repeated one.
func (c *call) checkNotSelfMove(key string) error {
	if !c.server.selfCopies.hasKey(c.newSelfCopy(key)) {
		return nil
	}
	c.forgetSelfCopy(key)
	return s3error.InvalidRequest.Errorf("key %q is kept, because this client has just copied it onto itself, as in a move onto the same key; to delete it, repeat the deletion", key)
}
