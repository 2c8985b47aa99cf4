package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"

	"github.com/suvela/depotfs/internal/manager/consensus/raftlog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// DefaultVoterCount lets a group survive the loss of two sites. A larger k replaces it.
	DefaultVoterCount       = 5
	defaultRetainedLogBytes = 32 << 20
)

// The event loop measures time in ticks. A paused or starved process misses
// ticks, so it does not mistake its own delay for the silence of its peers.
const (
	tickInterval   = 50 * time.Millisecond
	heartbeatTicks = 2
	// electionTicks is the timeout for a peer's silence on an idle network. See failureDetector.
	electionTicks = 20
	// minSilenceTicks replaces the timeout if other evidence shows that the peer has failed.
	minSilenceTicks = 3 * heartbeatTicks
	// A disconnected voter is demoted after replacementFactor timeouts. A standby
	// already holds the whole state, so a needless demotion costs only a few log entries.
	replacementFactor = 4
	// A disk counts as stalled after minStallTicks to maxStallTicks without progress.
	minStallTicks = 100
	maxStallTicks = 1200
	// housekeepingTicks is the interval at which the log is compacted and old reads expire.
	housekeepingTicks = 20
)

func convertTicks(ticks int) time.Duration { return time.Duration(ticks) * tickInterval }

// Policy holds the cluster's settings that shape the group.
type Policy struct {
	// SiteCount (k) is the number of sites that sync a change before it is acknowledged.
	SiteCount int
	// RepairWindow (W) is the time within which fewer than k sites fail.
	RepairWindow time.Duration
}

// Config describes one member of a group.
type Config struct {
	// Self is this manager. Its Voter field is ignored.
	Self Member
	// Directory holds the log and snapshots in transit.
	Directory string
	// MembershipPath names a file, outside the data directory, in which the node
	// records the newest member list. It stops a data directory from the time of
	// a smaller group from forming a quorum of its own.
	MembershipPath string
	StateMachine   StateMachine
	// CommandFormat keeps members of different releases apart. A command of a later format would stop every earlier one.
	CommandFormat uint32
	// GetPolicy and GetDiskState must not block. Only a running node needs them.
	GetPolicy    func() Policy
	GetDiskState func() pb.DiskState
	// HasStalledRead is optional, and must not block. While it is true, the node leads only if no other can.
	HasStalledRead func() bool
	// IsLoading is optional, and must not block. It is true while Apply would wait for the state machine to check its state.
	IsLoading func() bool
	// StorageFault, if set, says why the node must not write. It then takes no part in
	// the group and refuses every request, but still reports its members and its log.
	StorageFault string
	// StagedMembership is set while a rebuild of the group waits for its activation. The node then behaves as with
	// a StorageFault, and reports these members.
	StagedMembership *pb.RaftMembership
	// OnCorruption is optional; see [raftlog.Options].
	OnCorruption func(error)
	// Client connects to the other managers. It must have no overall timeout.
	Client *http.Client
	// LogFileSystem defaults to the operating system's.
	LogFileSystem vfs.FS
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer

	// Tests override the defaults of these.
	voterCount       int
	retainedLogBytes int64
}

func (c Config) applyDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.LogFileSystem = cmp.Or(c.LogFileSystem, vfs.Default)
	c.retainedLogBytes = cmp.Or(c.retainedLogBytes, defaultRetainedLogBytes)
	return c
}

// describeInactivity says why the node takes no part in the group. It is empty if the node does.
func (c Config) describeInactivity() string {
	if c.StagedMembership != nil {
		return cmp.Or(c.StorageFault, "its restore or recovery is not active yet")
	}
	return c.StorageFault
}

func (c Config) getPathPrefix() string { return fmt.Sprintf("/raft/format-%d/", c.CommandFormat) }

func (c Config) getSpoolDirectory() string { return filepath.Join(c.Directory, "snapshots") }

// openLog opens the log and returns the checkpoint at which the state machine
// resumes. If the log does not cover the state machine's applied index, the two
// come from different times, and the node starts as an empty one.
func (c Config) openLog() (*raftlog.Log, *pb.RaftCheckpoint, error) {
	appliedIndex := c.StateMachine.AppliedIndex()
	log, err := raftlog.Open(filepath.Join(c.Directory, "log"), appliedIndex, raftlog.Options{
		FileSystem: c.LogFileSystem, Logger: newLibraryLogger(c.Logger), ReadOnly: c.StorageFault != "", OnCorruption: c.OnCorruption,
	})
	if err != nil {
		return nil, nil, err
	}
	applied, err := log.GetCheckpoint(appliedIndex)
	if err != nil {
		c.Logger.Warn("the Raft log does not match the catalog; a snapshot is required", "error", err)
		applied = &pb.RaftCheckpoint{}
		if err := log.Reset(applied); err != nil {
			log.Close()
			return nil, nil, err
		}
	}
	return log, applied, nil
}

// openLogOrSubstitute gives a node with a storage fault an empty log in memory if its own is unusable.
func (c Config) openLogOrSubstitute() (*raftlog.Log, *pb.RaftCheckpoint, error) {
	log, applied, err := c.openLog()
	if err == nil || c.StorageFault == "" {
		return log, applied, err
	}
	c.Logger.Warn("the Raft log is unreadable", "error", err)
	c.LogFileSystem, c.StorageFault = vfs.NewMem(), ""
	return c.openLog()
}

// GetPolicy returns the cluster's current settings.
func (n *Node) GetPolicy() Policy { return n.config.GetPolicy() }

// libraryLogger routes the output of Raft and Pebble to slog. Their routine
// messages have level debug, and everything else has level warn.
type libraryLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func newLibraryLogger(logger *slog.Logger) libraryLogger {
	return libraryLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelWarn)}, logger}
}

func (l libraryLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}
