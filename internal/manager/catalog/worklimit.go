package catalog

import (
	"cmp"
	"errors"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Every manager applies a committed command, and again after a restart. So a user's command is rejected once its
// work, summed over all of its items, exceeds a limit. The limits and the way of counting are part of the command format.
var (
	// maxCommandRows bounds the time of a command: the rows that it reads and writes.
	maxCommandRows = 1 << 22
	// maxCommandBytes bounds its memory: the rows that it writes, its changes and its results.
	maxCommandBytes = 256 << 20
)

const (
	// bytesPerCountedRow is the size for which a row counts once more.
	bytesPerCountedRow = 256
	// changeBytes is the memory of a Change without its paths.
	changeBytes = 128
	// decodedSizeFactor is the memory of a decoded result, as a multiple of its encoded size.
	decodedSizeFactor = 8
	// marksPerCountedRow is the number of decoded marks whose visit takes as long as a lookup.
	marksPerCountedRow = 16
	// batchDivisor gives the part of the limits after which one of the managers' own commands leaves the rest to the next.
	batchDivisor = 8
	// minMissingRange is the number of missing names from which a mark's are deleted as one range.
	minMissingRange = 1 << 14
)

// workBudget counts the work of one command.
type workBudget struct {
	rowCount, byteCount int
	isEnforced          bool

	// See workdebt.go.
	user           string
	pricedRowCount int
	isUserInDebt   bool
}

// budgetExhausted is the panic that unwinds a command to executeWithinBudget. An error
// would not stop it, because writes return none and SaveFiles continues after that of one file.
type budgetExhausted struct{}

// chargeWork does not return if an enforced budget is exhausted.
func (b *workBudget) chargeWork(rowCount, byteCount int) {
	b.rowCount, b.byteCount = b.rowCount+rowCount+byteCount/bytesPerCountedRow, b.byteCount+byteCount
	if b.isEnforced && (b.exceedsFraction(1) || b.isUserInDebt && b.rowCount > b.pricedRowCount) {
		panic(budgetExhausted{})
	}
}

func (b *workBudget) chargeRead(byteCount int) { b.chargeWork(1+byteCount/bytesPerCountedRow, 0) }

func (b *workBudget) exceedsFraction(divisor int) bool {
	return b.rowCount > maxCommandRows/divisor || b.byteCount > maxCommandBytes/divisor
}

// canAffordRows reports whether an optional step of rowCount rows leaves 1/batchDivisor of the limit for the rest of the command.
func (b *workBudget) canAffordRows(rowCount int) bool {
	return !b.isEnforced || b.rowCount+rowCount <= maxCommandRows-maxCommandRows/batchDivisor
}

// errBatchFull means that a tick has discarded only some pending files of an expired upload. The next tick continues.
var errBatchFull = errors.New("the command's batch is full")

// isBatchFull reports whether a command that is repeated until its work is done must stop here. One that has only read must not.
func (t *transaction) isBatchFull() bool {
	return !t.predatesFormat(4) && t.budget.byteCount > 0 && t.budget.exceedsFraction(batchDivisor)
}

// hasTooManyMarks reports whether the changes of clearing an upload's marks could exceed half of maxCommandBytes.
func (t *transaction) hasTooManyMarks(upload UploadID) bool {
	marks := rowstore.ScanRange(&t.rows, rowstore.WithPrefix(encodeMarkPrefix(upload)), decodeMarkedDirectoryID)
	_, hasMore, err := Collect(marks, maxCommandBytes/2/exnode.MaxPathLength)
	t.writeErr = cmp.Or(t.writeErr, err)
	return hasMore && !t.predatesFormat(4)
}

// executeWithinBudget calls execute, and rejects a user's command as soon as it exceeds a limit.
// The managers' own commands check isBatchFull instead, because a rejected one would be repeated forever.
func (t *transaction) executeWithinBudget(pricedRowCount int, execute func() (*pb.CommandResult, error)) (result *pb.CommandResult, err error) {
	if t.budget = (workBudget{}); t.caller != nil && !t.predatesFormat(4) {
		user := t.caller.GetName()
		t.budget = workBudget{isEnforced: true, user: user, pricedRowCount: pricedRowCount, isUserInDebt: t.getWorkDebt(user) > fullCommandDebt/2}
	}
	t.rows.OnRead = t.budget.chargeRead
	defer func() {
		t.budget.isEnforced = false
		switch cause := recover(); cause {
		case nil:
		case budgetExhausted{}:
			result, err = nil, reject(connect.CodeFailedPrecondition,
				"the request would read or write more than %d rows of the catalog, or write more than %d MiB; split it, or first abort the uploads in its tree", maxCommandRows, maxCommandBytes>>20)
			if !t.budget.exceedsFraction(1) {
				err = errWorkDebt
			}
		default:
			panic(cause)
		}
	}()
	return execute()
}

// deleteMissingRange deletes all missing names of an unindexed mark in constant memory.
func (t *transaction) deleteMissingRange(id markID, record *pb.MarkRecord) error {
	keys, unmetered := rowstore.WithPrefix(id.encodeFormat4Key("")), rowstore.Reader{Source: t.batch}
	err := unmetered.VisitRows(keys, func(rowKey, _ []byte) bool {
		t.countMissingName(record, len(rowKey)-len(keys.Start), -1)
		return true
	})
	t.deleteRange(keys)
	return err
}
