// Package wan describes the hardware that bench/wan emulates, and controls it from inside.
package wan

import (
	"fmt"
	"net/netip"
	"time"
)

// Layout is the content of the -layout file.
type Layout struct {
	Sites []Site `json:"sites"`
}

// Site is a group of hosts behind one link. The round trip between two sites is the mean of their values.
type Site struct {
	Megabits  float64       `json:"mbit"`
	RoundTrip time.Duration `json:"rtt_nanos"`
	Hosts     []Host        `json:"hosts"`
}

// Host is one machine.
type Host struct {
	Address netip.Addr `json:"address"`
	// Megabits is the rate of the host's own link in each direction. Zero is no limit.
	Megabits float64 `json:"mbit"`
	Disk     Disk    `json:"disk,omitzero"`
}

// Disk is a hard disk. The zero value is no disk.
type Disk struct {
	Size           int64         `json:"size"`
	BytesPerSecond float64       `json:"bytes_per_second"`
	SeekTime       time.Duration `json:"seek_nanos"`
}

// Networks are the prefixes that hosts' addresses may have. Both are reserved for tests.
var Networks = []string{"192.0.2.0/24", "198.18.0.0/16"}

// The kinds of resource. A site has only the first two.
const (
	Uplink   = "up"
	Downlink = "down"
	HardDisk = "disk"
	AnyKind  = "*"
)

// FormatSiteResource returns the name of a link of the site with a zero-based index.
func FormatSiteResource(siteIndex int, kind string) string {
	return fmt.Sprintf("site-%02d/%s", siteIndex+1, kind)
}

// FormatHostResource returns the name of a host's link or disk.
func FormatHostResource(address netip.Addr, kind string) string { return address.String() + "/" + kind }
