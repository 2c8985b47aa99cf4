package download

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/errorkind"
)

func TestMostSevereErrorIsReportedAfterManyOthers(t *testing.T) {
	results := newResultCollector(nil, nil)
	for range maxReportedErrors + 3 {
		results.addError(errors.New("local failure"))
	}
	results.addError(connect.NewError(connect.CodeAborted, errors.New("removed")))
	require.ErrorIs(t, errorkind.Classify(results.toError()), errorkind.ErrConflict)
	require.ErrorContains(t, results.toError(), "3 more errors")
}
