package session

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestResumableUploadExpiresOnlyAfterSeveralRepairWindows(t *testing.T) {
	for silence, isExpired := range map[time.Duration]bool{65 * time.Second: false, 4 * time.Hour: false, 6 * time.Hour: true} {
		s := &Session{options: Options{Source: []byte("source")}, repairWindow: time.Hour}
		s.ctx, s.cancel = context.WithCancelCause(t.Context())
		s.answeredAt.Store(new(time.Now().Add(-silence)))
		s.fail(connect.NewError(connect.CodeAborted, nil))
		require.Equal(t, isExpired, errors.Is(s.Err(), ErrExpired), "after %v", silence)
	}
}
