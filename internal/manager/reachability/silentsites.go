package reachability

import (
	"maps"
	"slices"
	"sync"

	"github.com/suvela/depotfs/exnode"
)

// SilentSites is the set of sites whose online depots did not answer this manager's last probe.
// It shows a partition seconds before the directory does. The zero value is empty, and it is safe for concurrent use.
type SilentSites struct {
	mutex sync.Mutex
	sites map[exnode.Site]bool
}

func (s *SilentSites) recordProbes(isSilent map[exnode.Site]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sites == nil {
		s.sites = map[exnode.Site]bool{}
	}
	maps.Copy(s.sites, isSilent)
	maps.DeleteFunc(s.sites, func(_ exnode.Site, isSilent bool) bool { return !isSilent })
}

// List returns the sites in order.
func (s *SilentSites) List() []exnode.Site {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.sites))
}
