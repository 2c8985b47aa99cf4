package identity

import "sync"

// Revocations is the set of revoked node and user names. A revoked name is
// never issued again, so the set only grows and a stale update is harmless.
// The zero value is empty and safe for concurrent use.
type Revocations struct {
	names sync.Map
}

// Add marks names as revoked.
func (r *Revocations) Add(names ...string) {
	for _, name := range names {
		r.names.Store(name, struct{}{})
	}
}

// Contains reports whether name is revoked.
func (r *Revocations) Contains(name string) bool {
	_, isRevoked := r.names.Load(name)
	return isRevoked
}
