package link

import "github.com/suvela/depotfs/exnode"

// RecordPulledBytes adds to the profile the bytes that a depot at site has pulled for this process, in no stream of its own.
func (f *Flow) RecordPulledBytes(site exnode.Site, byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.profiler.getSite(site).DepotBytes += float64(byteCount)
}
