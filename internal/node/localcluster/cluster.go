// Package localcluster runs a whole cluster on one machine, one process per
// node. It sets nodes up through the same steps as an administrator does on
// separate hosts. Nothing supervises the processes: a killed node stays down.
package localcluster

import (
	"cmp"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/node"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

// The entries of a cluster directory.
const (
	manifestFile     = "cluster.json"
	lockFile         = "cluster.lock"
	nodesDirectory   = "nodes"
	adminDirectory   = "admin"
	clientsDirectory = "clients"
)

const manifestVersion = 1

// Cluster is a handle on a cluster directory. It is safe for concurrent use, apart from MoveNode.
type Cluster struct {
	options  Options // with an absolute Directory, and Binary and Timeout set
	manifest manifest
}

type manifest struct {
	Version int `json:"version"`
	// Enrolled is set once every node has credentials. Until then no depot has started.
	Enrolled bool          `json:"enrolled"`
	Sites    []exnode.Site `json:"sites"`
	Nodes    []Node        `json:"nodes"`
}

// Node is one depot or manager.
type Node struct {
	Name      string         `json:"name"`
	Role      identity.Role  `json:"role"`
	Site      exnode.Site    `json:"site"`
	Address   string         `json:"address"`
	Directory node.Directory `json:"-"`
}

// DataDirectory returns the path of the node's data, which excludes its credentials and its log.
func (n Node) DataDirectory() string {
	return filepath.Join(string(n.Directory), node.DefaultDataDirectory)
}

// LogPath returns the path of the node's log: JSON lines, appended to across restarts.
func (n Node) LogPath() string { return filepath.Join(string(n.Directory), "node.log") }

// Open returns the existing cluster in options.Directory, without starting it.
// The error matches [os.ErrNotExist] if there is none.
func Open(options Options) (*Cluster, error) {
	c, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	if err := c.loadManifest(); err != nil {
		return nil, err
	}
	return c, nil
}

func newCluster(options Options) (_ *Cluster, err error) {
	options.Timeout = cmp.Or(options.Timeout, client.DefaultTimeout)
	if options.Directory, err = platform.MakeAbsolute(options.Directory); err != nil {
		return nil, err
	}
	if options.Binary == "" {
		options.Binary, err = os.Executable()
	}
	return &Cluster{options: options}, err
}

func (c *Cluster) loadManifest() error {
	if err := jsonfile.ReadVersioned(c.joinPath(manifestFile), manifestVersion, &c.manifest); err != nil {
		return err
	}
	for index, member := range c.manifest.Nodes {
		c.manifest.Nodes[index].Directory = c.getNodeDirectory(member.Name)
	}
	return nil
}

func (c *Cluster) saveManifest() error { return jsonfile.Write(c.joinPath(manifestFile), c.manifest) }

// MoveNode makes a stopped node listen on host and connect from it.
func (c *Cluster) MoveNode(member *Node, host netip.Addr) error {
	config, configErr := member.Directory.LoadConfig()
	address, err := netip.ParseAddrPort(member.Address)
	if err := errors.Join(configErr, err); err != nil {
		return err
	}
	entry := &c.manifest.Nodes[slices.Index(c.manifest.Nodes, *member)]
	member.Address = netip.AddrPortFrom(host, address.Port()).String()
	entry.Address, config.Address, config.SourceAddress = member.Address, member.Address, host
	return errors.Join(member.Directory.SaveConfig(config), c.saveManifest())
}

// Directory returns the absolute path of the cluster directory.
func (c *Cluster) Directory() string { return c.options.Directory }

// Binary returns the path of the executable that the nodes run.
func (c *Cluster) Binary() string { return c.options.Binary }

// Sites returns the names of the sites, in topology order.
func (c *Cluster) Sites() []exnode.Site { return slices.Clone(c.manifest.Sites) }

// Nodes returns the managers and then the depots.
func (c *Cluster) Nodes() []Node { return slices.Clone(c.manifest.Nodes) }

// Managers returns the managers, in the order in which they joined.
func (c *Cluster) Managers() []Node {
	return c.SelectNodes(func(n Node) bool { return n.Role == identity.RoleManager })
}

// Depots returns the depots, in site order.
func (c *Cluster) Depots() []Node {
	return c.SelectNodes(func(n Node) bool { return n.Role == identity.RoleDepot })
}

// NodesAt returns the managers and depots of the given sites.
func (c *Cluster) NodesAt(sites ...exnode.Site) []Node {
	return c.SelectNodes(func(n Node) bool { return slices.Contains(sites, n.Site) })
}

// SelectNodes returns the nodes for which matches is true.
func (c *Cluster) SelectNodes(matches func(Node) bool) []Node {
	return slices.DeleteFunc(c.Nodes(), func(n Node) bool { return !matches(n) })
}

// ClientConfigPath returns the path of the configuration of an admin's client at site.
func (c *Cluster) ClientConfigPath(site exnode.Site) string {
	return c.joinPath(clientsDirectory, string(site)+".json")
}

// LoadClientConfig returns the configuration of an admin's client at site.
func (c *Cluster) LoadClientConfig(site exnode.Site) (client.Config, error) {
	config, err := client.LoadConfig(c.ClientConfigPath(site))
	config.Timeout = c.options.Timeout
	return config, err
}

// NewClient returns an admin's client at site.
func (c *Cluster) NewClient(site exnode.Site) (*client.Client, error) {
	config, err := c.LoadClientConfig(site)
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// Connect returns the connection of an admin at site. Its Dialer can also call nodes directly.
func (c *Cluster) Connect(site exnode.Site) (*access.Connection, error) {
	config, err := c.LoadClientConfig(site)
	if err != nil {
		return nil, err
	}
	return access.Connect(config)
}

// GetAdminConfigPath returns the path of the default client configuration of the cluster in directory.
func GetAdminConfigPath(directory string) string {
	return filepath.Join(directory, adminDirectory, "config.json")
}

func (c *Cluster) getNodeDirectory(name string) node.Directory {
	return node.Directory(c.joinPath(nodesDirectory, name))
}

func (c *Cluster) joinPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}
