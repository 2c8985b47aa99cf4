package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

// The defaults of Options.
const (
	DefaultSites         = 6
	DefaultDepotsPerSite = 2
	DefaultCapacity      = 100 << 30
)

var defaultAddress = netip.MustParseAddr("127.0.0.1")

// Options describe a local cluster. Only Directory is required; zero selects a field's default.
type Options struct {
	Directory string
	// Binary is the depotfs executable that nodes run. It defaults to the current one.
	Binary string
	// Environment has NAME=VALUE entries that are added to each node's environment.
	Environment []string
	// Timeout limits how long an operation waits without progress.
	Timeout time.Duration
	// StopWithCaller makes nodes stop when the calling process exits, even if it is killed.
	StopWithCaller bool

	// The other fields apply only when the cluster is created.

	Sites, DepotsPerSite int
	// Managers defaults to one at each of the first five sites.
	Managers int
	// Topology, if set, replaces Sites and DepotsPerSite, and Managers if it has a manager.
	Topology *Topology
	// Capacity and MaxLease apply to each depot for which Topology sets none.
	Capacity int64
	MaxLease time.Duration
	// MinLease and RepairWindow default to the production values, scaled down for leases under one hour.
	MinLease, RepairWindow time.Duration
	Replicas               int
}

// Topology lists a cluster's sites. It is the format of the --topology file.
type Topology struct {
	Sites []Site `json:"sites"`
}

// Site is one site of a Topology.
type Site struct {
	Name exnode.Site `json:"name"`
	// Address, if set, is where the site's nodes listen, and where they and its clients connect from.
	Address netip.Addr `json:"address,omitzero"`
	Manager bool       `json:"manager"`
	Depots  []Depot    `json:"depots"`
}

// Depot is one depot of a Site.
type Depot struct {
	// Address, if set, replaces that of the site.
	Address  netip.Addr     `json:"address,omitzero"`
	Capacity units.Size     `json:"capacity,omitempty"`
	MaxLease units.Duration `json:"max_lease,omitempty"`
}

// plan is a cluster with every default filled in.
type plan struct {
	sites    []Site
	managers []Site // the site of each manager
	settings node.Settings
}

// Validate checks the fields that describe a new cluster.
func (o Options) Validate() error {
	_, err := o.buildPlan()
	return err
}

// CheckAdmission returns the reason why the cluster would refuse an upload with the default replica count, if any.
func (o Options) CheckAdmission() error {
	p, err := o.buildPlan()
	if err != nil {
		return err
	}
	requiredLease, depotSiteCount := 2*p.settings.MinLease, 0
	for _, site := range p.sites {
		if slices.ContainsFunc(site.Depots, func(depot Depot) bool { return time.Duration(depot.MaxLease) >= requiredLease }) {
			depotSiteCount++
		}
	}
	switch replicas := p.settings.DefaultReplicas; {
	case depotSiteCount < replicas:
		return fmt.Errorf("%d replicas need as many sites with a depot whose maximum lease is at least %v; there are %d", replicas, requiredLease, depotSiteCount)
	case len(p.managers) < replicas:
		return fmt.Errorf("%d replicas need as many sites with a manager; there are %d", replicas, len(p.managers))
	default:
		return nil
	}
}

func (o Options) buildPlan() (plan, error) {
	if min(o.Sites, o.DepotsPerSite, o.Managers) < 0 || max(o.Sites, o.DepotsPerSite, o.Managers, o.Sites*o.DepotsPerSite) > portCount {
		return plan{}, fmt.Errorf("the counts of sites, depots and managers must be between 1 and %d", portCount)
	}
	p := plan{sites: o.listSites()}
	if err := validateSites(p.sites); err != nil {
		return plan{}, err
	}
	shortestLease := node.DefaultMaxLease
	for _, site := range p.sites {
		if site.Manager {
			p.managers = append(p.managers, site)
		}
		for _, depot := range site.Depots {
			shortestLease = min(shortestLease, depot.MaxLease)
		}
	}
	if len(p.managers) == 0 {
		for index := range cmp.Or(o.Managers, min(consensus.DefaultVoterCount, len(p.sites))) {
			p.managers = append(p.managers, p.sites[index%len(p.sites)])
		}
	}
	defaults := node.DeriveSettings(time.Duration(shortestLease))
	p.settings = node.Settings{
		DefaultReplicas: cmp.Or(o.Replicas, defaults.DefaultReplicas),
		MinLease:        cmp.Or(o.MinLease, defaults.MinLease),
		RepairWindow:    cmp.Or(o.RepairWindow, defaults.RepairWindow),
	}
	return p, p.settings.Validate()
}

func (o Options) listSites() []Site {
	var sites []Site
	if o.Topology != nil {
		sites = slices.Clone(o.Topology.Sites)
	} else {
		depots := make([]Depot, cmp.Or(o.DepotsPerSite, DefaultDepotsPerSite))
		for index := range cmp.Or(o.Sites, DefaultSites) {
			sites = append(sites, Site{Name: FormatSiteName(index), Depots: depots})
		}
	}
	for index, site := range sites {
		sites[index].Depots = nil
		for _, depot := range site.Depots {
			sites[index].Depots = append(sites[index].Depots, Depot{
				Address:  cmp.Or(depot.Address, site.Address),
				Capacity: cmp.Or(depot.Capacity, units.Size(o.Capacity), DefaultCapacity),
				MaxLease: cmp.Or(depot.MaxLease, units.Duration(o.MaxLease), node.DefaultMaxLease),
			})
		}
	}
	return sites
}

// FormatSiteName returns the default name of the site with a zero-based index: site-01, site-02 and so on.
func FormatSiteName(index int) exnode.Site { return exnode.Site(fmt.Sprintf("site-%02d", index+1)) }

func validateSites(sites []Site) error {
	if len(sites) == 0 {
		return errors.New("the topology has no sites")
	}
	seen := map[exnode.Site]bool{}
	for _, site := range sites {
		if err := identity.ValidateName(string(site.Name)); err != nil {
			return fmt.Errorf("site: %w", err)
		}
		if seen[site.Name] {
			return fmt.Errorf("site %s is listed twice", site.Name)
		}
		seen[site.Name] = true
		for _, depot := range site.Depots {
			if err := node.ValidateDepotLimits(depot.Capacity, depot.MaxLease); err != nil {
				return fmt.Errorf("site %s: %w", site.Name, err)
			}
		}
	}
	return nil
}
