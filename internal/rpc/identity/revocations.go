package identity

import (
	"slices"
	"sync"
)

// Revocations is the set of revoked nodes, users and devices. A revoked name is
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

// List returns the revoked names in ascending order.
func (r *Revocations) List() []string {
	var names []string
	for name := range r.names.Range {
		names = append(names, name.(string))
	}
	slices.Sort(names)
	return names
}
