package directory

import "time"

// minRepeatedOutages is how many outages must precede the current one before they add to it. One long outage and a restart are no crash loop.
const minRepeatedOutages = 2

// outageHistory is a series of outages, which ends once the depot has been online for as long as it was offline.
type outageHistory struct {
	count    int
	downtime time.Duration // less the time online in between
	endedAt  time.Time     // of the last outage
}

func (h *outageHistory) endOutage(startedAt time.Time) {
	*h = outageHistory{count: h.count + 1, downtime: h.downtime + time.Since(startedAt), endedAt: time.Now()}
}

// startOutage returns the value of [Entry.EarlierDowntime].
func (h *outageHistory) startOutage() time.Duration {
	if h.downtime -= time.Since(h.endedAt); h.downtime <= 0 {
		*h = outageHistory{}
	}
	if h.count < minRepeatedOutages {
		return 0
	}
	return h.downtime
}
