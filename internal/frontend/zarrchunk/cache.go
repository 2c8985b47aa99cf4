package zarrchunk

import (
	"context"
	"path"
	"sync"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// maxResultAge applies where a name cache's revision does not advance, as in a directory that is too large for it.
const maxResultAge = 2 * time.Second

// ResultCache records the directories that are in no unfinished store, so that the absent chunks of a sparse array need no
// requests. A result is valid until the name cache learns of any change. The zero value is empty and safe for concurrent use.
type ResultCache struct {
	mutex     sync.Mutex
	finished  map[resultKey]bool
	expiresAt time.Time
}

type resultKey struct {
	directory string
	revision  exnode.Version
}

// ConfirmAbsence is the function [ConfirmAbsence] for a lookup in names.
func (r *ResultCache) ConfirmAbsence(ctx context.Context, c *client.Client, names *client.TreeCache, remotePath string, notFoundErr error) (client.Entry, error) {
	if !chunkNamePattern.MatchString(path.Base(remotePath)) {
		return ConfirmAbsence(ctx, c, remotePath, notFoundErr)
	}
	key := resultKey{path.Dir(remotePath), names.GetRevision()}
	if r.isFinished(key) {
		return names.Stat(ctx, remotePath) // the first lookup may have preceded key.revision
	}
	ancestors, err := checkAncestors(ctx, c, remotePath)
	if err != nil {
		return client.Entry{}, err
	}
	if len(ancestors) == 0 || max(ancestors[0].Tree.Version, ancestors[0].LinkRevision) > key.revision { // names may lack the last chunks of the upload
		return c.Stat(ctx, remotePath)
	}
	r.recordFinished(key)
	return names.Stat(ctx, remotePath)
}

func (r *ResultCache) isFinished(key resultKey) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.finished[key] && time.Now().Before(r.expiresAt)
}

func (r *ResultCache) recordFinished(key resultKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now := time.Now(); !now.Before(r.expiresAt) {
		r.finished, r.expiresAt = map[resultKey]bool{}, now.Add(maxResultAge)
	}
	r.finished[key] = true
}
