package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/relaylist"
)

// Up creates the cluster in options.Directory if there is none, starts every node, and returns when
// the cluster accepts uploads. If a new cluster fails to start, its nodes are stopped and their logs kept.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	c, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.Directory(), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(c.joinPath(lockFile))
	if _, err := lock.TryLockContext(ctx, pollInterval); err != nil {
		return nil, err
	}
	defer lock.Close()

	if err := c.prepareDirectory(); err != nil {
		return nil, err
	}
	if c.manifest.Enrolled {
		err = c.startAll(ctx)
	} else if err = c.createCluster(ctx); err != nil {
		err = errors.Join(err, c.Kill(c.Nodes()...))
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// prepareDirectory loads the manifest, if any, and removes the remains of an interrupted creation.
func (c *Cluster) prepareDirectory() error {
	subdirectories := []string{c.joinPath(nodesDirectory), c.joinPath(adminDirectory), c.joinPath(clientsDirectory)}
	err := c.loadManifest()
	if errors.Is(err, os.ErrNotExist) {
		for _, path := range subdirectories {
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s exists, but %s is not a cluster directory", path, c.Directory())
			}
		}
		return nil
	}
	if err != nil || c.manifest.Enrolled {
		return err
	}
	err = c.Kill(c.Nodes()...)
	for _, path := range subdirectories {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// renewAdminCertificate reissues the admin's certificate if that is due. It signs with
// a manager's key instead of asking the cluster, so the certificate may have expired.
func (c *Cluster) renewAdminCertificate() error {
	config, err := client.LoadConfig(GetAdminConfigPath(c.Directory()))
	if err != nil {
		return err
	}
	credentials, err := identity.LoadCredentials(config.CredentialsFile)
	if err != nil || !access.IsRenewalDue(credentials) {
		return err
	}
	authority, err := c.Managers()[0].Directory.LoadAuthority()
	if err != nil {
		return err
	}
	bundle, err := authority.IssueCredentials(credentials.Identity, nil, identity.CertificateValidity)
	if err != nil {
		return err
	}
	return atomicfile.WritePrivate(config.CredentialsFile, bundle)
}

func (c *Cluster) startAll(ctx context.Context) error {
	if err := c.renewAdminCertificate(); err != nil {
		return fmt.Errorf("renew the admin's certificate: %w", err)
	}
	// With the managers listening first, no depot's first heartbeat is refused.
	if err := c.Start(ctx, c.Managers()...); err != nil {
		return err
	}
	if err := c.Start(ctx, c.Depots()...); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}

// plannedNode is a node that has not been set up.
type plannedNode struct {
	Node
	config node.Config
}

func (c *Cluster) createCluster(ctx context.Context) error {
	p, err := c.options.buildPlan()
	if err != nil {
		return err
	}
	nodes := c.listPlannedNodes(p)
	if err := c.createManifest(p.sites, nodes); err != nil {
		return err
	}
	first := nodes[0]
	if err := first.Directory.Init(node.InitOptions{
		Name: first.Name, Site: first.Site, Config: first.config, Settings: p.settings, AdminConfigPath: GetAdminConfigPath(c.Directory()),
	}); err != nil {
		return err
	}
	if err := c.writeClientConfigs(p.sites); err != nil {
		return err
	}
	if err := c.Start(ctx, first.Node); err != nil {
		return err
	}
	if err := c.enrollNodes(ctx, nodes[1:len(p.managers)], nodes[len(p.managers):]); err != nil {
		return err
	}
	c.manifest.Enrolled = true
	if err := c.saveManifest(); err != nil {
		return err
	}
	return c.startAll(ctx)
}

// listPlannedNodes returns the managers and then the depots, without addresses.
func (c *Cluster) listPlannedNodes(p plan) []plannedNode {
	var nodes []plannedNode
	addNode := func(name string, site Site, config node.Config) {
		config.DataDirectory = node.DefaultDataDirectory
		nodes = append(nodes, plannedNode{Node{Name: name, Role: config.Role, Site: site.Name, Directory: c.getNodeDirectory(name)}, config})
	}
	for index, site := range p.managers {
		addNode(fmt.Sprintf("manager-%02d", index+1), site, node.Config{Role: identity.RoleManager, SourceAddress: site.Address})
	}
	for _, site := range p.sites {
		for _, depot := range site.Depots {
			name := fmt.Sprintf("depot-%03d", len(nodes)-len(p.managers)+1)
			addNode(name, site, node.Config{Role: identity.RoleDepot, SourceAddress: depot.Address, Capacity: depot.Capacity, MaxLease: depot.MaxLease})
		}
	}
	return nodes
}

// createManifest assigns each of nodes its address, and records the cluster.
func (c *Cluster) createManifest(sites []Site, nodes []plannedNode) error {
	c.manifest = manifest{Version: manifestVersion}
	for _, site := range sites {
		c.manifest.Sites = append(c.manifest.Sites, site.Name)
	}
	ports := NewPortAllocator(c.joinPath(lockFile))
	for index := range nodes {
		member := &nodes[index]
		address, err := ports.AllocateAddress(cmp.Or(member.config.SourceAddress, defaultAddress))
		if err != nil {
			return fmt.Errorf("site %s: %w", member.Site, err)
		}
		member.Address, member.config.Address = address, address
		c.manifest.Nodes = append(c.manifest.Nodes, member.Node)
	}
	return c.saveManifest()
}

// writeClientConfigs lists every manager in the admin's configuration, and writes a copy of it for each site.
func (c *Cluster) writeClientConfigs(sites []Site) error {
	adminPath := GetAdminConfigPath(c.Directory())
	config, err := client.LoadConfig(adminPath)
	if err != nil {
		return err
	}
	relays := relaylist.List{}
	for _, depot := range c.Depots() {
		relays[depot.Site] = append(relays[depot.Site], depot.Address)
	}
	if err := relays.Save(config.CredentialsFile); err != nil {
		return err
	}
	config.AutoUpdate = false
	config.Managers, config.CredentialsFile = nil, filepath.Base(config.CredentialsFile)
	for _, manager := range c.Managers() {
		config.Managers = append(config.Managers, client.Manager{Address: manager.Address, Site: manager.Site})
	}
	err = errors.Join(config.Save(adminPath), os.Mkdir(c.joinPath(clientsDirectory), 0o700))
	config.CredentialsFile = filepath.Join("..", adminDirectory, config.CredentialsFile)
	for _, site := range sites {
		config.Site, config.SourceAddress = site.Name, site.Address
		err = cmp.Or(err, config.Save(c.ClientConfigPath(site.Name)))
	}
	return err
}

func (c *Cluster) enrollNodes(ctx context.Context, managers, depots []plannedNode) error {
	admin, err := c.Connect(c.manifest.Nodes[0].Site)
	if err != nil {
		return err
	}
	defer admin.Close()
	enrollNode := func(ctx context.Context, member plannedNode) error {
		token, err := admin.CreateToken(ctx, &pb.Grant{Role: string(member.Role), Site: string(member.Site), UseCount: 1}, time.Hour)
		if err != nil {
			return fmt.Errorf("create a token for %s: %w", member.Name, err)
		}
		return member.Directory.Join(ctx, node.JoinOptions{Token: token, Name: member.Name, Config: member.config, Timeout: c.options.Timeout})
	}
	// One at a time, because the managers that join first become the voters.
	for _, manager := range managers {
		if err := enrollNode(ctx, manager); err != nil {
			return err
		}
	}
	return runForEach(ctx, depots, enrollNode)
}
