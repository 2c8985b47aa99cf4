package catalog

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// FormatVersion identifies the layout of keys and records, and the effect of commands.
const FormatVersion = 5

// Revision is the log index of a command. Every exNode that the command
// changes takes it as its version.
type Revision = exnode.Version

// Time is catalog time: how long the catalog has had a leader, measured on the
// leaders' monotonic clocks. It never runs faster than real time, so no clock
// step can end a retention or an upload early.
type Time time.Duration

// Add returns t plus a non-negative duration, saturating instead of overflowing.
func (t Time) Add(duration time.Duration) Time { return t + min(Time(duration), math.MaxInt64-t) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Settings are the parameters of a cluster.
type Settings struct {
	DefaultReplicas int           // k
	MinLease        time.Duration // T
	RepairWindow    time.Duration // W
}

// DefaultSettings hold until a configure command is applied.
var DefaultSettings = Settings{DefaultReplicas: 3, MinLease: 20 * time.Minute, RepairWindow: 4 * time.Hour}

// Encode converts the settings to a message.
func (s Settings) Encode() *pb.Settings {
	return &pb.Settings{DefaultReplicas: uint32(s.DefaultReplicas), MinLeaseNanos: int64(s.MinLease), RepairWindowNanos: int64(s.RepairWindow)}
}

func decodeSettings(message *pb.Settings) Settings {
	return Settings{
		DefaultReplicas: int(message.GetDefaultReplicas()),
		MinLease:        time.Duration(message.GetMinLeaseNanos()),
		RepairWindow:    time.Duration(message.GetRepairWindowNanos()),
	}
}

// Counters are the catalog's totals.
type Counters struct {
	Files int64 // saved regular files outside the trash
	Bytes int64 // their sizes, before replication
	// Extents and Allocations include those of pending files, and of removed
	// files that have not been collected yet.
	Extents     int64
	Allocations int64
}

// state is the part of the database that is also kept in memory. Copies share
// the depot table and the depot usage, which are copied before a write.
type state struct {
	revision      Revision
	time          Time
	settings      Settings
	lastContent   exnode.ContentID
	lastDirectory DirectoryID
	lastTrash     TrashID

	groupCountCursor string // as in [pb.StateRecord]

	lastGuarded DirectoryID // see backfillGuards
	counters    Counters
	depots      *DepotTable
	depotUsage  usageTable
	ledger      ledger // its maps are replaced, never modified
	uploadRows  uploadTable
	rules       []rule // in order of ID
	// digest is replaced, never modified. It is nil for the rows of an earlier release, until they have been scanned.
	digest *rowstore.Digest
	// isDigestUnconfirmed means that digest began with such rows, which may have been damaged already. See [Store.ConfirmDigest].
	isDigestUnconfirmed    bool
	awaitsModeConfirmation bool // see restoredmodes.go
	// firstReadDay is the day from which reads are recorded. It is zero from an upgrade or a restore until the next command.
	firstReadDay exnode.Day
	// lastUnsettled is the last revision that added to the unsettled set. It is not stored.
	lastUnsettled Revision

	format        uint32 // of the rows; beginMigration raises it to 2, and the first command of each later format to that format
	commandFormat uint32 // that of the last applied command; zero stands for 1
	// firstFormat5Revision is that of the first command of format 5, or zero.
	firstFormat5Revision Revision
	isMigrating          bool
	migrationCursor      string // the sort key of the last entry that has been migrated
}

// Revision returns the revision of the last applied log entry.
func (s *state) Revision() Revision { return s.revision }

// Time returns the catalog time.
func (s *state) Time() Time { return s.time }

// Settings returns the cluster's parameters.
func (s *state) Settings() Settings { return s.settings }

// Counters returns the catalog's totals.
func (s *state) Counters() Counters { return s.counters }

// Depots returns the depot table, which stays valid after its view is closed.
func (s *state) Depots() *DepotTable { return s.depots }

// predatesFormat reports whether the command that is being applied, or the last one that a view
// includes, has a format below the given one. Such a command must keep the effect that it had in its release.
func (s *state) predatesFormat(format uint32) bool { return s.commandFormat < format }

// encodeRecord takes the only part of the record that another package keeps.
func (s *state) encodeRecord(ledger *pb.Ledger) *pb.StateRecord {
	return &pb.StateRecord{
		RowDigest:           s.digest.Encode(),
		IsDigestUnconfirmed: s.isDigestUnconfirmed,
		HasUnconfirmedModes: s.awaitsModeConfirmation,
		FormatVersion:       s.format,
		CommandFormat:       s.commandFormat,
		IsMigrating:         s.isMigrating,
		MigrationCursor:     []byte(s.migrationCursor),
		LastDirectoryId:     uint64(s.lastDirectory),
		LastTrashId:         uint64(s.lastTrash),
		Revision:            uint64(s.revision),
		Time:                int64(s.time),
		Settings:            s.settings.Encode(),
		LastContentId:       uint64(s.lastContent),
		FileCount:           s.counters.Files,
		FileBytes:           s.counters.Bytes,
		ExtentCount:         s.counters.Extents,
		Ledger:              ledger,

		LastGuardedDirectoryId: uint64(s.lastGuarded),
		GroupCountCursor:       []byte(s.groupCountCursor),
		FirstFormat5Revision:   uint64(s.firstFormat5Revision),
		FirstReadDay:           uint32(s.firstReadDay),
	}
}

// loadState reads r.state from r.rows.
func (r *reader) loadState() error {
	r.state = state{settings: DefaultSettings, depots: newDepotTable(), format: 2}
	record, found, err := rowstore.Get(&r.rows, newKey(tableState), rowstore.DecodeMessage[pb.StateRecord])
	if !found {
		r.digest = &rowstore.Digest{} // no other row may exist either
		return err
	}
	if r.format = record.GetFormatVersion(); r.format < 1 || r.format > FormatVersion {
		return fmt.Errorf("catalog has format version %d, this release reads versions 1 to %d", r.format, FormatVersion)
	}
	r.commandFormat, r.isMigrating, r.migrationCursor = record.GetCommandFormat(), record.GetIsMigrating() || r.format == 1, string(record.GetMigrationCursor())
	r.lastDirectory, r.lastTrash = DirectoryID(record.GetLastDirectoryId()), TrashID(record.GetLastTrashId())
	r.lastGuarded, r.groupCountCursor = DirectoryID(record.GetLastGuardedDirectoryId()), string(record.GetGroupCountCursor())
	r.revision, r.firstFormat5Revision = Revision(record.GetRevision()), Revision(record.GetFirstFormat5Revision())
	r.time, r.awaitsModeConfirmation = Time(record.GetTime()), record.GetHasUnconfirmedModes()
	r.settings = decodeSettings(record.GetSettings())
	r.lastContent = exnode.ContentID(record.GetLastContentId())
	r.firstReadDay = exnode.Day(record.GetFirstReadDay())
	r.counters = Counters{Files: record.GetFileCount(), Bytes: record.GetFileBytes(), Extents: record.GetExtentCount()}
	r.ledger, r.lastUnsettled = decodeLedger(record.GetLedger()), r.revision
	if r.digest, err = rowstore.DecodeDigest(record.GetRowDigest()); err != nil {
		return err
	}
	r.isDigestUnconfirmed = r.digest == nil || record.GetIsDigestUnconfirmed()
	return cmp.Or(r.loadDepots(), r.loadUploadRows(), r.loadRules())
}

func (t *transaction) applySettings(message *pb.Settings) error {
	settings := decodeSettings(message)
	if settings.DefaultReplicas < 1 || settings.MinLease <= 0 || settings.RepairWindow <= 0 {
		return reject(connect.CodeInvalidArgument, "settings %+v must all be positive", settings)
	}
	t.settings = settings
	return nil
}
