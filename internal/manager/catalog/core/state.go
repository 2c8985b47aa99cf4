package core

import (
	"fmt"
	"math"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// FormatVersion identifies the layout of keys and records, and the effect of commands.
const FormatVersion = 6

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

// Counters are the catalog's totals.
type Counters struct {
	Files int64 // saved regular files outside the trash
	Bytes int64 // their sizes, before replication
	// Extents and Allocations include those of pending files, and of removed
	// files that have not been collected yet.
	Extents     int64
	Allocations int64
}

// Revision returns the revision of the last applied log entry.
func (r *Reader) Revision() Revision { return r.revision }

// Time returns the catalog time.
func (r *Reader) Time() Time { return r.time }

// Settings returns the cluster's parameters.
func (r *Reader) Settings() Settings { return r.settings }

// Counters returns the catalog's totals.
func (r *Reader) Counters() Counters { return r.Counts }

// PredatesFormat reports whether the command that is being applied, or the last one that a view
// includes, has a format below the given one. Such a command must keep the effect that it had in its release.
func (r *Reader) PredatesFormat(format uint32) bool { return r.CommandFormat < format }

// encodeRecord takes the only part of the record that another package keeps.
func (r *Reader) encodeRecord(ledger *pb.Ledger) *pb.StateRecord {
	return &pb.StateRecord{
		RowDigest:           r.Digest.Encode(),
		IsDigestUnconfirmed: r.IsDigestUnconfirmed,
		HasUnconfirmedModes: r.AwaitsModeConfirmation,
		FormatVersion:       r.Format,
		CommandFormat:       r.CommandFormat,
		IsMigrating:         r.IsMigrating,
		MigrationCursor:     []byte(r.MigrationCursor),
		LastDirectoryId:     uint64(r.LastDirectory),
		LastTrashId:         uint64(r.lastTrash),
		Revision:            uint64(r.revision),
		Time:                int64(r.time),
		Settings:            r.settings.Encode(),
		LastContentId:       uint64(r.LastContent),
		FileCount:           r.Counts.Files,
		FileBytes:           r.Counts.Bytes,
		ExtentCount:         r.Counts.Extents,
		Ledger:              ledger,

		LastGuardedDirectoryId: uint64(r.LastGuarded),
		GroupCountCursor:       []byte(r.GroupCountCursor),
		FirstFormat5Revision:   uint64(r.FirstFormat5Revision),
		FirstReadDay:           uint32(r.FirstReadDay),
	}
}

// HasUnconfirmedModes reports whether any owner has yet to confirm the modes of a restore.
func (r *Reader) HasUnconfirmedModes() bool { return r.AwaitsModeConfirmation }

// AllocateContentID returns an unused ID. IDs keep up with the revision, which
// jumps ahead when a catalog is restored, so those of lost files are not reused.
func (t *Transaction) AllocateContentID() exnode.ContentID {
	t.LastContent = max(t.LastContent+1, exnode.ContentID(t.revision))
	return t.LastContent
}

// AllocateTrashID keeps up with the revision for the same reason as AllocateContentID.
func (t *Transaction) AllocateTrashID() TrashID {
	t.lastTrash = max(t.lastTrash+1, TrashID(t.revision))
	return t.lastTrash
}

// LoadState reads the state record into r, which must be zero apart from its rows. It returns the record's ledger.
func (r *Reader) LoadState() (*pb.Ledger, error) {
	r.settings, r.Format = DefaultSettings, 2
	record, found, err := rowstore.Get(&r.Rows, NewKey(TableState), rowstore.DecodeMessage[pb.StateRecord])
	if !found {
		r.Digest = &rowstore.Digest{} // no other row may exist either
		return nil, err
	}
	if r.Format = record.GetFormatVersion(); r.Format < 1 || r.Format > FormatVersion {
		return nil, fmt.Errorf("catalog has format version %d, this release reads versions 1 to %d", r.Format, FormatVersion)
	}
	r.CommandFormat, r.IsMigrating = record.GetCommandFormat(), record.GetIsMigrating() || r.Format == 1
	r.MigrationCursor = string(record.GetMigrationCursor())
	r.LastDirectory, r.lastTrash = DirectoryID(record.GetLastDirectoryId()), TrashID(record.GetLastTrashId())
	r.LastGuarded, r.GroupCountCursor = DirectoryID(record.GetLastGuardedDirectoryId()), string(record.GetGroupCountCursor())
	r.revision, r.FirstFormat5Revision = Revision(record.GetRevision()), Revision(record.GetFirstFormat5Revision())
	r.time, r.AwaitsModeConfirmation = Time(record.GetTime()), record.GetHasUnconfirmedModes()
	r.settings = decodeSettings(record.GetSettings())
	r.LastContent, r.FirstReadDay = exnode.ContentID(record.GetLastContentId()), exnode.Day(record.GetFirstReadDay())
	r.Counts = Counters{Files: record.GetFileCount(), Bytes: record.GetFileBytes(), Extents: record.GetExtentCount()}
	r.Digest, err = rowstore.DecodeDigest(record.GetRowDigest())
	r.IsDigestUnconfirmed = r.Digest == nil || record.GetIsDigestUnconfirmed()
	return record.GetLedger(), err
}

// SetTime advances the catalog time, and never sets it back.
func (t *Transaction) SetTime(next Time) { t.time = max(t.time, next) }
