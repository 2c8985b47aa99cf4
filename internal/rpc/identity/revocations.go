package identity

import (
	"crypto/sha256"
	"slices"
	"strings"
	"sync"
)

// Revocations is the set of revoked nodes, users and devices. A revoked name is
// never issued again, so the set only grows and a stale update is harmless.
// The zero value is empty and safe for concurrent use.
type Revocations struct {
	set sync.Map

	mutex  sync.Mutex
	names  []string // in the order in which they were added
	digest []byte   // nil if it is outdated
}

// Add marks names as revoked.
func (r *Revocations) Add(names ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range names {
		if _, isKnown := r.set.LoadOrStore(name, struct{}{}); !isKnown {
			r.names, r.digest = append(r.names, name), nil
		}
	}
}

// Contains reports whether name is revoked.
func (r *Revocations) Contains(name string) bool {
	_, isRevoked := r.set.Load(name)
	return isRevoked
}

// List returns the revoked names in ascending order.
func (r *Revocations) List() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(slices.Values(r.names))
}

// GetLog returns the names in the order in which they were added, and a digest that
// depends only on the set. It takes constant time unless the set has changed. The caller must modify neither.
func (r *Revocations) GetLog() (names []string, digest []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.digest == nil {
		sum := sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(r.names)), "\x00")))
		r.digest = sum[:16]
	}
	return slices.Clip(r.names), r.digest
}
