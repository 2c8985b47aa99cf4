package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/suvela/depotfs/internal/manager/activity"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/diskspace"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The subdirectories of a manager's data directory.
const (
	catalogDirectory = "catalog"
	logDirectory     = "raft"
)

// storage is a manager's catalog copy, the log that feeds it, the lease table that observes it, and their disk.
type storage struct {
	store   *catalog.Store
	node    *consensus.Node
	catalog *catalog.Catalog
	leases  *lease.Table
	disk    *diskspace.Monitor
	staged  *stagedRebuild // nil unless a restore or recovery waits for its activation
	fault   failstop.Fault
	files   *failstop.Monitor

	activity    *activity.Recorder
	deletionErr atomic.Pointer[error]
}

// openStorage loads the data directory. The caller must run the node and then close the store.
func openStorage(config Config, registerer prometheus.Registerer) (*storage, error) {
	staged, err := config.readStagedRebuild()
	if err := cmp.Or(err, staged.checkStartable(config)); err != nil {
		return nil, err
	}
	leases := lease.NewTable()
	files := config.prepareDataDirectory()
	storeConfig := renewal.AttachLeaseTable(leases, config.buildStoreConfig(files, registerer))
	recorder := activity.NewRecorder()
	storeConfig.OnOwnCommand = recorder.RecordCommand
	store, err := catalog.OpenStore(storeConfig)
	if err != nil && config.fault.Kind != "" {
		slog.Error("the catalog is unreadable, so this manager cannot renew leases", "error", err)
		storeConfig.FileSystem, storeConfig.ReadOnly = vfs.NewMem(), false
		store, err = catalog.OpenStore(storeConfig)
	}
	if err != nil {
		return nil, addRecoveryHint(err, config)
	}
	disk, nodeConfig := diskspace.NewMonitor(config.DataDirectory, registerer), config.buildConsensusConfig(files, store, registerer)
	nodeConfig.GetDiskState = func() pb.DiskState { return disk.GetUsage().GetState() }
	nodeConfig.HasStalledRead = func() bool { return files.CheckReads() != nil }
	nodeConfig.IsLoading = store.IsVerifying
	nodeConfig.StagedMembership = staged.describeGroup(nodeConfig.Self)
	node, err := consensus.Open(nodeConfig)
	if err != nil {
		return nil, errors.Join(addRecoveryHint(err, config), store.Close())
	}
	stored := &storage{activity: recorder, store: store, node: node, catalog: catalog.New(store, node), leases: leases, disk: disk, staged: staged}
	stored.fault, stored.files = config.fault, files
	stored.catalog.GuardDiskSpace(func() error { return cmp.Or(stored.checkNoDeletion(), node.CheckDiskSpace()) })
	return stored, nil
}

// prepareDataDirectory returns the monitor of its files, and closes the catalog and the log, which have every replica's keys, to other local accounts.
// The operator may have created DataDirectory with any mode. A failure is only logged, because a manager must renew leases from a read-only disk too.
func (c Config) prepareDataDirectory() *failstop.Monitor {
	files := &failstop.Monitor{FS: vfs.Default, Exit: func(err error) {
		c.handleFault(err)
		slog.Error("the data directory cannot be read or written; free space or repair the disk", "directory", c.DataDirectory, "error", err.Error())
		os.Exit(1)
	}}
	if c.fault.Kind != "" {
		return files
	}
	for _, name := range []string{catalogDirectory, logDirectory} {
		path := filepath.Join(c.DataDirectory, name)
		if err := cmp.Or(os.MkdirAll(path, 0o700), os.Chmod(path, 0o700)); err != nil {
			slog.Error("cannot give the directory mode 0700", "directory", path, "error", err)
		}
	}
	return files
}

// selectFileSystem returns the file system of the catalog and the log. No access to a full or broken disk returns.
func (c Config) selectFileSystem(files *failstop.Monitor) vfs.FS {
	if c.fault.Kind != "" {
		return failstop.WithoutLocks(vfs.Default)
	}
	return files
}

func (c Config) buildStoreConfig(files *failstop.Monitor, registerer prometheus.Registerer) catalog.StoreConfig {
	return catalog.StoreConfig{
		Directory:              filepath.Join(c.DataDirectory, catalogDirectory),
		FileSystem:             c.selectFileSystem(files),
		ReadOnly:               c.fault.Kind != "",
		OnCorruption:           c.handleFault,
		Registerer:             registerer,
		RequireConfirmedDigest: true,
	}
}

// addRecoveryHint leaves the decision to the operator, because a damaged copy may be the last one.
func addRecoveryHint(openErr error, config Config) error {
	return fmt.Errorf("%w; if %s is damaged and other managers are running, move it aside, and this manager will copy their catalog", openErr, config.DataDirectory)
}

func (c Config) buildConsensusConfig(files *failstop.Monitor, store *catalog.Store, registerer prometheus.Registerer) consensus.Config {
	self := c.Dialer.Credentials.Identity
	return consensus.Config{
		Self:           consensus.Member{Name: self.Name, Site: self.Site, Address: c.Address},
		Directory:      filepath.Join(c.DataDirectory, logDirectory),
		LogFileSystem:  c.selectFileSystem(files),
		StorageFault:   c.fault.String(),
		OnCorruption:   c.handleFault,
		MembershipPath: c.MembershipPath,
		StateMachine:   store,
		CommandFormat:  catalog.FormatVersion,
		GetPolicy: func() consensus.Policy {
			view := store.OpenView()
			defer view.Close()
			return consensus.Policy{SiteCount: view.Settings().DefaultReplicas, RepairWindow: view.Settings().RepairWindow}
		},
		Client:     c.Dialer.NewClient(identity.RoleManager),
		Registerer: registerer,
		Logger:     c.logger,
	}
}

// withStoppedManager runs an offline operation on the data directory of a manager that is not running.
func withStoppedManager(config Config, ignoreDigest bool, operation func(consensus.Config, *catalog.Store) error) error {
	files := config.prepareDataDirectory()
	storeConfig := config.buildStoreConfig(files, nil)
	storeConfig.IgnoreDigest = ignoreDigest
	store, err := catalog.OpenStore(storeConfig)
	if err != nil {
		return err
	}
	return errors.Join(operation(config.buildConsensusConfig(files, store, nil), store), store.Close())
}

// Bootstrap creates the catalog of a new cluster, with this manager as its only
// member and with the given admins. It does not leave the manager running.
func Bootstrap(config Config, settings *pb.Settings, admins ...identity.Identity) error {
	config.logger = slog.New(slog.DiscardHandler)
	if err := withStoppedManager(config, false, func(node consensus.Config, _ *catalog.Store) error { return consensus.Bootstrap(node) }); err != nil {
		return err
	}
	stored, err := openStorage(config, nil)
	if err != nil {
		return err
	}
	ctx, stopNode := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- stored.node.Run(ctx) }()
	_, err = stored.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_Configure{Configure: settings}})
	for _, founder := range append(admins, config.Dialer.Credentials.Identity) {
		principal := &pb.Principal{Name: founder.Name, Role: string(founder.Role), Site: string(founder.Site), Enrolled: true}
		_, addErr := stored.catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: principal}})
		err = errors.Join(err, addErr)
	}
	stopNode()
	return errors.Join(err, <-stopped, stored.store.Sync(), stored.store.Close())
}
