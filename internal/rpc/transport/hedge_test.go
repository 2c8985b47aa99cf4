package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgedDialKeepsTheFirstConnectionAndClosesTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late, latePeer := net.Pipe()
		prompt, _ := net.Pipe()
		var attemptCount atomic.Int64
		conn, err := dialHedged(t.Context(), newHedgeBudget(), func(context.Context) (net.Conn, error) {
			if attemptCount.Add(1) > 1 {
				return prompt, nil
			}
			time.Sleep(time.Second)
			return late, nil
		})
		require.NoError(t, err)
		require.Same(t, prompt, conn)
		_, err = latePeer.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}
