// Package client saves files in a depotfs cluster and reads them back, verified.
//
// Remote paths are absolute and use "/" as their separator. Errors can be
// classified with [errors.Is] and the Err variables of this package, and with
// [errors.As] and [MissingExtentsError]. Package [transferapi] documents the fields of the
// options and results of transfers.
//
// # Symlinks
//
// The calls that read or maintain a file or tree, such as Open, Get and Verify, follow the symlinks in their
// argument. Stat, List, Move and Remove act on exactly the path that they are given; see [Client.ResolvePath].
//
// # Conditions
//
// A change is made conditional by fields of its options, which mean the same in every call. The
// manager checks them atomically with the change.
//
//   - IfVersion, if not nil, causes [ErrConflict] if the content or policy at the path has changed after
//     that version. Version zero requires that the path does not exist.
//   - RequiredDirectory, if not empty, is a canonical path. It causes [ErrNotFound] unless a directory
//     exists there. Without it, missing parents are created.
package client

import (
	"cmp"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/download"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/relaylist"
	"github.com/suvela/depotfs/internal/transfer/upload"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// Client is a connection to one cluster. It is safe for concurrent use, and
// keeps connections warm, so a program should share one.
type Client struct {
	config           Config // with defaults filled in
	dialer           transport.Dialer
	relays           *relaylist.Tracker
	managers         *managerclient.Client
	files            pbconnect.FileServiceClient
	maintenance      pbconnect.MaintenanceServiceClient
	tasks            pbconnect.TaskServiceClient
	rules            pbconnect.RuleServiceClient
	uploadService    pbconnect.UploadServiceClient
	access           pbconnect.AccessServiceClient
	entries, exNodes *listing.StatBatcher // without and with extents
	// entriesInPlace and exNodesInPlace return placeholders.
	entriesInPlace, exNodesInPlace *listing.StatBatcher
	depots                         depotLinks
	downloads                      *download.Engine
	uploads                        *upload.Engine
	hints                          hintState
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	credentials, err := identity.LoadCredentials(config.CredentialsFile)
	if err != nil {
		return nil, err
	}
	if err := credentials.CheckExpiry(); err != nil {
		return nil, err
	}
	config.Site = cmp.Or(config.Site, credentials.Identity.Site)
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)

	relays := relaylist.NewTracker(config.CredentialsFile, config.Site, config.Managers)
	router := relays.Router
	c := &Client{config: config, relays: relays, dialer: config.newDialer(credentials, router, budget.Get().Connections/managerConnectionDivisor)}
	c.managers = managerclient.New(c.dialer, config.Managers, config.Site, config.Timeout)
	c.managers.FollowMembership(config.OnNewManagers)
	c.depots = config.newDepotLinks(credentials, router)
	c.loadHints()
	observeCalls := connect.WithInterceptors(connect.UnaryInterceptorFunc(c.hints.ObserveCalls))
	c.files = managerclient.NewService(c.managers, pbconnect.NewFileServiceClient, observeCalls)
	c.maintenance = managerclient.NewService(c.managers, pbconnect.NewMaintenanceServiceClient)
	relays.Start(c.maintenance)
	c.tasks = managerclient.NewService(c.managers, pbconnect.NewTaskServiceClient)
	c.rules = managerclient.NewService(c.managers, pbconnect.NewRuleServiceClient)
	c.uploadService = managerclient.NewService(c.managers, pbconnect.NewUploadServiceClient, observeCalls)
	c.access = managerclient.NewService(c.managers, pbconnect.NewAccessServiceClient)
	c.entries = &listing.StatBatcher{Files: c.files}
	c.exNodes = &listing.StatBatcher{Files: c.files, IncludeExtents: true}
	c.entriesInPlace = &listing.StatBatcher{Files: c.files, InPlace: true}
	c.exNodesInPlace = &listing.StatBatcher{Files: c.files, IncludeExtents: true, InPlace: true}
	c.downloads = download.NewEngine(download.Config{
		Network: c.depots.network,
		Depots:  c.depots, Caches: c.depots, Files: c.files, Maintenance: c.maintenance, Site: config.Site, Timeout: config.Timeout,
	})
	c.uploads = upload.NewEngine(session.Cluster{
		Uploads: c.uploadService,
		Depots:  c.depots, Files: c.files, Maintenance: c.maintenance, Site: config.Site, Timeout: config.Timeout,
		Network: c.depots.network,
	})
	return c, nil
}

// Close releases the client's connections.
func (c *Client) Close() error {
	c.uploads.Close()
	c.downloads.Close()
	c.saveHints()
	c.relays.Stop()
	c.depots.Close()
	c.managers.Close()
	return nil
}
