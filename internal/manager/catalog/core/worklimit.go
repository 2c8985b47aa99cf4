package core

import (
	"cmp"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Every manager applies a committed command, and again after a restart. So a user's command is rejected once its
// work, summed over all of its items, exceeds a limit. The limits and the way of counting are part of the command format.
var (
	// MaxCommandRows bounds the time of a command: the rows that it reads and writes.
	MaxCommandRows = 1 << 22
	// MaxCommandBytes bounds its memory: the rows that it writes, its changes and its results.
	MaxCommandBytes = 256 << 20
)

const (
	// BytesPerCountedRow is the size for which a row counts once more.
	BytesPerCountedRow = 256
	// ChangeBytes is the memory of a Change without its paths.
	ChangeBytes = 128
	// DecodedSizeFactor is the memory of a decoded result, as a multiple of its encoded size.
	DecodedSizeFactor = 8
	// MarksPerCountedRow is the number of decoded marks whose visit takes as long as a lookup.
	MarksPerCountedRow = 16
	// batchDivisor gives the part of the limits after which one of the managers' own commands leaves the rest to the next.
	batchDivisor = 8
	// MinMissingRange is the number of missing names from which a mark's are deleted as one range.
	MinMissingRange = 1 << 14
)

// WorkBudget counts the work of one command.
type WorkBudget struct {
	RowCount, byteCount int
	isEnforced          bool

	// These are for AddWorkDebt.
	user           string
	pricedRowCount int
	isUserInDebt   bool
}

// budgetExhausted is the panic that unwinds a command to ExecuteWithinBudget. An error
// would not stop it, because writes return none and SaveFiles continues after that of one file.
type budgetExhausted struct{}

// ChargeWork does not return if an enforced budget is exhausted.
func (b *WorkBudget) ChargeWork(rowCount, byteCount int) {
	b.RowCount, b.byteCount = b.RowCount+rowCount+byteCount/BytesPerCountedRow, b.byteCount+byteCount
	if b.isEnforced && (b.ExceedsFraction(1) || b.isUserInDebt && b.RowCount > b.pricedRowCount) {
		panic(budgetExhausted{})
	}
}

// ChargeRead is ChargeWork for one row that has been read.
func (b *WorkBudget) ChargeRead(byteCount int) { b.ChargeWork(1+byteCount/BytesPerCountedRow, 0) }

// ExceedsFraction reports whether the work so far is above 1/divisor of a limit.
func (b *WorkBudget) ExceedsFraction(divisor int) bool {
	return b.RowCount > MaxCommandRows/divisor || b.byteCount > MaxCommandBytes/divisor
}

// CanAffordRows reports whether an optional step of rowCount rows leaves 1/batchDivisor of the limit for the rest of the command.
func (b *WorkBudget) CanAffordRows(rowCount int) bool {
	return !b.isEnforced || b.RowCount+rowCount <= MaxCommandRows-MaxCommandRows/batchDivisor
}

// ErrBatchFull means that a tick has discarded only some pending files of an expired upload. The next tick continues.
var ErrBatchFull = errors.New("the command's batch is full")

// IsBatchFull reports whether a command that is repeated until its work is done must stop here. One that has only read must not.
func (t *Transaction) IsBatchFull() bool {
	return !t.PredatesFormat(4) && t.Budget.byteCount > 0 && t.Budget.ExceedsFraction(batchDivisor)
}

// ExecuteWithinBudget calls execute, and rejects a user's command as soon as it exceeds a limit.
// The managers' own commands check IsBatchFull instead, because a rejected one would be repeated forever.
func (t *Transaction) ExecuteWithinBudget(pricedRowCount int, execute func() (*pb.CommandResult, error)) (result *pb.CommandResult, err error) {
	if t.Budget = (WorkBudget{}); t.Caller != nil && !t.PredatesFormat(4) {
		user := t.Caller.GetName()
		t.Budget = WorkBudget{isEnforced: true, user: user, pricedRowCount: pricedRowCount, isUserInDebt: t.getWorkDebt(user) > fullCommandDebt/2}
	}
	t.Rows.OnRead = t.Budget.ChargeRead
	defer func() {
		t.Budget.isEnforced = false
		switch cause := recover(); cause {
		case nil:
		case budgetExhausted{}:
			result, err = nil, Reject(connect.CodeFailedPrecondition,
				"the request would read or write more than %d rows of the catalog, or write more than %d MiB; split it, or first abort the uploads in its tree", MaxCommandRows, MaxCommandBytes>>20)
			if !t.Budget.ExceedsFraction(1) {
				err = ErrWorkDebt
			}
		default:
			panic(cause)
		}
	}()
	return execute()
}

// BatchLimit is the number of entries or extents that one command of a bulk
// operation processes. It bounds how long other commands wait behind it.
const BatchLimit = 1024

// ShrinkBatch returns the part of fullSize that the current command may process.
func (r *Reader) ShrinkBatch(fullSize int) int { return max(1, fullSize/max(1, r.BatchDivisor)) }

// MaxStepEntries bounds the entries that one command merges, compares or settles for seals and closing runs.
// It is part of the command format.
var MaxStepEntries = 2048

// ErrStepFull means that the command's changes so far stand, and that the client must repeat its request.
var ErrStepFull = errors.New("the command's step is full")

// CheckStep returns ErrStepFull once the command has worked on MaxStepEntries entries.
func (t *Transaction) CheckStep() error {
	if t.StepEntryCount >= MaxStepEntries {
		return ErrStepFull
	}
	return nil
}

// ChargeStep precedes work on entryCount entries.
func (t *Transaction) ChargeStep(entryCount int) error {
	err := t.CheckStep()
	t.StepEntryCount += entryCount
	return err
}

// The command queue prices a command by its size, so a user can have hundreds of short ones in the log, each of which
// takes seconds to apply. The rows beyond that price are therefore limited for each user, by a token bucket in catalog time.
const (
	// A command is priced for a row for each of its bytes, and for MaxCommandRows divided by one of these.
	pricedRowsDivisor, bulkPricedRowsDivisor = 256, 32
	// fullCommandDebt is the debt for MaxCommandRows unpriced rows.
	fullCommandDebt = 12 * time.Second
)

// ErrWorkDebt is not stored as a result, so that a retry can succeed.
var ErrWorkDebt = WrapUnavailable(errors.New("this user's requests on large trees have taken their share of the catalog's time; retry in a few seconds"))

// CountPricedRows returns the rows that a command may read and write without adding to its user's debt.
func CountPricedRows(encodedSize int, isBulk bool) int {
	if isBulk {
		return encodedSize + MaxCommandRows/bulkPricedRowsDivisor
	}
	return encodedSize + MaxCommandRows/pricedRowsDivisor
}

func encodeWorkDebtKey(user string) Key { return NewKey(tableWorkDebt).WithString(user) }

func (t *Transaction) getWorkDebt(user string) time.Duration {
	paidOffTime, _, err := rowstore.Get(&t.Rows, encodeWorkDebtKey(user), DecodeInt64Value)
	t.WriteErr = cmp.Or(t.WriteErr, err)
	return max(0, Time(paidOffTime).Sub(t.time))
}

// AddWorkDebt takes the budget of a command that has ended, whether or not it was rejected.
func (t *Transaction) AddWorkDebt(budget WorkBudget) {
	if rowCount := budget.RowCount - budget.pricedRowCount; budget.user != "" && rowCount > 0 {
		debt := t.getWorkDebt(budget.user) + fullCommandDebt*time.Duration(rowCount)/time.Duration(MaxCommandRows)
		t.SetRow(encodeWorkDebtKey(budget.user), AppendInt64(nil, int64(t.time.Add(debt))))
	}
}
