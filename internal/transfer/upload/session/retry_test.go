package session

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

var errRefused = connect.NewError(connect.CodeResourceExhausted, errors.New("too little space"))

func TestRefusalIsReportedOnceAndReturnedAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, waitCount := time.Now(), 0
		err := Cluster{Timeout: time.Minute}.RetryWhileRefused(t.Context(), func(error) { waitCount++ }, func() error { return errRefused })
		require.ErrorIs(t, err, errRefused)
		require.Equal(t, time.Minute, time.Since(startedAt))
		require.Equal(t, 1, waitCount)
	})
}

func TestSuspensionDuringAnAttemptDoesNotUseUpTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := []error{errRefused, errRefused, nil}
		require.NoError(t, Cluster{Timeout: time.Minute}.RetryWhileRefused(t.Context(), nil, func() error {
			time.Sleep(time.Hour)
			result := results[0]
			results = results[1:]
			return result
		}))
	})
}
