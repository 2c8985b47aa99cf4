package catalog

import (
	"cmp"
	"errors"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// The command queue prices a command by its size, so a user can have hundreds of short ones in the log, each of which
// takes seconds to apply. The rows beyond that price are therefore limited for each user, by a token bucket in catalog time.
const (
	// A command is priced for a row for each of its bytes, and for maxCommandRows divided by one of these.
	pricedRowsDivisor, bulkPricedRowsDivisor = 256, 32
	// fullCommandDebt is the debt for maxCommandRows unpriced rows.
	fullCommandDebt = 12 * time.Second
)

// errWorkDebt is not stored as a result, so that a retry can succeed.
var errWorkDebt = wrapUnavailable(errors.New("this user's requests on large trees have taken their share of the catalog's time; retry in a few seconds"))

// countPricedRows returns the rows that a command may read and write without adding to its user's debt.
func countPricedRows(encodedSize int, isBulk bool) int {
	if isBulk {
		return encodedSize + maxCommandRows/bulkPricedRowsDivisor
	}
	return encodedSize + maxCommandRows/pricedRowsDivisor
}

func encodeWorkDebtKey(user string) key { return newKey(tableWorkDebt).withString(user) }

func (t *transaction) getWorkDebt(user string) time.Duration {
	paidOffTime, _, err := rowstore.Get(&t.rows, encodeWorkDebtKey(user), decodeInt64Value)
	t.writeErr = cmp.Or(t.writeErr, err)
	return max(0, Time(paidOffTime).Sub(t.time))
}

// addWorkDebt takes the budget of a command that has ended, whether or not it was rejected.
func (t *transaction) addWorkDebt(budget workBudget) {
	if rowCount := budget.rowCount - budget.pricedRowCount; budget.user != "" && rowCount > 0 {
		debt := t.getWorkDebt(budget.user) + fullCommandDebt*time.Duration(rowCount)/time.Duration(maxCommandRows)
		t.setRow(encodeWorkDebtKey(budget.user), appendInt64(nil, int64(t.time.Add(debt))))
	}
}
