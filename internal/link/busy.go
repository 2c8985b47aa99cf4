package link

import (
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// busyRetention is how long a list of busy sites stands if no manager sends another.
const busyRetention = time.Minute

// BusySites are the sites that are uploading a lot, and so need their uplinks. It is safe for concurrent use.
type BusySites struct {
	mutex     sync.Mutex
	sites     []exnode.Site
	expiresAt time.Time
}

// Set replaces the list.
func (b *BusySites) Set(sites []exnode.Site) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sites, b.expiresAt = sites, time.Now().Add(busyRetention)
}

// Get returns the list, which the caller must not change.
func (b *BusySites) Get() []exnode.Site {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Now().After(b.expiresAt) {
		return nil
	}
	return b.sites
}
