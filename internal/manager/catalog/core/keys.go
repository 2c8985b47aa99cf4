package core

import (
	"encoding/binary"
	"fmt"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// The first byte of a key selects a table. Integers in keys are big-endian,
// so byte order is numeric order.
const (
	TableTask         = '3' // see tasks/tasks.go
	TableTaskContent  = '4' // task, content -> ReplicaAddition
	TableRule         = '1' // rule -> RuleRecord
	TableRuleCount    = '2' // directory, rule -> files and bytes that the rule has pinned in the directory's tree
	TableGroup        = '7' // name -> GroupRecord
	TableTraffic      = '8' // user -> TrafficRecord
	TableAuditBacklog = 'A' // depot -> earliest period that the audit has missed
	TableTrash        = 'B' // trash ID -> TrashRecord
	TableTrashPath    = 'C' // former path, trash ID
	TableTombstone    = 'F' // see tombstones.go -> TombstoneRecord
	tableTombstoneAge = 'G' // queue, sequence -> key of a tombstone; and without a sequence -> the last one
	TableDirectory    = 'I' // directory -> DirectoryRecord
	TableGuarded      = 'J' // directory, guards -> GuardedTotals
	TableMark         = 'M' // upload, directory -> MarkRecord
	TableMarkCount    = 'K' // directory, upload -> number of marks in the directory's tree
	TableMarkedName   = 'X' // directory, name, upload; see pending/markindex.go
	TableEntry        = 'N' // parent directory, name, and "/" for a directory -> EntryRecord
	TableDiscarded    = 'D' // first revision after a restore or recovery -> last revision that it kept
	TableReadLease    = 'E' // -> time of the last grant
	TableHold         = 'H' // -> revision of the last accepted inventory; and with "s" -> revision at which the hold last restarted
	TableLapsedLeases = 'L' // -> count
	TableReassess     = 'R' // content -> offset from which the unsettled set is out of date
	TablePrincipal    = 'P' // name -> Principal
	TableRun          = 'Q' // directory, owner -> RunRecord
	TableStaging      = 'S' // run or upload, staging name, directory
	TableToken        = 'T' // secret hash -> TokenRecord
	TableRevoked      = 'V' // name
	tableWorkDebt     = 'Y' // user -> time at which the user's large commands are paid off
	TableUsage        = 'a' // owner -> bytes stored
	TableDepotUsage   = 'b' // depot -> DepotUsage
	TableContent      = 'c' // content -> ContentRecord
	TableDepot        = 'd' // depot -> DepotRecord
	TableExtent       = 'e' // content, offset -> Extent
	TableFreeQueue    = 'f' // depot, revision -> manage keys
	TableGarbage      = 'g' // content -> offset up to which its extents are deleted
	TableDepotIndex   = 'i' // depot, content, offset, manage key
	TableUnconfirmed  = 'j' // owner whose restored modes do not apply yet
	TableRegistration = 'k' // upload generation, path, offset, digest -> key prefixes
	TableState        = 'm' // -> StateRecord
	TablePending      = 'n' // upload, path -> content
	TableOrphanQueue  = 'o' // depot, upload generation
	TableResult       = 'r' // period, caller, request ID -> CommandResult
	TableUnsettled    = 's' // content, offset
	TableUpload       = 'u' // upload -> UploadRecord
	TableExpiry       = 'x' // time, content
	TableBackup       = 'q' // -> last content of the latest backup
	TableReservedPath = 't' // path -> TombstoneRecord
	tableDeadline     = 'w' // time, key in TableExpiring
	TableExpiring     = 'y' // see expiringrows.go

	TableFormat4Missing = 'O' // upload, directory, declared name; see pending/format4marks.go

	// The migration deletes these.
	TableFormat1Entry    = 'p' // sort key -> EntryRecord
	TableFormat1LastMove = 'v'
)

// Key is a database key. Like append, its methods may reuse the receiver's array.
type Key []byte

// NewKey returns the prefix of all keys of table.
func NewKey(table byte) Key { return append(make(Key, 0, 48), table) }

// WithUint64 appends value in big-endian order.
func (k Key) WithUint64(value uint64) Key { return binary.BigEndian.AppendUint64(k, value) }

// WithString appends value without a length or a terminator.
func (k Key) WithString(value string) Key { return append(k, value...) }

// WithBytes appends value without a length or a terminator.
func (k Key) WithBytes(value []byte) Key { return append(k, value...) }

// WithContent appends a content's ID.
func (k Key) WithContent(id exnode.ContentID) Key { return k.WithUint64(uint64(id)) }

// WithDepot appends a depot's number.
func (k Key) WithDepot(number DepotNumber) Key {
	return binary.BigEndian.AppendUint32(k, uint32(number))
}

// WithExtent appends an extent's content and offset.
func (k Key) WithExtent(id ExtentID) Key {
	return k.WithContent(id.Content).WithUint64(uint64(id.Offset))
}

// Lengths of the encodings of WithDepot and WithExtent.
const (
	DepotNumberSize = 4
	ExtentIDSize    = 16
)

// DecodeDepotNumber reverses [Key.WithDepot].
func DecodeDepotNumber(data []byte) DepotNumber { return DepotNumber(binary.BigEndian.Uint32(data)) }

// DecodeContentID reverses [Key.WithContent].
func DecodeContentID(data []byte) exnode.ContentID {
	return exnode.ContentID(binary.BigEndian.Uint64(data))
}

// DecodeExtentID reverses [Key.WithExtent].
func DecodeExtentID(data []byte) ExtentID {
	return ExtentID{Content: DecodeContentID(data), Offset: DecodeInt64(data[8:])}
}

// AppendInt64 appends value in big-endian order.
func AppendInt64(data []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(data, uint64(value))
}

// DecodeInt64 reverses AppendInt64.
func DecodeInt64(data []byte) int64 { return int64(binary.BigEndian.Uint64(data)) }

// DepotNumber is the short name by which replicas refer to a depot. Numbers
// start at 1 and are never reused.
type DepotNumber uint32

// ExtentID names an extent.
type ExtentID struct {
	Content exnode.ContentID
	Offset  int64
}

// EncodeReference names the extent in a command.
func (id ExtentID) EncodeReference() *pb.ExtentReference {
	return &pb.ExtentReference{ContentId: uint64(id.Content), Offset: id.Offset}
}

// EncodeReplicaReference names one replica of the extent in a command.
func (id ExtentID) EncodeReplicaReference(depot DepotNumber, manageKey exnode.ManageKey) *pb.ReplicaReference {
	return &pb.ReplicaReference{Extent: id.EncodeReference(), DepotNumber: uint32(depot), ManageKey: manageKey[:]}
}

// DecodeExtentReference reverses [ExtentID.EncodeReference].
func DecodeExtentReference(reference *pb.ExtentReference) ExtentID {
	return ExtentID{Content: exnode.ContentID(reference.GetContentId()), Offset: reference.GetOffset()}
}

// DirectoryID names a directory for as long as it exists, wherever it is moved. Managers that
// migrated at different revisions have different IDs, so no command or result may depend on one.
type DirectoryID uint64

// DirectoryIDSize is the length of a DirectoryID in a key.
const DirectoryIDSize = 8

// These directories have no parent, and no path leads to the last two.
const (
	RootDirectory DirectoryID = 1 + iota
	// TrashDirectory holds what can be restored. Its children are named by their TrashID.
	TrashDirectory
	// PurgedDirectory holds, under the same kind of name, the trees that await deletion.
	PurgedDirectory

	LastReservedDirectory = PurgedDirectory
)

// UploadID names an open upload.
type UploadID uint64

// TrashID names an item of the trash. IDs rise with the time of removal.
type TrashID uint64

// GetName returns the name of the item's entry in its hidden directory.
func (id TrashID) GetName() string { return fmt.Sprintf("%016x", uint64(id)) }
