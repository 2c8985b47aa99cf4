// Package transferapi has the options, results and progress reports of transfers. Package client
// exports each under the same name, and its engines use the same types.
package transferapi

import (
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// Progress is the state of a transfer or a task. A total is zero while it is unknown, and grows while the files are counted.
type Progress struct {
	Files, TotalFiles int64
	Bytes, TotalBytes int64
}

// Add adds each field of change.
func (p *Progress) Add(change Progress) {
	*p = Progress{p.Files + change.Files, p.TotalFiles + change.TotalFiles, p.Bytes + change.Bytes, p.TotalBytes + change.TotalBytes}
}

// SpeedReport says how fast the transfers of one direction went. It covers all of a client's concurrent transfers.
type SpeedReport struct {
	// Bottleneck is "--bwlimit" or "this host's CPU" if that was used up. With Config.DiagnosesLimits it may also be
	// "this host's link", "this host's disk" or the description of a [Limit]. Otherwise it is empty.
	Bottleneck string
	// Limits, with Config.DiagnosesLimits, are the saturated links and disks at the sites in use, also those that the transfer avoids.
	Limits []Limit
	// SiteRates are the bytes per second that went to, or came from, the depots of each site.
	SiteRates map[exnode.Site]float64
	// IsFinal marks the last report, which covers the whole call. The others cover the last five seconds.
	IsFinal bool
}

// Resource is a kind of link or disk.
type Resource string

// These are the resources.
const (
	ResourceSiteLink  Resource = "site_link"
	ResourceDepotLink Resource = "depot_link" // or the lender's rate limit
	ResourceDepotDisk Resource = "depot_disk"
)

// Limit is a resource for which work has waited.
type Limit struct {
	Resource Resource
	Site     exnode.Site
	Depot    string        // its name; empty for a site's link
	Duration time.Duration // for which it was saturated
	Rate     int64         // in that time; for a link, that of its busier direction
	Age      time.Duration // since it was last saturated, rounded down to steps
	Bytes    int64         // moved while it was saturated
}

// String names the resource.
func (l Limit) String() string {
	switch l.Resource {
	case ResourceDepotLink:
		return fmt.Sprintf("the link of depot %s at %s", l.Depot, l.Site)
	case ResourceDepotDisk:
		return fmt.Sprintf("the disk of depot %s at %s", l.Depot, l.Site)
	default:
		return "the link of " + string(l.Site)
	}
}
