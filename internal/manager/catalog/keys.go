package catalog

import (
	"encoding/binary"

	"github.com/suvela/depotfs/exnode"
)

// The first byte of a key selects a table. Integers in keys are big-endian,
// so byte order is numeric order.
const (
	tableTask         = '3' // see tasks.go
	tableTaskContent  = '4' // task, content -> ReplicaAddition
	tableRule         = '1' // rule -> RuleRecord
	tableRuleCount    = '2' // directory, rule -> files and bytes that the rule has pinned in the directory's tree
	tableGroup        = '7' // name -> GroupRecord
	tableTraffic      = '8' // user -> TrafficRecord
	tableAuditBacklog = 'A' // depot -> earliest period that the audit has missed
	tableTrash        = 'B' // trash ID -> TrashRecord
	tableTrashPath    = 'C' // former path, trash ID
	tableTombstone    = 'F' // see tombstones.go -> TombstoneRecord
	tableTombstoneAge = 'G' // queue, sequence -> key of a tombstone; and without a sequence -> the last one
	tableDirectory    = 'I' // directory -> DirectoryRecord
	tableGuarded      = 'J' // directory, guards -> GuardedTotals
	tableMark         = 'M' // upload, directory -> MarkRecord
	tableMarkCount    = 'K' // directory, upload -> number of marks in the directory's tree
	tableMarkedName   = 'X' // directory, name, upload; see markindex.go
	tableEntry        = 'N' // parent directory, name, and "/" for a directory -> EntryRecord
	tableDiscarded    = 'D' // first revision after a restore or recovery -> last revision that it kept
	tableReadLease    = 'E' // -> time of the last grant
	tableHold         = 'H' // -> revision of the last accepted inventory; and with "s" -> revision at which the hold last restarted
	tableLapsedLeases = 'L' // -> count
	tableReassess     = 'R' // content -> offset from which the unsettled set is out of date
	tablePrincipal    = 'P' // name -> Principal
	tableRun          = 'Q' // directory, owner -> RunRecord
	tableStaging      = 'S' // run or upload, staging name, directory
	tableToken        = 'T' // secret hash -> TokenRecord
	tableRevoked      = 'V' // name
	tableWorkDebt     = 'Y' // user -> time at which the user's large commands are paid off
	tableUsage        = 'a' // owner -> bytes stored
	tableDepotUsage   = 'b' // depot -> DepotUsage
	tableContent      = 'c' // content -> ContentRecord
	tableDepot        = 'd' // depot -> DepotRecord
	tableExtent       = 'e' // content, offset -> Extent
	tableFreeQueue    = 'f' // depot, revision -> manage keys
	tableGarbage      = 'g' // content -> offset up to which its extents are deleted
	tableDepotIndex   = 'i' // depot, content, offset, manage key
	tableUnconfirmed  = 'j' // owner whose restored modes do not apply yet
	tableRegistration = 'k' // upload generation, path, offset, digest -> key prefixes
	tableState        = 'm' // -> StateRecord
	tablePending      = 'n' // upload, path -> content
	tableOrphanQueue  = 'o' // depot, upload generation
	tableResult       = 'r' // period, caller, request ID -> CommandResult
	tableUnsettled    = 's' // content, offset
	tableUpload       = 'u' // upload -> UploadRecord
	tableExpiry       = 'x' // time, content
	tableBackup       = 'q' // -> last content of the latest backup
	tableReservedPath = 't' // path -> TombstoneRecord
	tableDeadline     = 'w' // time, key in tableExpiring
	tableExpiring     = 'y' // see expiringrows.go

	tableFormat4Missing = 'O' // upload, directory, declared name; see format4marks.go

	// The migration deletes these.
	tableFormat1Entry    = 'p' // sort key -> EntryRecord
	tableFormat1LastMove = 'v'
)

// key is a database key. Like append, its methods may reuse the receiver's array.
type key []byte

func newKey(table byte) key { return append(make(key, 0, 48), table) }

func (k key) withUint64(value uint64) key { return binary.BigEndian.AppendUint64(k, value) }
func (k key) withString(value string) key { return append(k, value...) }
func (k key) withBytes(value []byte) key  { return append(k, value...) }

func (k key) withContent(id exnode.ContentID) key { return k.withUint64(uint64(id)) }

func (k key) withDepot(number DepotNumber) key {
	return binary.BigEndian.AppendUint32(k, uint32(number))
}

func (k key) withExtent(id ExtentID) key {
	return k.withContent(id.Content).withUint64(uint64(id.Offset))
}

// Lengths of the encodings of withDepot and withExtent.
const (
	depotNumberSize = 4
	extentIDSize    = 16
)

func decodeDepotNumber(data []byte) DepotNumber { return DepotNumber(binary.BigEndian.Uint32(data)) }

func decodeContentID(data []byte) exnode.ContentID {
	return exnode.ContentID(binary.BigEndian.Uint64(data))
}

func decodeExtentID(data []byte) ExtentID {
	return ExtentID{Content: decodeContentID(data), Offset: decodeInt64(data[8:])}
}

func appendInt64(data []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(data, uint64(value))
}

func decodeInt64(data []byte) int64 { return int64(binary.BigEndian.Uint64(data)) }
